package forkdetector

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// An archivedLog gives any header of a log, unless it is away.
type archivedLog struct {
	*ledgertest.Log
	away  atomic.Bool
	asked atomic.Int64
}

func (a *archivedLog) Ancestor(_ context.Context, h ledger.Height) (*ledger.Header, error) {
	if a.asked.Add(1); a.away.Load() {
		return nil, errors.New("the archive is away")
	}
	return &a.Block(h).Header, nil
}

func (a *archivedLog) CommitFrom(_ context.Context, h ledger.Height) (*ledger.Commit, error) {
	return a.Commit(h, h), nil
}

// newcomer returns a node that has only the last block of a log, whose other headers are sealed.
func newcomer(t *testing.T, l *ledgertest.Log) (*node, *archivedLog) {
	n, archived, head := emptyNode(t, l), &archivedLog{Log: l}, l.Head().Height
	n.commit(l, head, l.Certificate(head))
	n.status.Membership.Custody.EvidenceFrom = head
	n.config.Log = archived
	var comparing sync.WaitGroup
	comparing.Go(func() { n.compareSealed(t.Context()) })
	t.Cleanup(comparing.Wait)
	return n, archived
}

// gossipAndWait sends b a's head gossip, and gives a all that b sends in the next minute.
func gossipAndWait(a, b *node) {
	gossip := a.gossip()
	gossip.Reply = true
	b.must(b.Receive(a.key, ledger.Marshal(&message{Gossip: gossip})))
	time.Sleep(time.Minute)
	synctest.Wait()
	for _, frame := range b.outbox {
		a.must(a.Receive(b.key, frame))
	}
	b.outbox = nil
}

func TestAGossipedHeadIsComparedWithASealedHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short, long := branches()
		n, archived := newcomer(t, long)
		behind, forked := emptyNode(t, long), newNode(t, short)
		behind.commit(long, 1, long.Certificate(2))
		gossipAndWait(behind, n)
		gossipAndWait(behind, n)
		if behind.want(false); archived.asked.Load() != 1 {
			t.Errorf("the archive was asked %d times about one true block", archived.asked.Load())
		}
		archived.away.Store(true)
		gossipAndWait(forked, n)
		forked.want(false)
		archived.away.Store(false)
		gossipAndWait(forked, n)
		if forked.Alarm().Fork == nil {
			t.Error("the fork was missed")
		}
	})
}

func TestAReportedCommitIsComparedWithASealedHeaderOnceTheArchiveIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		short, long := branches()
		n, archived := newcomer(t, long)
		n.must(n.Report(audit.Exhibit(long.Lineage, long.Commit(2, 2)), nil))
		time.Sleep(time.Minute)
		n.want(false)
		archived.away.Store(true)
		n.must(n.Report(audit.Exhibit(short.Lineage, short.Commit(2, 2)), nil))
		for h := range ledger.Height(maxReported) {
			err := n.Report(audit.Exhibit(long.Lineage, long.Commit(h+3, h+3)), nil)
			if errors.Is(err, ErrBusy) != (h == maxReported-1) {
				t.Fatalf("with %d waiting: %v", h+1, err)
			}
		}
		time.Sleep(time.Minute)
		archived.away.Store(false)
		if time.Sleep(2 * time.Minute); n.Alarm().Fork == nil || !n.Barred(long.Seat(0).Node) {
			t.Errorf("it says %q", n.Alarm().Problems(n.status.Membership))
		}
	})
}

func TestALatecomerWhoseHeadIsSealedOutlivesARecoveredFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAftermath(t)
		n := a.latecomer(t)
		n.catchUp(a.kept, 2)
		n.must(n.Report(a.stray.Alarm().exhibit, nil))
		n.wantHalted(true)
		recovered, _ := newcomer(t, a.kept)
		gossipAndWait(n, recovered)
		n.wantHalted(false)
	})
}
