package paxos

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A parting is a leader whose acceptors hold the entries from position 500, after n4 has replaced n3.
type parting struct {
	*victim
	leaver ledger.Key
	seat   ledger.Seat
}

func newParting(t *testing.T) parting {
	l := ledgertest.New(1, 3, 1)
	l.Add(replacing(l, 3))
	l.Reconcile()
	l.Append("a")
	v := newVictim(t, l)
	v.view.membership().Archive = ledger.Hash{1}
	v.Observe(Holding{Oldest: 500}, 0)
	for _, i := range []int{0, 3} {
		v.view.peers[l.Seat(i).Node] = &peer{Heartbeat: &Heartbeat{Holding: Holding{Oldest: 500}}, aliveUntil: math.MaxInt64}
	}
	v.view.led = v.chain.Charter()
	v.reconciler.beganAt = -drainFor
	return parting{v, l.Seat(2).Node, l.Seat(2)}
}

func (p parting) hearLeaver(committed ledger.Height, h Holding) {
	beat := &Heartbeat{Incarnation: p.seat.Incarnation, Committed: committed, Holding: h}
	beat.NodeInfo.Enrolment.Key = p.leaver
	p.view.peers[p.leaver] = &peer{Heartbeat: beat, heardAt: p.view.now, aliveUntil: p.view.now + aliveFor}
}

func (p parting) seeksReleaseAfter(d time.Duration) bool {
	p.view.now += d
	p.reconciler.release()
	return len(p.reconciler.petitions) > 0
}

func TestAReleaseNeedsTheLeaversWordAsALeaver(t *testing.T) {
	for name, hear := range map[string]func(parting){
		"it is silent":                   func(parting) {},
		"it thinks that it has its seat": func(p parting) { p.hearLeaver(p.chain.Charter().Base.Height, Holding{Oldest: 500}) },
		"it has restarted":               func(p parting) { p.hearLeaver(p.chain.Height(), Holding{Oldest: math.MaxUint64}.WithReadBelow(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newParting(t)
			hear(p)
			if p.seeksReleaseAfter(0) || p.seeksReleaseAfter(leaverGrace) {
				t.Fatal("its release is sought")
			}
			p.hearLeaver(p.chain.Height(), Holding{Oldest: 100}.WithReadBelow(500))
			if !p.seeksReleaseAfter(0) {
				t.Error("it is kept after it has read its entries back")
			}
		})
	}
}

func TestALeaverThatIsKeptForItsEntriesIsStillKeptWhenItFallsSilent(t *testing.T) {
	p := newParting(t)
	for _, silence := range []time.Duration{0, leaverGrace, time.Hour} {
		p.hearLeaver(p.chain.Height(), Holding{Oldest: 100}.WithReadBelow(200))
		if p.seeksReleaseAfter(silence) {
			t.Fatalf("its release is sought after a silence of %v", silence)
		}
	}
}

func TestALeaversHeartbeatDoesNotRepeatWhatItHeldWithASeat(t *testing.T) {
	p := newParting(t)
	p.view.seat.Node = p.leaver
	for h, want := range map[Holding]ledger.Position{{Oldest: 500, Lacking: 9}: 0, Holding{Oldest: 100}.WithReadBelow(200): 200} {
		p.view.holding = h
		if from := p.view.ownState().Holding.unreadFrom(); from != want {
			t.Errorf("it says that it has read back up to position %d, not %d", from, want)
		}
	}
}

// leaderReads has the leader's node report its one errand as done below a position.
func (p parting) leaderReads(t *testing.T, below ledger.Position) Errand {
	t.Helper()
	errands := p.view.errands()
	if len(errands) != 1 {
		t.Fatalf("the leader's errands are %v", errands)
	}
	p.ObserveReadings(Readings{errands[0]: below})
	return errands[0]
}

func TestTheLeaderReadsBackForALeaverThatCannot(t *testing.T) {
	withSeat := func(h Holding) func(parting) {
		return func(p parting) { p.hearLeaver(p.chain.Charter().Base.Height, h) }
	}
	for name, story := range map[string]struct {
		hear  func(parting)
		lives bool
		from  ledger.Position
	}{
		"it was never heard":                {hear: func(parting) {}},
		"it died with a seat":               {hear: withSeat(Holding{Oldest: 100, From: 7})},
		"it died with a hole in its copy":   {hear: withSeat(Holding{Oldest: 900, From: 70, Lacking: 9})},
		"it died as it restarted":           {hear: withSeat(Holding{Oldest: math.MaxUint64, From: 70})},
		"it died cut off from the archive":  {hear: withSeat(Holding{Oldest: 500, From: 70, ArchiveFault: true})},
		"it is heard, and its disk is hung": {hear: withSeat(Holding{Oldest: 500, From: 70, ArchiveFault: true}), lives: true},
		"it died as it read": {
			hear: func(p parting) { p.hearLeaver(p.chain.Height(), Holding{Oldest: 100}.WithReadBelow(200)) }, from: 200,
		},
		"it was last heard with an earlier seat": {hear: func(p parting) {
			p.seat.Incarnation--
			withSeat(Holding{Oldest: 500, From: 70})(p)
		}},
		"it is revoked": {hear: func(p parting) {
			withSeat(Holding{Oldest: 100, From: 7})(p)
			p.view.membership().Revoked = []state.Revocation{{Key: p.leaver}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newParting(t)
			story.hear(p)
			for range 60 {
				if story.lives {
					story.hear(p)
				}
				if p.seeksReleaseAfter(time.Second) {
					t.Fatal("its release is sought, though no one has read its oldest entries back")
				}
			}
			if e := p.leaderReads(t, 499); e.From != story.from {
				t.Errorf("the leader reads from position %d", e.From)
			}
			if p.seeksReleaseAfter(0) {
				t.Fatal("its release is sought, though position 499 has not been read back")
			}
			p.leaderReads(t, 500)
			for node, peer := range p.view.peers { // they have read back what they have dropped meanwhile
				if node != p.leaver {
					peer.Holding.Oldest = 600
				}
			}
			if !p.seeksReleaseAfter(0) {
				t.Error("it is kept after the leader has read its entries back")
			}
		})
	}
}

func TestTheLeaderReadsAgainForALeaverThatOwnsUpToOlderEntries(t *testing.T) {
	p := newParting(t)
	p.hearLeaver(p.chain.Height(), Holding{Oldest: 400}.WithReadBelow(0))
	p.seeksReleaseAfter(time.Second)
	p.leaderReads(t, 500)
	if p.seeksReleaseAfter(time.Second) {
		t.Fatal("its release is sought before it has had time to speak as a leaver")
	}
	p.hearLeaver(p.chain.Height(), Holding{Oldest: 100}.WithReadBelow(0))
	if p.seeksReleaseAfter(time.Second) || p.seeksReleaseAfter(time.Minute) {
		t.Fatal("its release is sought, though positions 100 to 399 have not been read back")
	}
	if e := p.leaderReads(t, 500); e.From != 100 || !p.seeksReleaseAfter(0) {
		t.Errorf("it is kept, or the leader's reading from position %d is too short", e.From)
	}
}

func TestAReadingThatNoOneGetsOnWithIsNotRoutine(t *testing.T) {
	p := newParting(t)
	says := func(words string, troubled bool) {
		t.Helper()
		r := report{peers: map[ledger.Key]PeerStatus{}}
		for _, seat := range p.chain.Charter().Acceptors {
			r.peers[seat.Node] = PeerStatus{Alive: true}
		}
		p.reviewer.reviewLeaver(&r, p.view.membership().Member(p.leaver))
		named := func(s string) bool {
			return strings.Contains(s, words) && strings.HasSuffix(s, "kestrel member waive n3")
		}
		if r.troubled != troubled || !slices.ContainsFunc(r.problems, named) {
			t.Errorf("that it is trouble is %v, and the status says %q", r.troubled, r.problems)
		}
	}
	p.seeksReleaseAfter(0)
	says("until the leader has read", false)
	p.seeksReleaseAfter(stuckFor)
	says("neither n3 nor the leader", true)
	p.leaderReads(t, 1)
	p.seeksReleaseAfter(0)
	says("until the leader has read", false)
}
