package client

import (
	"context"

	"example.com/kestrel/internal/api"
)

// ImportRecords hands the acceptors some signed batches of records of access, from the disk of a node that has been revoked or released.
// It says how many of them the acceptors lacked. [Client.Disclosures] lists those as late. It needs an operator's credentials, and may be repeated.
func (c *Client) ImportRecords(ctx context.Context, batches [][]byte) (int, error) {
	return c.operator.importRecords(ctx, batches)
}

func (c *operator) importRecords(ctx context.Context, batches [][]byte) (int, error) {
	if err := c.mayOperate(); err != nil {
		return 0, err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	got := pick(ctx, c.nodes, c.governs, func(ctx context.Context, n *node) (*api.ImportRecordsResponse, error) {
		res, err := n.link().access().ImportRecords(ctx, &api.ImportRecordsRequest{Batches: batches})
		return res, callError(err)
	})
	return int(min(got.value.GetImported(), uint64(len(batches)))), got.err //nolint:gosec // bounded
}
