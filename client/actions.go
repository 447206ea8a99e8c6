package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// An Action is something that an operator did, as the log records it.
type Action struct {
	Time     time.Time `json:"time"`     // by the leader's clock
	Operator string    `json:"operator"` // empty if the cluster acted by itself
	Command  string    `json:"command"`
}

// Actions lists the latest actions, oldest first, and counts those before them.
// Like a status, it is one node's word. It needs an operator's credentials.
func (c *Client) Actions(ctx context.Context) (actions []Action, forgotten uint64, _ error) {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	res, err := c.actions(ctx, &api.ActionsRequest{})
	for _, a := range res.GetActions() {
		actions = append(actions, Action{time.UnixMilli(int64(a.GetUnixMs())).UTC(), a.GetOperator(), a.GetCommand()})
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

// adminRequest signs for a command. It holds the number of the next action, and so
// is void once another has overtaken it, however often and however late it is sent.
func (c *Client) adminRequest(ctx context.Context, command ledger.Command) ([]byte, error) {
	res, err := c.actions(ctx, &api.ActionsRequest{OnlyCount: true})
	if err != nil {
		return nil, err
	} else if c.credentials.Enrolment == nil {
		return nil, fmt.Errorf("%w: the profile must name the operator's enrolment", ErrInvalid)
	}
	w := ledger.AdminRequest{Operator: *c.credentials.Enrolment, Unseen: res.GetNext()}
	return ledger.Marshal(w.Sign(c.verifier.lineage.ID(), command, c.credentials.PrivateKey)), nil
}

// Revoke has every node refuse a key for good, on open connections too. A revoked node keeps
// its roles, like a dead one, until it is replaced. An operator's key is refused only once the
// revocation is seconded, by an operator of another hospital. It needs an operator's credentials.
func (c *Client) Revoke(ctx context.Context, key ledger.Key) (seconded bool, _ error) {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	adminRequest, err := c.adminRequest(ctx, ledger.Revoking(key))
	if err != nil {
		return false, err
	}
	other := func(n *node) bool { return !slices.Equal(n.view.Load().GetKey(), key[:]) }
	got := pick(ctx, c.nodes, other, func(ctx context.Context, n *node) (*api.RevokeResponse, error) {
		res, err := n.link().admin.Revoke(ctx, &api.RevokeRequest{Key: key[:], AdminRequest: adminRequest})
		return res, callError(err)
	})
	return got.value.GetSeconded(), got.err
}
