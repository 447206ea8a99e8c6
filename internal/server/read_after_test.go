package server_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

func blockName(h *ledger.Header) string {
	hash := h.Hash()
	return fmt.Sprintf("%d:%d:%x", h.Round.Generation.Era(), h.Height, hash[:])
}

// firstOfStream returns the first response of a streamed read, or its error.
func firstOfStream(c *caller, req *api.ReadRequest) (*api.ReadResponse, error) {
	stream, err := c.log.Read(c.Context(), req)
	c.must(err)
	defer stream.Close()
	if !stream.Receive() {
		return nil, stream.Err()
	}
	return stream.Msg(), nil
}

// Nothing tells the node of the other branch, as after a recovery that knew of no fork.
func TestAReaderOfAnAbandonedBranchIsRefused(t *testing.T) {
	n := start(t)
	n.fill("admit")
	n.leader.Lock()
	abandoned := n.leader.Fork()
	n.leader.Unlock()
	abandoned.Append("warfarin 50 mg")
	rival := blockName(new(abandoned.Head().Header))
	for range 1000 {
		abandoned.Append()
	}
	n.fill("warfarin 05 mg", "later")
	gateway, _ := n.front().client("north")
	for _, c := range []*caller{n.grpc(), gateway} {
		shared := pageFrom(c, &api.ReadRequest{Limit: 1, Fresh: true})
		for _, block := range []string{rival, blockName(new(abandoned.Head().Header))} {
			req := &api.ReadRequest{From: 2, AfterBlock: block, Follow: true}
			_, err := c.log.ReadPage(t.Context(), req)
			c.wantReason(err, api.Reason_REASON_ABANDONED)
			_, err = firstOfStream(c, req)
			c.wantReason(err, api.Reason_REASON_ABANDONED)
		}
		page, err := c.log.ReadPage(t.Context(), &api.ReadRequest{From: shared.Next, AfterBlock: shared.LastBlock})
		if c.must(err); string(page.Entries[0].Payload) != "warfarin 05 mg" {
			t.Errorf("from the earlier page, the reader gets %v", page)
		}
	}
	for _, bad := range []string{"7", "0:0:" + strings.Repeat("0", 64), rival + "0", rival[:len(rival)-2], " " + rival} {
		n.curl().post("Log/ReadPage", fmt.Sprintf(`{"from": 2, "after_block": %q}`, bad), http.StatusBadRequest, "REASON_INVALID", "last_block")
	}
}

func TestEachPageNamesTheBlockOfItsLastPosition(t *testing.T) {
	n := start(t)
	n.fill("a", "b", "c")
	gateway, _ := n.front().client("north")
	for _, c := range []*caller{n.grpc(), gateway} {
		want := func(page *api.ReadResponse) {
			t.Helper()
			height, err := n.leader.Locate(t.Context(), ledger.Position(page.Next-1))
			c.must(err)
			header, err := n.leader.Header(t.Context(), height)
			if c.must(err); page.LastBlock != blockName(header) {
				t.Fatalf("the page from %d to %d names %q, want %q", page.From, page.Next, page.LastBlock, blockName(header))
			}
		}
		page := new(api.ReadResponse)
		for range 4 { // the last is empty
			page = pageFrom(c, &api.ReadRequest{From: page.Next, Limit: 1, Fresh: true, AfterBlock: page.LastBlock})
			want(page)
		}
		want(pageFrom(c, &api.ReadRequest{Key: "no such key"}))
		if page := pageFrom(c, &api.ReadRequest{From: 3}); page.LastBlock == "" {
			t.Error("a reader that begins at the end is given no block")
		}

		ctx, cancel := context.WithCancel(t.Context())
		stream, err := c.log.Read(ctx, &api.ReadRequest{Follow: true, Spans: true})
		c.must(err)
		for beats := 0; beats < 2 && stream.Receive(); {
			if page := stream.Msg(); page.Next > 0 {
				want(page)
				beats += int(page.From / 3)
			}
		}
		c.must(stream.Err())
		cancel()
	}
}

func TestANodeDoesNotRefuseABlockThatItHasYetToSee(t *testing.T) {
	n := start(t)
	n.fill("a")
	_, behind, catchUp := n.laggard()
	n.fill("b", "c")
	page := pageFrom(n.grpc(), &api.ReadRequest{Fresh: true, From: 1, Limit: 1})
	req := &api.ReadRequest{From: page.Next, AfterBlock: page.LastBlock, Follow: true}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := behind.log.ReadPage(ctx, req); err == nil || api.FailureOf(err).GetReason() == api.Reason_REASON_ABANDONED {
		t.Fatalf("a node that is behind answers %v", err)
	}
	catchUp()
	if page := pageFrom(behind, req); string(page.Entries[0].Payload) != "c" {
		t.Errorf("once it has caught up it gives %v", page)
	}
	_, err := behind.log.ReadPage(t.Context(), &api.ReadRequest{From: 2, AfterBlock: "1" + page.LastBlock[1:]})
	n.wantReason(err, api.Reason_REASON_OUTCOME_UNKNOWN) // it has not heard of era 1
}

// A twoFacedLog passes a block of an abandoned branch off as its own.
type twoFacedLog struct {
	server.Log
	rival atomic.Pointer[ledger.Header]
}

func (l *twoFacedLog) Header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	if rival := l.rival.Load(); rival != nil && rival.Height == height {
		return rival, nil
	}
	return l.Log.Header(ctx, height)
}

func TestOneAcceptorCannotLeadAGatewaysReaderPastARecovery(t *testing.T) {
	liar := new(twoFacedLog)
	n := start(t, func(c *server.Config) { liar.Log, c.Log = c.Log, liar })
	f, _ := n.frontOfTwoHospitals()
	c, _ := f.client("east")
	n.fill("admit")
	shared := pageFrom(c, &api.ReadRequest{Limit: 1, Fresh: true})
	n.lead(func(l *holdertest.Leader) {
		abandoned := l.Fork()
		abandoned.Append("warfarin 50 mg")
		liar.rival.Store(new(abandoned.Head().Header))
		l.Append("warfarin 05 mg")
		group := l.Group(0, 1, 2)
		l.Open(l.ByRecovery(nil, l.Seat(1), group, group))
		l.Append("new era")
	})
	pageFrom(c, &api.ReadRequest{From: shared.Next, AfterBlock: shared.LastBlock, Fresh: true})
	req := &api.ReadRequest{From: 2, AfterBlock: blockName(liar.rival.Load())}
	pageFrom(n.grpc(), req) // the liar takes it
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if page, err := c.log.ReadPage(ctx, req); err == nil {
		t.Errorf("the gateway gives %v", page)
	}
	if page, err := firstOfStream(c, req); err == nil {
		t.Errorf("the gateway streams %v", page)
	}
}
