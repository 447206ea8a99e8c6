package paxos

import (
	"errors"
	"math"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A parting is a leader whose acceptors hold the entries from position 500, after n4 has replaced n3.
type parting struct {
	*victim
	leaver ledger.Key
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
	return parting{v, l.Seat(2).Node}
}

func (p parting) hearLeaver(committed ledger.Height, h Holding) {
	p.view.peers[p.leaver] = &peer{Heartbeat: &Heartbeat{Committed: committed, Holding: h}, heardAt: p.view.now, aliveUntil: p.view.now + aliveFor}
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

func TestKnownBugALeaverThatIsDownAsItLeavesIsReleasedUnread(t *testing.T) {
	p := newParting(t)
	var broken error
	if !p.seeksReleaseAfter(0) && p.seeksReleaseAfter(leaverGrace+heartbeatEvery) {
		broken = errors.New("its release is sought, though no one has read positions 0 to 499 back")
	}
	knownbug.Expect(t, broken, "its release is sought")
}

func TestKnownBugALeaverThatCannotReadBackWaitsForAWaiver(t *testing.T) {
	p := newParting(t)
	broken := errors.New("it is kept, though the archive is sound")
	for range 60 {
		p.hearLeaver(p.chain.Charter().Base.Height, Holding{Oldest: 500, ArchiveFault: true})
		if p.seeksReleaseAfter(time.Second) {
			broken = nil
		}
	}
	knownbug.Expect(t, broken, "it is kept")
}
