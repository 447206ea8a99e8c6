package paxos

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestOnlyTheRightToASeatInThisEraLetsAStrangerWarnAgainstAVouch(t *testing.T) {
	l := ledgertest.New(1, 7, 0)
	genuine := l.Enrol(ledger.RoleNode, "stranger").Enrolment
	seatless := genuine
	seatless.Seatable = false
	seatless = seatless.Sign(l.Root)
	forged := seatless
	forged.Seatable = true
	for name, c := range map[string]struct {
		enrolment ledger.Enrolment
		era       uint64
		warns     bool
	}{"genuine": {genuine, 0, true}, "seatless": {seatless, 0, false}, "forged": {forged, 0, false}, "of another era": {genuine, 1, false}} {
		v := newVictim(t, l)
		claim := &Heartbeat{NodeInfo: ledger.NodeInfo{Enrolment: c.enrolment}, Committed: 1000, Claim: Claim{Era: c.era}}
		v.view.peers[c.enrolment.Key] = &peer{Heartbeat: claim}
		if got := len(v.view.claimsBeyond(nil)) > 0; got != c.warns {
			t.Errorf("%s: it warns: %v", name, got)
		}
	}
}
