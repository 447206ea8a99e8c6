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

func TestALeaverThatCannotReadIsKeptOnlyUntilItIsWaivedOrStoresAreListed(t *testing.T) {
	withSeat := func(h Holding) func(parting) {
		return func(p parting) { p.hearLeaver(p.chain.Charter().Base.Height, h) }
	}
	for name, story := range map[string]struct {
		hear  func(parting)
		lives bool
	}{
		"it was never heard":                {hear: func(parting) {}},
		"it died with a seat":               {hear: withSeat(Holding{Oldest: 100, From: 7})},
		"it died with a hole in its copy":   {hear: withSeat(Holding{Oldest: 900, From: 70, Lacking: 9})},
		"it died as it restarted":           {hear: withSeat(Holding{Oldest: math.MaxUint64, From: 70})},
		"it died cut off from the archive":  {hear: withSeat(Holding{Oldest: 500, From: 70, ArchiveFault: true})},
		"it is heard, and its disk is hung": {hear: withSeat(Holding{Oldest: 500, From: 70, ArchiveFault: true}), lives: true},
		"it died as it read": {
			hear: func(p parting) { p.hearLeaver(p.chain.Height(), Holding{Oldest: 100}.WithReadBelow(200)) },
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
			membership := p.view.membership()
			leaver := membership.Member(p.leaver)
			leaver.WaivedBy = [2]string{"north", "south"}
			if p.view.awaitsReading(leaver) {
				t.Error("it is kept after two hospitals have waived its copies")
			}
			leaver.WaivedBy = [2]string{}
			membership.Stores, membership.Copies = []state.Store{{Name: state.MainStore, GroupsAt: p.view.chain.Height()}}, 1
			if !p.seeksReleaseAfter(0) {
				t.Error("it is kept though the log lists its stores")
			}
		})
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
	reads := func(below ledger.Position, after time.Duration) {
		p.view.now += after
		p.hearLeaver(p.chain.Height(), Holding{Oldest: 100}.WithReadBelow(below))
		p.seeksReleaseAfter(0)
	}
	reads(200, 0)
	says("until it has read its oldest", false)
	reads(200, stuckFor+time.Second)
	says("n3 is down, revoked or stuck", true)
	reads(201, 0)
	says("until it has read its oldest", false)
	p.seeksReleaseAfter(leaverGrace + time.Second)
	says("n3 is down, revoked or stuck", true)
}

func TestAWitnessKeepsALeaverOnlyForBlocksThatMayBeInNoStore(t *testing.T) {
	p := newParting(t)
	release := state.Deed{Kind: state.Release, Node: p.leaver}
	whole := Holding{From: 1, Through: p.chain.Height(), Evidence: true, Oldest: 500, Restocking: 9, Lacking: 9, ArchiveFault: true}
	if p.Observe(whole, 0); !p.witness.findsTrue(release) {
		t.Error("a release waits for restocking, or for a store that is away")
	}
	whole.Unsure = true
	if p.Observe(whole, 0); p.witness.findsTrue(release) {
		t.Error("a leaver may go with the last copy of a block")
	}
	if p.view.membership().Member(p.leaver).WaivedBy = [2]string{"north", "south"}; !p.witness.findsTrue(release) {
		t.Error("it is kept after two hospitals have waived its copies")
	}
}

// The newcomer has a limit, so it will never copy the leaver's oldest entries.
func TestALeaverIsKeptUntilItHasReadBackWhatOnlyItHolds(t *testing.T) {
	for _, protocol := range []ledger.Protocol{ledger.FirstProtocol, ledger.Protocol7} {
		for readBelow, kept := range map[ledger.Position]bool{0: true, 499: true, 500: false} {
			l := ledgertest.NewAt(protocol, 1, 3, 1)
			l.Add(replacing(l, 3))
			l.Reconcile()
			l.Append("a")
			v := newVictim(t, l)
			v.view.membership().Archive = ledger.Hash{1}
			v.Observe(Holding{Oldest: 500}, 0)
			for i, h := range map[int]Holding{0: {Oldest: 500}, 2: Holding{Oldest: 100}.WithReadBelow(readBelow), 3: {Oldest: 700}} {
				v.view.peers[l.Seat(i).Node] = &peer{Heartbeat: &Heartbeat{Committed: v.chain.Height(), Holding: h}, aliveUntil: time.Hour}
			}
			v.view.led = v.chain.Charter()
			v.reconciler.beganAt = -drainFor
			v.reconciler.release()
			if sought := len(v.reconciler.petitions) > 0; sought == kept {
				t.Errorf("version %d, read below %d: that the leader seeks the release is %v", protocol, readBelow, sought)
			}
		}
	}
}
