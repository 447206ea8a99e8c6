package client

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
)

// An Action is something that an operator did, as the log records it.
type Action struct {
	Time     time.Time `json:"time"`     // by the leader's clock
	Operator string    `json:"operator"` // empty if the cluster acted by itself
	Deed     string    `json:"deed"`
}

// Actions lists the latest actions, oldest first, and counts those before them.
// Like a status, it is one node's word. It needs an operator's credentials.
func (c *Client) Actions(ctx context.Context) (actions []Action, forgotten uint64, _ error) {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	res, err := c.actions(ctx, &api.ActionsRequest{})
	for _, a := range res.GetActions() {
		actions = append(actions, Action{time.UnixMilli(int64(a.GetUnixMs())).UTC(), a.GetOperator(), a.GetDeed()})
	}
	return actions, res.GetForgotten(), err
}

func (c *Client) actions(ctx context.Context, req *api.ActionsRequest) (*api.ActionsResponse, error) {
	if err := c.mayOperate(); err != nil {
		return nil, err
	}
	got := pick(ctx, c.nodes, anyNode, func(ctx context.Context, n *node) (*api.ActionsResponse, error) {
		res, err := n.link().admin.Actions(ctx, req)
		return res, callError(err)
	})
	return got.value, got.err
}

// unseen returns the number of the next action. A change that carries it is
// void once another has overtaken it, however often and however late it is sent.
func (c *Client) unseen(ctx context.Context) (uint64, error) {
	res, err := c.actions(ctx, &api.ActionsRequest{OnlyCount: true})
	return res.GetNext(), err
}
