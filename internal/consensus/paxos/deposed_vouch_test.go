package paxos

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// No honest node takes such a vouch from its operator, but a corrupt candidate can.
func TestADeposedOperatorsVouchMakesNoRoundSure(t *testing.T) {
	for _, deposers := range [][]string{{"east"}, {"east", "west"}} {
		l := ledgertest.New(1, 5, 0)
		v := newVictim(t, l)
		for _, name := range deposers {
			l.Change(l.Request(l.Enrol(ledger.RoleOperator, name), ledger.Revoking(l.Operator.Enrolment.Key)))
			v.mustHear(committed(l, l.Head().Height))
		}
		charter := l.ByPromises(l.Seat(0), l.Charter().Acceptors)
		l.Answer(&charter.Promises[0], 2, l.Group(0, 2, 3, 4)...)
		for _, s := range charter.Promises[0].Statements {
			if s.Recalled {
				charter.Vouches = append(charter.Vouches, l.Vouch(s.By, charter.Round))
			}
		}
		if err := v.hear(pending(l, l.Open(l.Complete(charter)).Height)); (err != nil) != (len(deposers) == 2) {
			t.Errorf("after revocations by %v, the block got %v", deposers, err)
		}
	}
}
