package client

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/internal/api"
)

// An Action is something that an operator asked for, or that the cluster did by itself, as the log records it.
type Action struct {
	Time      time.Time `json:"time"`     // by the leader's clock
	Operator  string    `json:"operator"` // empty if the cluster acted by itself
	Command   string    `json:"command"`
	Refusal   string    `json:"refusal,omitempty"`   // why the command was not obeyed
	Witnesses []string  `json:"witnesses,omitempty"` // the acceptors that signed for a trim, a release or a self-healing
}

// A VouchesError comes with a list of actions that is whole but for old vouches.
// The node lacks those charters, as one does that began at an anchor, or they are too far back.
type VouchesError struct {
	After uint64 // the height above which every vouch is listed
}

func (e *VouchesError) Error() string {
	return fmt.Sprintf("vouches up to block %d are left out: an acceptor may list more, and the published lineage has the rest", e.After)
}

// Actions lists the latest actions, oldest first, and counts those before them. Of trims it has
// only the last. Like a status, it is one node's word. It needs an operator's credentials.
// If old vouches may be missing, the list comes with a [VouchesError].
func (c *Client) Actions(ctx context.Context) (actions []Action, forgotten uint64, _ error) {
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
		actions = append(actions, Action{time.UnixMilli(int64(a.GetUnixMs())).UTC(), a.GetOperator(), a.GetCommand(), a.GetRefusal(), a.GetWitnesses()})
	}
	if after := got.value.GetVouchesAfter(); after > 0 && got.err == nil {
		got.err = &VouchesError{after}
	}
	return actions, got.value.GetForgotten(), got.err
}
