package paxos

import "example.com/kestrel/ledger"

// Origins lists the hospitals that may have written to the log, up to the last committed block.
func (c *Core) Origins() (ledger.Tip, []string) {
	committed := c.chain.State()
	committed.Settle()
	return c.chain.Committed().Tip(), committed.Origins()
}
