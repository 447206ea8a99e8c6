package ledger_test

import (
	"slices"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

const (
	noFork = "it shows no fork"
	noPart = "no part in its fork"
)

// forkOf returns the fork between the last blocks of two logs. The first is certified by nodes 0 and 1.
func forkOf(dropped, kept *ledgertest.Log) *ledger.Fork {
	f := &ledger.Fork{Lineage: slices.Clone(dropped.Charters)}
	f.Dropped = *dropped.Commit(dropped.Head().Height, dropped.Head().Height)
	f.Dropped.Certificate = dropped.Certify(f.Dropped.Certificate.Tip, dropped.Seat(0), dropped.Seat(1))
	f.Kept = *kept.Commit(kept.Head().Height, kept.Head().Height)
	for _, c := range kept.Charters {
		if !slices.Contains(f.Lineage, c) {
			f.Lineage = append(f.Lineage, c)
		}
	}
	return f
}

// hideVotes forks the log: nodes 0 and 1 vote for a block, and the next round opens below it, on promises that answer alters.
func (c court) hideVotes(answer func(*ledger.Charter)) (*ledger.Fork, *ledger.Charter) {
	dropped, kept := c.Fork(), c.Fork()
	dropped.Append("dropped")
	next := byPromises(kept)
	answer(next)
	kept.Open(next)
	return forkOf(dropped, kept), next
}

func (c court) enrolments(nodes ...int) (enrolments []ledger.Enrolment) {
	for _, seat := range c.Group(nodes...) {
		enrolments = append(enrolments, c.Member(seat.Node).Enrolment)
	}
	return enrolments
}

// lostVotes returns a sound proof of lost state against nodes 0 and 1.
func (c court) lostVotes() *ledger.Proof {
	f, next := c.hideVotes(func(next *ledger.Charter) { c.Answer(&next.Promises[0], 2, c.Seat(0), c.Seat(1), c.Seat(2)) })
	votes := ledger.Quorum{Of: c.Charter().Acceptors, Statements: f.Dropped.Certificate.Statements()}
	return &ledger.Proof{Offence: ledger.LostState, Accused: c.enrolments(0, 1), Quorums: [2]ledger.Quorum{votes, next.Promises[0]}, Fork: f}
}

// padWithStrangers keeps node 1's true statements, and makes up the rest of the group: node 3, which is corrupt, and a key of its own.
func (c court) padWithStrangers(p *ledger.Proof) {
	stranger := c.Enrol(ledger.RoleWriter, "stranger").Seat
	group := ledger.NewGroup(c.Seat(1), c.Seat(3), stranger)
	vote, promise := p.Quorums[0].Statements[1], p.Quorums[1].Statements[1]
	p.Quorums = [2]ledger.Quorum{c.Quorum(group, vote, c.Seat(1), c.Seat(3)), c.Quorum(group, promise, group...)}
	p.Accused = c.enrolments(1, 3)
}

// lostBookingBeforeAFork has two old disks forget a booking, which does no harm. The log then forks for another reason.
func (c court) lostBookingBeforeAFork() *ledger.Proof {
	shared := c.Fork()
	first := shared.ByYield(c.Seat(1), c.Group(0, 1, 2))
	c.Answer(&first.Matches, 0, c.Seat(0), c.Seat(1))
	shared.Open(first)
	second := shared.ByPromises(c.Seat(0), c.Group(0, 1, 2))
	second.Matches.Statements[0].Listed = nil
	c.Answer(&second.Matches, 2, c.Seat(0), c.Seat(1), c.Seat(2))
	shared.Open(second)
	f, _ := court{shared}.hideVotes(func(*ledger.Charter) {})
	return &ledger.Proof{Offence: ledger.LostState, Accused: c.enrolments(0, 1), Quorums: [2]ledger.Quorum{first.Matches, second.Matches}, Fork: f}
}

// lostBookingBeforeARecovery has two old disks forget a booking, so that a round is dropped. The log is recovered on that round,
// and only a block of the new era is certified. Unless forks is set, the later round goes on from the earlier, and drops nothing.
func (c court) lostBookingBeforeARecovery(forks bool) *ledger.Proof {
	all := c.Group(0, 1, 2)
	recovered, other := c.Fork(), c.Fork()
	first := recovered.ByYield(c.Seat(1), all)
	c.Answer(&first.Matches, 0, c.Seat(0), c.Seat(1))
	recovered.Open(first)
	if !forks {
		other = recovered.Fork()
	}
	second := other.ByPromises(c.Seat(0), all)
	second.Matches.Statements[0].Listed = nil
	c.Answer(&second.Matches, 2, c.Seat(0), c.Seat(1), c.Seat(2))
	other.Open(second)
	recovered.Open(recovered.ByRecovery(nil, c.Seat(0), all, all))
	return &ledger.Proof{Offence: ledger.LostState, Accused: c.enrolments(0, 1), Quorums: [2]ledger.Quorum{first.Matches, second.Matches}, Fork: forkOf(recovered, other)}
}

// lostBookingAfterARecovery has two old disks forget a booking, with no harm, in the era that was begun after a fork.
// That era goes on from the dropped side or the kept one.
func (c court) lostBookingAfterARecovery(ofDropped bool) *ledger.Proof {
	all := c.Group(0, 1, 2)
	dropped, kept := c.Fork(), c.Fork()
	dropped.Append("dropped")
	kept.Open(byPromises(kept))
	l := kept
	if ofDropped {
		l = dropped
	}
	l.Open(l.ByRecovery(nil, c.Seat(0), all, all))
	first := l.ByYield(c.Seat(1), all)
	c.Answer(&first.Matches, 0, c.Seat(0), c.Seat(1))
	l.Open(first)
	second := l.ByPromises(c.Seat(0), all)
	second.Matches.Statements[0].Listed = nil
	c.Answer(&second.Matches, 2, c.Seat(0), c.Seat(1), c.Seat(2))
	l.Open(second)
	return &ledger.Proof{Offence: ledger.LostState, Accused: c.enrolments(0, 1), Quorums: [2]ledger.Quorum{first.Matches, second.Matches}, Fork: forkOf(dropped, kept)}
}

// wrongVouch returns a sound proof against node 1 and the operator.
func (c court) wrongVouch() *ledger.Proof {
	f, next := c.hideVotes(func(next *ledger.Charter) {
		c.Answer(&next.Promises[0], 1, c.Seat(1), c.Seat(2))
		next.Vouches = []ledger.Vouch{c.Vouch(c.Seat(1), next.Round)}
	})
	p := ledger.ProveWrongVouch(c.Nodes[1].Enrolment, &f.Dropped.Certificate.Statements()[1], &next.Promises[0].Statements[0], next.Vouches)
	p.Fork = f
	return p
}

// wrongVouchInAStop has node 1 leave a booking out of its stop.
func (c court) wrongVouchInAStop() *ledger.Proof {
	dropped, kept := c.Fork(), c.Fork()
	hidden := dropped.ByPromises(c.Seat(0), c.Group(0, 1, 2))
	c.Answer(&hidden.Matches, 0, c.Seat(1), c.Seat(0))
	dropped.Open(hidden)
	next := byStops(kept)
	c.Answer(&next.Stops[0], 1, c.Seat(1), c.Seat(2))
	next.Vouches = []ledger.Vouch{c.Vouch(c.Seat(1), next.Round)}
	kept.Open(next)
	p := ledger.ProveWrongVouch(c.Nodes[1].Enrolment, &hidden.Matches.Statements[0], &next.Stops[0].Statements[0], next.Vouches)
	p.Fork = forkOf(dropped, kept)
	return p
}
