package audit

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Work is counted and not timed. Each pair that is an offence, and each signature that is checked, allocates.
func TestTheWorkOfAnAuditGrowsNoFasterThanItsJunk(t *testing.T) {
	fork := ledgertest.Attacks(1)[0]
	l, liar := fork.Left, fork.Left.Nodes[0]
	stranger := ledgertest.New(2, 3, 0).Nodes[0]
	say := func(by *ledgertest.Member, s ledger.Statement) *ledger.Statement {
		s.By = by.Seat
		return new(s.Sign(l.ID, by.Private))
	}
	for name, add := range map[string]func(a *Auditor, i uint64){
		"a stranger's stops": func(a *Auditor, i uint64) {
			a.AddStatement(say(stranger, ledger.Statement{Kind: ledger.KindStop, Group: ledger.Hash{byte(i)}}))
		},
		"recalled stops": func(a *Auditor, i uint64) {
			a.AddStatement(say(liar, ledger.Statement{Kind: ledger.KindStop, Recalled: true, Group: ledger.Hash{byte(i)}}))
		},
		"promises and forged votes": func(a *Auditor, i uint64) {
			a.AddStatement(say(liar, ledger.Statement{Kind: ledger.KindPromise, Round: ledger.Round{Number: 900 + i}, Tip: ledger.Tip{Round: ledger.Round{Number: 50}}}))
			a.AddCertificate(&ledger.Certificate{Tip: ledger.Tip{Round: ledger.Round{Number: 60 + i}}, Votes: []ledger.Vote{{By: liar.Seat}}})
		},
	} {
		work := func(count uint64) float64 {
			a := New(ledger.NewLineage(l.Genesis))
			a.AddReceipt(fork.Receipts[0])
			a.AddReceipt(fork.Receipts[1])
			for i := range count {
				add(a, i)
			}
			return testing.AllocsPerRun(1, func() {
				if r := a.Report(); r.Fork == nil || len(r.Verdict) == 0 {
					t.Errorf("%s: the fork is hidden", name)
				}
			})
		}
		if few, many := work(10), work(80); many > 8*few {
			t.Errorf("%s: eight times the junk takes %.0f times the work", name, many/few)
		}
	}
}
