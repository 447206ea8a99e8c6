package server_test

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/replicate"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A movedLog is that of a node which gives a first page from one branch, and is then moved to another by a snapshot.
type movedLog struct {
	server.Log
	left atomic.Pointer[ledgertest.Log]
}

func (l *movedLog) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed replicate.Choice) (*ledger.Span, error) {
	if left := l.left.Swap(nil); left != nil {
		return left.Span(from, left.Head().Height), nil
	}
	return l.Log.ReadSome(ctx, from, maxBytes, needed)
}

// A listener is a fork detector that passes on what it is shown.
type listener struct {
	server.ForkDetector
	exhibits chan<- []byte
}

func (l listener) Report(exhibit []byte, _ ledger.Verdict) error {
	l.exhibits <- exhibit
	return nil
}

func TestAReadDoesNotGoOnFromOneBranchOntoAnother(t *testing.T) {
	log, exhibits := new(movedLog), make(chan []byte, 1)
	c := start(t, func(c *server.Config) {
		log.Log = c.Log
		c.Log = log
		c.ForkDetector = listener{c.ForkDetector, exhibits}
	}).grpc()
	c.leader.Lock()
	left := c.leader.Fork()
	left.Append("take 5 mg")
	c.leader.Unlock()
	log.left.Store(left)
	c.fill("take 50 mg", "halve it")

	stream, err := c.log.Read(t.Context(), &api.ReadRequest{Fresh: true})
	c.must(err)
	for stream.Receive() {
		if next := stream.Msg().GetNext(); next > 1 {
			t.Fatalf("the reader has one branch's first entry, and the other's up to position %d", next)
		}
	}
	c.wantReason(stream.Err(), api.Reason_REASON_FORKED)
	lineage := ledger.NewLineage(left.Genesis)
	commits, err := audit.ReadExhibit(lineage, <-exhibits)
	if c.must(err); audit.FindConflict(lineage, commits, commits, 0) == nil {
		t.Error("the alarm shows no fork")
	}
}
