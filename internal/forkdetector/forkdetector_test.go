package forkdetector

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A node is a real fork detector and store, whose frames wait until it talks.
type node struct {
	*Detector
	t      *testing.T
	key    ledger.Key
	status paxos.Status
	outbox [][]byte
}

// newNode returns a node that has committed the whole of a log.
func newNode(t *testing.T, l *ledgertest.Log) *node {
	n := emptyNode(t, l)
	n.commit(l, 1, l.Certificate(l.Head().Height))
	return n
}

func emptyNode(t *testing.T, l *ledgertest.Log) *node {
	n, dir := &node{t: t}, t.TempDir()
	copy(n.key[:], dir[len(dir)-8:])
	logger, lineage := slog.New(slog.DiscardHandler), ledger.NewLineage(l.Genesis)
	s, _, err := blockstore.Open(dir, blockstore.Options{Log: l.ID, Logger: logger, SegmentBytes: disk.SegmentBytesFor(1)})
	n.must(err)
	t.Cleanup(func() { n.must(s.Close()) })
	n.status = paxos.Status{Committed: lineage.Start().Header, Membership: state.New(lineage).Membership}
	n.Detector, err = New(Config{
		Store: s, Lineage: lineage, Status: func() *paxos.Status { return &n.status }, Wake: func() {},
		Send: func(_ ledger.Key, frame []byte) { n.outbox = append(n.outbox, frame) }, Learn: func(ledger.Key, string) {},
		Enrolment: l.Nodes[0].Enrolment, Key: l.Nodes[0].Private,
		FS: vfs.OS{}, DataDir: dir, Logger: logger,
		Parents: func() []ledger.Key { return nil }, Neighbours: func() []ledger.Key { return nil },
	})
	n.must(err)
	return n
}

func (n *node) must(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) commit(l *ledgertest.Log, from ledger.Height, certificate ledger.Certificate) {
	n.must(n.config.Lineage.Add(l.Charters...))
	var writes []chain.Write
	through := certificate.Tip.Height
	span := &ledger.Span{Blocks: l.Span(from, through).Blocks, Certificate: certificate}
	for _, b := range span.Blocks {
		writes = append(writes, chain.Write{Block: b})
	}
	synced := make(chan struct{})
	n.config.Store.Write(append(writes, chain.Write{Commit: span}), func() { close(synced) })
	<-synced
	membership := *n.status.Membership
	membership.Generation = span.Certificate.Tip.Round.Generation
	n.status.Committed, n.status.Membership = l.Block(through).Header, &membership
}

// talk sends b a's head gossip twice, with all that follows from them.
func talk(a, b *node) {
	for range 2 {
		clear(a.callers)
		clear(b.callers)
		a.outbox = [][]byte{ledger.Marshal(&message{Gossip: a.gossip()})}
		for from, to := a, b; len(a.outbox)+len(b.outbox) > 0; from, to = to, from {
			frames := from.outbox
			from.outbox = nil
			for _, frame := range frames {
				to.must(to.Receive(from.key, frame))
			}
		}
	}
}

func (n *node) want(halted bool, culprits ...string) {
	n.t.Helper()
	var named []string
	for _, f := range n.Alarm().Findings(n.status.Membership) {
		named = append(named, fmt.Sprintf("%s: %s", f.Node, f.Offence))
		if n.Barred(f.Key) != f.Offence.Lie() {
			n.t.Errorf("%s is barred: %v, for %s", f.Node, n.Barred(f.Key), f.Offence)
		}
	}
	if (n.Alarm().Fork != nil) != halted || !slices.Equal(named, culprits) {
		n.t.Errorf("fork %v, naming %q; want halted %v, naming %q", n.Alarm().Fork, named, halted, culprits)
	}
}

func TestEveryForkIsFoundPassedOnAndKept(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		t.Run(attack.Name, func(t *testing.T) {
			left, right, idle := emptyNode(t, attack.Left), emptyNode(t, attack.Left), emptyNode(t, attack.Left)
			left.commit(attack.Left, 1, attack.Receipts[0].Commit.Certificate)
			right.commit(attack.Right, 1, attack.Receipts[1].Commit.Certificate)
			talk(left, right)
			talk(idle, right)
			var err error
			idle.Detector, err = New(idle.config)
			idle.must(err)
			for _, n := range []*node{left, right, idle} {
				n.want(true, attack.Culprits...)
			}
		})
	}
}

// branches returns two logs of one round, whose heads tell nothing when they are put side by side.
func branches() (short, long *ledgertest.Log) {
	short = ledgertest.New(1, 3, 0)
	long = short.Fork()
	short.Append("take 5 mg")
	for range 600 {
		long.Append("take 50 mg")
	}
	return short, long
}

func TestOneLogAtDifferentHeightsIsNoFork(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	l.Append("a")
	behind := newNode(t, l)
	l.Append("b")
	l.Open(l.ByYield(l.Seat(3), l.Group(1, 2, 3)))
	ahead := newNode(t, l)
	talk(behind, ahead)
	behind.must(behind.Report(audit.Exhibit(l.Lineage, l.Commit(1, 2), l.Commit(4, 4)), nil))
	behind.want(false)
	ahead.want(false)
}

func TestForkIsFoundFromEvidenceAlone(t *testing.T) {
	short, long := branches()
	behind, ahead := newNode(t, short), emptyNode(t, long)
	ahead.commit(long, 500, long.Certificate(601))
	commit := long.Commit(1, 499)
	ahead.must(ahead.config.Store.FillEvidence(&blockstore.Evidence{Proposals: commit.Proposals, Certificates: []ledger.Certificate{commit.Certificate}}))
	talk(ahead, behind)
	behind.want(true, "n1: double proposal")
	ahead.want(true, "n1: double proposal")
}

func TestSnapshotOfAnotherBranchIsFound(t *testing.T) {
	short, long := branches()
	skipper, source := newNode(t, short), newNode(t, long)
	if head := short.Head(); !source.Differs(head.Height, head.Hash()) {
		t.Error("an honest source would give it a snapshot")
	}
	skipper.commit(long, 600, long.Certificate(601))
	talk(skipper, source)
	skipper.want(true, "n1: double proposal")
}

func verdictOf(a ledgertest.Attack) ledger.Verdict {
	return (&audit.Conflict{&a.Receipts[0].Commit, &a.Receipts[1].Commit}).Verdict(a.Left.Lineage)
}

func TestProofWithoutForkBarsTheLiarAndHaltsNothing(t *testing.T) {
	attack := ledgertest.Attacks(1)[0]
	told, other := newNode(t, attack.Left), newNode(t, attack.Left)
	told.must(told.Report(nil, verdictOf(attack)))
	talk(told, other)
	told.want(false, attack.Culprits...)
	other.want(false, attack.Culprits...)
}

func TestForgedEvidenceRaisesNoAlarm(t *testing.T) {
	short, long := branches()
	n := newNode(t, short)
	forged, proofs := long.Commit(2, 2), verdictOf(ledgertest.Attacks(1)[0])
	forged.Certificate.Votes = forged.Certificate.Votes[:1]
	proofs[0].Accused[0] = short.Nodes[1].Enrolment
	if n.Report(audit.Exhibit(long.Lineage, forged), nil) == nil || n.Report(nil, proofs) == nil {
		t.Error("a forgery was taken")
	}
	n.want(false)
}

func TestAfterRecovery(t *testing.T) {
	attack := ledgertest.Attacks(1)[0]
	kept := attack.Left
	behind, lost, halted, idle := newNode(t, kept), newNode(t, attack.Right), newNode(t, kept), emptyNode(t, kept)
	halted.status.Seat = kept.Seat(2) // a member
	talk(halted, newNode(t, attack.Right))
	talk(idle, halted)

	seats := kept.Group(3)
	kept.Open(kept.ByRecovery(verdictOf(attack)[0], seats[0], seats, seats))
	recovered := newNode(t, kept)
	for _, n := range []*node{behind, lost, halted, idle} {
		talk(n, recovered)
	}
	talk(behind, halted)
	for name, n := range map[string]*node{"recovered": recovered, "behind": behind, "idle": idle, "halted": halted} {
		if n.Alarm().Fork != nil {
			t.Errorf("the %s node is halted by the old fork", name)
		}
	}
	if lost.Alarm().Fork == nil {
		t.Error("a node goes on that must be recovered first")
	}
}

func TestNewsCrossesAThousandNodesInTenHops(t *testing.T) {
	ring := make([]ledger.Key, 1000)
	for i := range ring {
		ring[i] = ledger.Key{byte(i >> 8), byte(i)}
	}
	knows := map[ledger.Key]bool{ring[617]: true}
	for range 10 {
		for _, node := range slices.DeleteFunc(slices.Clone(ring), func(node ledger.Key) bool { return !knows[node] }) {
			told := neighbours(ring, node)
			if len(told) > 10 {
				t.Fatalf("one node tells %d", len(told))
			}
			for _, next := range told {
				knows[next] = true
			}
		}
	}
	if len(knows) != len(ring) {
		t.Errorf("%d nodes know", len(knows))
	}
}

// A replica whose parents were all convicted once went on following them, and never heard.
func TestAHaltedReplicaTellsEveryHonestMember(t *testing.T) {
	short, long := branches()
	n := newNode(t, short)
	n.status.Relayed = true
	talk(n, newNode(t, long))
	honest := n.status.Membership.Keys(func(m *state.Member) bool { return !n.Barred(m.Key()) })
	var told []ledger.Key
	for turn := range len(short.Nodes) {
		told = append(told, n.contacts(turn, false)...)
	}
	if len(honest) == 0 || !slices.Equal(told, honest) {
		t.Errorf("it told %v, and not %v", told, honest)
	}
}

func FuzzEvidence(f *testing.F) {
	attack := ledgertest.Attacks(1)[0]
	exhibit := audit.Exhibit(attack.Right.Lineage, &attack.Receipts[1].Commit)
	f.Add(ledger.Marshal(&message{Exhibit: exhibit, Proofs: verdictOf(attack)}))
	f.Add(ledger.Marshal(&message{Gossip: &Gossip{Heads: []ledger.Header{attack.Right.Head().Header}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		n := newNode(t, attack.Left)
		_ = n.Receive(ledger.Key{}, frame)
		if slices.ContainsFunc(n.Alarm().convicted, func(key ledger.Key) bool { return key == attack.Left.Seat(2).Node }) {
			t.Error("an honest node is convicted")
		}
	})
}

func TestASenderThatHasUsedItsShareHoldsUpNoOther(t *testing.T) {
	short, long := branches()
	n, greedy, honest := newNode(t, long), ledger.Key{1}, ledger.Key{2}
	for range 100 {
		n.charge(greedy, maxCharge)
	}
	frame := ledger.Marshal(&message{Exhibit: audit.Exhibit(short.Lineage, short.Commit(2, 2))})
	if n.must(n.Receive(greedy, frame)); n.Alarm().Fork != nil {
		t.Error("its evidence was read")
	}
	if n.must(n.Receive(honest, frame)); n.Alarm().Fork == nil {
		t.Error("the other's was not")
	}
}

// A replica once compared heads with its primary parent alone, which may be the liar that gave it a ghost.
func TestAReplicaComparesHeadsWithEachOfItsParents(t *testing.T) {
	n := newNode(t, ledgertest.New(1, 3, 0))
	n.status.Relayed = true
	parents := []ledger.Key{{1}, {2}, {3}}
	n.config.Parents = func() []ledger.Key { return slices.Clip(parents) }
	told := map[ledger.Key]bool{}
	for turn := range parents {
		contacts := n.contacts(turn, false)
		if len(contacts) > 2 || contacts[0] != parents[0] {
			t.Errorf("at turn %d it tells %v", turn, contacts)
		}
		for _, node := range contacts {
			told[node] = true
		}
	}
	if len(told) != len(parents) {
		t.Errorf("it tells %d of its %d parents", len(told), len(parents))
	}
}

// A liar gives a node a ghost, and then more snapshots than head gossip has room for. A spare never fills the holes between them.
func TestSnapshotsBuryNoGhost(t *testing.T) {
	short, long := branches()
	skipper, honest := newNode(t, short), newNode(t, long)
	for i := range ledger.Height(maxOwnHeads) {
		skipper.commit(long, 100*(i+1), long.Certificate(100*(i+1)))
	}
	for i := 0; i < 100 && honest.Alarm().Fork == nil; i++ { // each talk misses it one time in sixteen
		talk(skipper, honest)
	}
	skipper.want(true, "n1: double proposal")
	honest.want(true, "n1: double proposal")
}
