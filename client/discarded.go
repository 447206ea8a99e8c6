package client

import (
	"context"
	"errors"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// Discarded returns one acceptor's word on whether the log has discarded a position. A read may still succeed there,
// at a scoped node, for as long as that node has its disk.
func (c *Client) Discarded(ctx context.Context, position ledger.Position) (bool, error) {
	if err := c.mayRead(); err != nil {
		return false, err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	a := pick(ctx, c.nodes, c.governs, func(ctx context.Context, n *node) (bool, error) {
		_, err := n.link().ReadPage(ctx, &api.ReadRequest{From: uint64(position), Limit: 1, Key: api.RecordKeyPrefix}) // which no patient has
		if errors.As(callError(err), new(*GoneError)) {
			return true, nil
		}
		return false, callError(err)
	})
	return a.value, a.err
}
