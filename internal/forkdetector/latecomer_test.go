package forkdetector

import (
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// An aftermath is a log that forked within one round and was recovered, with a node that was left halted.
type aftermath struct {
	kept, lost       *ledgertest.Log
	base             ledger.Height // of the recovery
	recovered, stray *node
}

func newAftermath(t *testing.T) *aftermath {
	lost, kept := branches()
	a := &aftermath{kept: kept, lost: lost, base: kept.Head().Height, stray: newNode(t, lost)}
	talk(a.stray, newNode(t, kept))
	seats := kept.Group(1, 2)
	kept.Open(kept.ByRecovery(a.stray.Alarm().Verdict[0], seats[0], seats, seats))
	a.recovered = newNode(t, kept)
	return a
}

// latecomer returns an empty node that is in no membership.
func (a *aftermath) latecomer(t *testing.T) *node {
	n := emptyNode(t, a.kept)
	n.status.Seat.Node = n.key
	return n
}

func (n *node) catchUp(l *ledgertest.Log, through ledger.Height) {
	if from := n.status.Committed.Height + 1; from <= through {
		n.commit(l, from, l.Certificate(through))
	}
}

func (n *node) wantHalted(halted bool) {
	if n.t.Helper(); (n.Alarm().Fork != nil) != halted {
		n.t.Fatalf("fork %v, want halted %v", n.Alarm().Fork, halted)
	}
}

func (n *node) restart() {
	var err error
	n.Detector, err = New(n.config)
	n.must(err)
}

// A spare once heard of an old fork in the turn in which it caught up, and stayed halted for good.
func TestALatecomerOutlivesARecoveredFork(t *testing.T) {
	a := newAftermath(t)
	oldFork := a.stray.Alarm().exhibit
	for name, height := range map[string]ledger.Height{
		"with no block": 0, "below the fork": 1, "on the kept branch": 2, "at the base": a.base, "recovered": a.base + 1,
	} {
		catchUp := func(n *node) { n.catchUp(a.kept, height) }
		hearFork := func(n *node) { n.must(n.Report(oldFork, nil)) }
		hearRecovery := func(n *node) { talk(n, a.recovered) }
		for order, steps := range map[string][]func(*node){
			"blocks, fork":           {catchUp, hearFork},
			"fork, blocks":           {hearFork, catchUp},
			"fork, blocks, restart":  {hearFork, catchUp, (*node).restart},
			"blocks, recovery, fork": {catchUp, hearRecovery, hearFork},
			"recovery, fork, blocks": {hearRecovery, hearFork, catchUp},
		} {
			t.Run(name+"/"+order, func(t *testing.T) {
				n := a.latecomer(t)
				if height > a.base {
					n.status.Seat = a.kept.Seat(2) // it has seen itself admitted
				}
				for _, step := range steps {
					step(n)
				}
				hearRecovery(n)
				n.wantHalted(false)
				talk(n, a.stray)
				n.wantHalted(false)
				n.restart()
				n.wantHalted(false)
			})
		}
	}
}

func TestALatecomerOnTheAbandonedBranchStaysHalted(t *testing.T) {
	a := newAftermath(t)
	n, head := a.latecomer(t), a.kept.Head().Height
	n.catchUp(a.lost, a.lost.Head().Height)
	talk(n, a.stray)
	fork := n.Alarm().Fork
	talk(n, a.recovered)
	n.must(n.Report(audit.Exhibit(a.kept.Lineage, a.kept.Commit(head, head)), nil)) // which cannot tell the branches apart
	if fork == nil || n.Alarm().Fork != fork {
		t.Errorf("the alarm went from %v to %v", fork, n.Alarm().Fork)
	}
}

func TestASnapshotInstallFromTheAbandonedBranchStaysHalted(t *testing.T) {
	a := newAftermath(t)
	n, head := a.latecomer(t), a.kept.Head().Height
	for a.lost.Head().Height <= a.base {
		a.lost.Append("take 5 mg")
	}
	a.kept.Append("after")
	a.kept.Append("later")
	n.catchUp(a.lost, head)
	n.commit(a.kept, head+2, a.kept.Certificate(head+2))
	talk(n, a.recovered)
	n.wantHalted(true)
	n.must(n.Report(audit.Exhibit(a.kept.Lineage, a.kept.Commit(head+2, head+2)), nil))
	n.wantHalted(true)
}

func TestANewForkHaltsALatecomer(t *testing.T) {
	a := newAftermath(t)
	rival := a.kept.Fork()
	a.kept.Append("take 6 mg")
	rival.Append("take 60 mg")
	head := rival.Head().Height
	newFork := audit.Exhibit(a.kept.Lineage, a.kept.Commit(head, head), rival.Commit(head, head))
	for _, height := range []ledger.Height{0, 2, head} {
		n := a.latecomer(t)
		talk(n, a.stray)
		n.catchUp(a.kept, height)
		n.must(n.Report(newFork, nil))
		n.wantHalted(true)
		talk(n, a.recovered)
		n.wantHalted(true)
		if era := n.Alarm().Fork.Era(); era != 1 {
			t.Errorf("at height %d it knows only of the fork in era %d", height, era)
		}
	}
}

// A founder is in every membership, so after its disk is erased it is a member of the old blocks that a liar feeds it.
func TestAnErasedFounderOutlivesARecoveredFork(t *testing.T) {
	a := newAftermath(t)
	n := emptyNode(t, a.kept)
	n.status.Seat = a.kept.Seat(2)
	n.status.Seat.Incarnation++
	n.catchUp(a.kept, 1)
	n.status.Charter = a.kept.Lineage.Charter(n.status.Committed.Charter)
	n.must(n.Report(a.stray.Alarm().exhibit, nil))
	n.wantHalted(true)
	talk(n, a.recovered)
	n.wantHalted(false)
}

// Anyone can show a commit of the node's head beside one of the new era. Only hashes show that the one led to the other.
func TestALiarCannotHaveANodeOnTheAbandonedBranchGoOn(t *testing.T) {
	a := newAftermath(t)
	old, top := a.lost.Head().Height, a.kept.Head().Height
	bundle := append(audit.Exhibit(a.lost.Lineage, a.lost.Commit(old, old)), audit.Exhibit(a.kept.Lineage, a.kept.Commit(top, top))...)
	restarted := a.kept.Seat(2)
	restarted.Incarnation++
	for name, seat := range map[string]ledger.Seat{"a stranger": {}, "an acceptor with a new seat": restarted} {
		t.Run(name, func(t *testing.T) {
			n := emptyNode(t, a.kept)
			n.status.Seat = seat
			n.catchUp(a.lost, old)
			n.status.Charter = a.lost.Charter()
			talk(n, a.stray)
			n.wantHalted(true)
			n.must(n.Receive(a.stray.key, ledger.Marshal(&message{Exhibit: bundle})))
			n.wantHalted(true)
		})
	}
}
