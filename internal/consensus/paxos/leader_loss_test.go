package paxos

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestNoCheckpointIsHastenedPastBlocksThatAnOldNodeWouldLetGo(t *testing.T) {
	for _, c := range []struct {
		protocol ledger.Protocol
		archive  ledger.Hash
		want     ledger.Height
	}{
		{ledger.Protocol7, ledger.Hash{}, 0},
		{ledger.Protocol7, ledger.Hash{1}, 5},
		{ledger.Protocol8, ledger.Hash{}, 5},
	} {
		m := &state.Membership{Protocol: c.protocol, Archive: c.archive, Custody: state.Custody{Lost: ranges.Ranges{{Low: 4, High: 5}}}}
		if got := lastSkippableLoss(m); got != c.want {
			t.Errorf("%+v: got block %d", c, got)
		}
	}
}
