package server_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A movedLog is that of a node which gives a first page from one branch, and is then moved to another by a snapshot.
type movedLog struct {
	server.Log
	left atomic.Pointer[ledgertest.Log]
}

func (l *movedLog) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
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

func TestANodeThatMayHaveLeftItsBranchAnswersNothingFromItsChain(t *testing.T) {
	var moved atomic.Bool
	c := start(t, func(c *server.Config) {
		c.OneBranch = func(context.Context) error {
			if moved.Load() {
				return errors.New("it has moved")
			}
			return nil
		}
	}).grpc()
	ctx := t.Context()
	c.fill("take 5 mg")
	open, err := c.log.Read(ctx, &api.ReadRequest{From: 1, Follow: true})
	if c.must(err); !open.Receive() {
		t.Fatal(open.Err())
	}
	moved.Store(true)
	c.fill("take 50 mg")
	late, err := c.log.Read(ctx, &api.ReadRequest{Fresh: true})
	if c.must(err); late.Receive() {
		t.Fatalf("a new read gets %v", late.Msg())
	}
	for open.Receive() {
		if len(open.Msg().GetEntries()) > 0 {
			t.Fatalf("an open read gets %v", open.Msg())
		}
	}
	errs := map[string]error{"an open read": open.Err(), "a new read": late.Err()}
	_, errs["a page"] = c.log.ReadPage(ctx, &api.ReadRequest{})
	_, errs["a receipt"] = c.log.Receipt(ctx, &api.ReceiptRequest{})
	_, errs["a lookup"] = c.log.Lookup(ctx, &api.LookupRequest{Key: "patient", From: 2})
	_, errs["the head"] = c.log.Head(ctx, &api.HeadRequest{})
	_, errs["a writer's number"] = c.log.LastSequence(ctx, &api.LastSequenceRequest{Writer: "w"})
	for name, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "it has moved") {
			t.Errorf("%s ends with %v", name, err)
		}
	}
}

func neverSkipped(context.Context) error { return nil }

// So every test of a whole node fails if the node leaves the check out.
func TestALogIsNotServedWithNoCheckOfItsBranch(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err == nil {
		err = server.Serve(t.Context(), listener, server.Config{})
	}
	if err == nil || !strings.Contains(err.Error(), "no check of its branch") {
		t.Errorf("serving ended in %v", err)
	}
}
