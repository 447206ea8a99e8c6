package paxos

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// n4 has replaced n3. The leader and n1 hold the entries from position 500.
func TestALeaverWithTheOldestEntriesIsKeptUntilAnAcceptorThatMustHaveThemDoes(t *testing.T) {
	copying := Holding{Oldest: 300, Lacking: 9, Restocking: 9}
	for name, story := range map[string]struct {
		leaverFrom   ledger.Position
		newcomer     Holding
		silent, kept bool
	}{
		"the newcomer is copying":      {newcomer: copying, kept: true},
		"and falls silent":             {newcomer: copying, silent: true, kept: true},
		"it has as much as the leaver": {leaverFrom: 300, newcomer: copying},
		"it has finished":              {},
		"it restocks at leisure":       {newcomer: Holding{Oldest: 700, Restocking: 9}},
		"the others have as much":      {leaverFrom: 500, newcomer: Holding{Oldest: 700, Lacking: 9, Restocking: 9}},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.NewAt(ledger.Protocol7, 1, 3, 1)
			l.Add(replacing(l, 3))
			l.Reconcile()
			l.Append("a")
			v := newVictim(t, l)
			v.Observe(Holding{Oldest: 500}, 0)
			for i, h := range map[int]Holding{0: {Oldest: 500}, 2: {Oldest: story.leaverFrom}, 3: story.newcomer} {
				v.view.peers[l.Seat(i).Node] = &peer{Heartbeat: &Heartbeat{Holding: h, Facts: &Facts{Restocking: h.Restocking}}, aliveUntil: time.Hour}
			}
			if story.silent {
				v.view.peers[l.Seat(3).Node].aliveUntil = 0
			}
			v.view.led = v.chain.Charter()
			v.reconciler.beganAt = -drainFor
			v.reconciler.release()
			if sought := len(v.reconciler.petitions) == 1 && v.reconciler.petitions[0].change.Kind == state.Release; sought == story.kept {
				t.Errorf("that the leader seeks the release is %v", sought)
			}
		})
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
