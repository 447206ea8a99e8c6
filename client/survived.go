package client

import (
	"math"

	"example.com/kestrel/ledger"
)

// Survived returns how many of an earlier era's first entries the log is known to have still, as of the latest era that this client has met.
// It is 0 if the client cannot tell, as after a fork, when it depends on which branch was read. It takes a recovery's word that there was no fork.
func (c *Client) Survived(era uint64) ledger.Position {
	survived := ledger.Position(math.MaxUint64)
	if lost := c.Overridden(); lost != nil {
		survived = lost.end
	}
	// A recovery need not go on from the era before it, so walk back from both to the era that they share.
	for latest := c.verifier.lineage.Latest(); latest != era; {
		recovery := c.verifier.lineage.Recovery(max(latest, era))
		if recovery == nil || len(recovery.Proof) > 0 || recovery.Base.Round.Generation.Era() >= max(latest, era) {
			return 0
		}
		survived = min(survived, recovery.End)
		era = min(latest, era)
		latest = recovery.Base.Round.Generation.Era()
	}
	return survived
}
