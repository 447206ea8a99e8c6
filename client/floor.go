package client

import (
	"context"
	"fmt"

	"example.com/kestrel/ledger"
)

// currentRules keeps a command from an earlier release's log, below [ledger.LeastLiveProtocol]. Such a log lets the command second
// a revoked key's ask, or cancel another leaver's replacement. A node of this release lifts its log before it takes any command.
// No answer is no refusal, since an operator must be able to act while a corrupt leader commits nothing.
func (c *operator) currentRules(ctx context.Context, _ ledger.Height) error {
	status, err := c.statuses.status(ctx)
	if err == nil && status.Fresh && status.Protocol >= ledger.FirstProtocol && status.Protocol < ledger.LeastLiveProtocol {
		return fmt.Errorf("%w: %s says that the log is at protocol version %d, where a revoked key's asks still count: %s",
			ErrInvalid, status.Node, status.Protocol, ledger.BelowTheFloor)
	}
	return nil
}

// mayRunOldRules reports whether any seated node has signed that its program is one of those that can run a log below the floor.
func (c *operator) mayRunOldRules() bool {
	old := func(n *node) bool { return hasSeat(n) && n.info.Protocol != 0 && n.info.Protocol < ledger.Protocol9 }
	return len(c.nodes.bestOfAll(old)) > 0
}
