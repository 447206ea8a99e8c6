package ledgertest

import "example.com/kestrel/ledger"

// RecoveredFork returns a log that forked within one round, at block 3 and position 1, and the shorter branch, which ends there.
// A recovery has kept the longer, through block 7, and blocks 8 and 9 are of era 1. If named is set, the recovery holds the fork's proof.
func RecoveredFork(named bool) (l, abandoned *Log) {
	l = NewAt(ledger.FirstProtocol, 1, 3, 0) // the published vectors are made from it
	l.Append("admit")
	abandoned = l.Fork()
	abandoned.Append("warfarin 50 mg")
	l.Append("warfarin 05 mg")
	var proof *ledger.Proof
	if a, b := l.Head(), abandoned.Head(); named {
		proof = ledger.ProveLie(l.Nodes[0].Enrolment, new(a.Statement()), new(b.Statement()))
	}
	for range 4 {
		l.Append("later")
	}
	group := l.Group(0, 1, 2)
	l.Open(l.ByRecovery(proof, l.Seat(1), group, group))
	l.Append("new era")
	return l, abandoned
}
