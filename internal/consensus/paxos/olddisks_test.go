package paxos

import (
	"testing"
	"time"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Six of seven answer. The seventh has been heard from, and may hold what three old disks lack.
func TestRecalledAnswersDoNotCountWhileASilentSeatHoldsMore(t *testing.T) {
	l := ledgertest.New(1, 7, 0)
	earlier := ledger.Round{Number: 5, Leader: l.Seat(3)}
	promise, match := ledger.Statement{Kind: ledger.KindPromise}, ledger.Statement{Kind: ledger.KindMatch}
	listing := ledger.Statement{Kind: ledger.KindMatch, Listed: []ledger.Booking{{Round: earlier}}}
	block, booking := Claim{Tip: ledger.Tip{Round: earlier, Height: 9}}, Claim{Booked: []ledger.Round{earlier}}
	for name, c := range map[string]struct {
		answer   ledger.Statement
		recalled int
		claim    Claim
		silence  time.Duration
		enough   bool
	}{
		"a block":                     {promise, 3, block, goneAfter - 1, false},
		"a block, of one who is gone": {promise, 3, block, goneAfter, true},
		"a block, and four are firm":  {promise, 2, block, 0, true},
		"a block of another era":      {promise, 3, Claim{Era: 1, Tip: block.Tip}, 0, true},
		"no block":                    {promise, 3, booking, 0, true},
		"a booking":                   {match, 3, booking, 0, false},
		"a booking that is listed":    {listing, 3, booking, 0, true},
		"no booking":                  {match, 3, block, 0, true},
	} {
		v := newVictim(t, l)
		v.rounds.trustRound(earlier)
		v.candidate.startCampaign(l.Charter().Acceptors.Nodes(), ledger.Seat{})
		v.now += time.Hour
		q := l.Quorum(l.Charter().Acceptors, c.answer)
		l.Answer(&q, c.recalled, q.Of[:6]...)
		v.view.peers[q.Of[6].Node] = &peer{Heartbeat: &Heartbeat{Claim: c.claim}, aliveUntil: v.now - c.silence}
		if got := v.candidate.enough(&q); got != c.enough {
			t.Errorf("%s: enough is %v", name, got)
		}
	}
}

func TestNoDoubtfulCharterLeavesOutWhatAMemberHasCommitted(t *testing.T) {
	l := ledgertest.New(1, 7, 0)
	for _, c := range []struct {
		recalled, vouched int
		committed         ledger.Height
		drops             bool
	}{{5, 0, 9, true}, {5, 0, 8, false}, {1, 0, 9, false}, {5, 4, 9, false}} {
		v := newVictim(t, l)
		v.candidate.startCampaign(l.Charter().Acceptors.Nodes(), ledger.Seat{})
		b := v.candidate.campaign
		charter := &ledger.Charter{Matches: l.Quorum(l.Charter().Matchmakers(), ledger.Statement{Kind: ledger.KindMatch})}
		charter.Base.Height = 8
		l.Answer(&charter.Matches, c.recalled, l.Group(0, 1, 2, 3, 4)...)
		for _, s := range charter.Matches.Statements[:c.vouched] {
			b.vouches = append(b.vouches, l.Vouch(s.By, b.round))
		}
		v.view.peers[l.Seat(6).Node] = &peer{Heartbeat: &Heartbeat{Committed: c.committed}}
		v.now += time.Hour
		if got := v.candidate.dropsCommits(charter); got != c.drops {
			t.Errorf("%+v: it drops commits: %v", c, got)
		}
	}
}

func TestOnlyTheRightToASeatLetsAStrangerHoldUpADoubtfulCharter(t *testing.T) {
	l := ledgertest.New(1, 7, 0)
	genuine := l.Enrol(ledger.RoleNode, "stranger").Enrolment
	seatless := genuine
	seatless.Seatable = false
	seatless = seatless.Sign(l.Root)
	forged := seatless
	forged.Seatable = true
	for enrolment, counts := range map[ledger.Enrolment]bool{genuine: true, seatless: false, forged: false} {
		v := newVictim(t, l)
		v.view.peers[enrolment.Key] = &peer{Heartbeat: &Heartbeat{NodeInfo: ledger.NodeInfo{Enrolment: enrolment}}}
		if got := len(v.view.claimants()) > 0; got != counts {
			t.Errorf("the word of %+v counts: %v", enrolment, got)
		}
	}
}
