package node

import (
	"log/slog"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// newBareNode returns n2 with a core and no disk. Its loop never runs, so events stay in their queues.
func newBareNode(t *testing.T, log *ledgertest.Log) *node {
	n := &node{
		loop: newLoop(), started: make(chan struct{}), lineage: ledger.NewLineage(log.Genesis),
		unseated: newUnseatedBudgets(budget.Rates{}), log: slog.New(slog.DiscardHandler),
		config: &config.Node{Credentials: new(enrol.Credentials)},
	}
	self := log.Nodes[1]
	n.core = paxos.New(paxos.Config{Lineage: n.lineage, Key: self.Private, NodeInfo: state.NodeInfo{Enrolment: self.Enrolment}}, &chain.Disk{}, time.Now())
	n.status.Store(n.core.Status())
	var err error
	if n.forkDetector, err = forkdetector.New(forkdetector.Config{Lineage: n.lineage, Status: n.Status, FS: vfs.NewMem(), DataDir: "/data"}); err != nil {
		t.Fatal(err)
	}
	n.turning.Lock()
	close(n.started)
	return n
}

func TestAnUnseatedNodeHasOneAnswerForEachFetch(t *testing.T) {
	n, stranger := newBareNode(t, ledgertest.New(1, 3, 0)), ledger.Key{1}
	for range 2 * maxOwed {
		n.unseated.asked.note(stranger)
	}
	sent := make(chan error)
	go func() {
		defer close(sent)
		for range 3 * maxOwed {
			if err := n.receive(stranger, peer.Control, paxos.Encode(new(paxos.Blocks))); err != nil {
				sent <- err
			}
		}
	}()
	for stepped := 0; ; stepped++ {
		select {
		case step := <-n.events:
			step()
		case err := <-sent:
			if stepped += len(n.events); err != nil || stepped != maxOwed {
				t.Errorf("%d answers reached the core, want %d: %v", stepped, maxOwed, err)
			}
			return
		}
	}
}

func TestAnUnseatedNodePaysOnlyForBlocksThatBringNothing(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	n, helpful, useless := newBareNode(t, log), ledger.Key{1}, ledger.Key{2}
	n.unseated.loopTime = budget.New(1) // a nanosecond in each second, so that any step leaves a debt
	blocks := &paxos.Blocks{Charters: log.Charters, Committed: log.Blocks, Certificate: log.Certificate(log.Head().Height)}
	n.stepUnseated(helpful, blocks)
	n.stepUnseated(useless, blocks)
	if first, second := n.unseated.loopTime.Debt(helpful), n.unseated.loopTime.Debt(useless); first > 0 || second == 0 {
		t.Errorf("the first to send the blocks owes %v, and the second %v", first, second)
	}
}

func TestANodeThatMayHaveASeatIsNotNamedForItsMessages(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	n, sender := newBareNode(t, log), ledger.Key{1}
	done := make(chan struct{})
	close(done) // so that no debt is waited out
	n.done = done
	named := func() bool {
		n.unseated.frames.Charge(sender, 1<<30)
		n.holdBack(sender, peer.Gossip)
		return len(n.noisy.Problems()) > 0
	}
	if named() {
		t.Error("a node that knows of no leader, and may be far behind, names it")
	}

	status := *n.Status()
	status.Leader = log.Seat(0)
	n.status.Store(&status)
	if !named() {
		t.Error("a node that keeps up does not name it")
	}

	seated := &state.Membership{Members: []state.Member{{NodeInfo: state.NodeInfo{Enrolment: ledger.Enrolment{Key: sender}}, Acceptor: true}}}
	if n.noteSeats(status.Membership, seated); len(n.noisy.Problems()) > 0 {
		t.Error("it is still named once it has a seat")
	}
	if n.noteSeats(seated, status.Membership); named() {
		t.Error("it is named just after its release")
	}
}
