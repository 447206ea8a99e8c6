package client

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
)

// Actions lists the latest actions, oldest first, and counts those before them. Of trims it has
// only the last. Like a status, it is one node's word. It needs an operator's credentials.
// If old vouches may be missing, the list comes with a [VouchesError].
func (c *Client) Actions(ctx context.Context) (actions []Action, forgotten uint64, _ error) {
	return c.operator.actions(ctx)
}

func (c *operator) actions(ctx context.Context) (actions []Action, forgotten uint64, _ error) {
	if err := c.mayOperate(); err != nil {
		return nil, 0, err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	got := pick(ctx, c.nodes, c.governs, func(ctx context.Context, n *node) (*api.ActionsResponse, error) {
		res, err := n.link().admin.Actions(ctx, &api.ActionsRequest{})
		return res, callError(err)
	})
	for _, a := range got.value.GetActions() {
		actions = append(actions, Action{
			Time: time.UnixMilli(int64(a.GetUnixMs())).UTC(), Operator: a.GetOperator(),
			Command: a.GetCommand(), Refusal: a.GetRefusal(), Witnesses: a.GetWitnesses(),
		})
	}
	if after := got.value.GetVouchesAfter(); after > 0 && got.err == nil {
		got.err = &VouchesError{After: after}
	}
	return actions, got.value.GetForgotten(), got.err
}
