package client

import (
	"context"

	"example.com/kestrel/ledger"
)

// SealArchive has all later objects of the archive sealed, and every log key wrapped to an archive key that the root key has signed.
// It holds once it is seconded, as a command on the stores does.
func (c *Client) SealArchive(ctx context.Context, key ledger.ArchiveKey) (seconded bool, _ error) {
	return c.operator.askOfStores(ctx, ledger.SealingTo(key))
}

// DrawLogKey has later objects sealed under a new log key. Its number is one more than the count in [Status], so a repeat draws no other.
func (c *Client) DrawLogKey(ctx context.Context, number int) (seconded bool, _ error) {
	return c.operator.askOfStores(ctx, ledger.DrawingLogKey(number))
}
