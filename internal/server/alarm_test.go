package server

import (
	"slices"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

type alarmed struct {
	ForkDetector
	alarm *forkdetector.Alarm
}

func (d alarmed) Alarm() *forkdetector.Alarm { return d.alarm }

func TestAStatusProvesItsConvictions(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		a := audit.New(ledger.NewLineage(attack.Left.Genesis))
		for _, r := range attack.Receipts {
			a.AddReceipt(r)
		}
		s := &statusServer{host: &host{forkDetector: alarmed{alarm: &forkdetector.Alarm{
			Fork: &audit.Conflict{&attack.Receipts[0].Commit, &attack.Receipts[1].Commit}, Verdict: a.Report().Verdict,
		}}}}
		res := new(api.StatusResponse)
		s.addAlarm(res, new(state.Membership))
		unproved := slices.Clone(res.GetConvicted())
		for _, encoded := range res.GetProofs() {
			p := new(ledger.Proof)
			if ledger.Unmarshal(encoded, p) == nil && ledger.NewLineage(attack.Left.Genesis).CheckProof(p) == nil {
				unproved = slices.DeleteFunc(unproved, p.Names)
			}
		}
		if len(res.GetConvicted()) == 0 || len(unproved) > 0 {
			t.Errorf("%s: it convicts %q, and shows no proof against %q", attack.Name, res.GetConvicted(), unproved)
		}
	}
}
