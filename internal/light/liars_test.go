package light

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/feed/feedtest"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A liar sends only true lists and true blocks, and chooses which.
type liar struct {
	api.UnimplementedLogHandler
	after func(ledger.Height) *api.FeedResponse
}

func (l *liar) Feed(ctx context.Context, req *api.FeedRequest, to *connect.ServerStream[api.FeedResponse]) error {
	for after := ledger.Height(req.After); await.Sleep(ctx, 50*time.Millisecond); {
		res := l.after(after)
		if err := to.Send(res); err != nil {
			return err
		}
		after += ledger.Height(res.Blocks)
	}
	return ctx.Err()
}

// restartWithLiar makes a liar the source that the node asks first.
func (r *rig) restartWithLiar(after func(ledger.Height) *api.FeedResponse) {
	r.stop()
	_, handler := api.NewLogHandler(&liar{after: after})
	web := httptest.NewServer(handler)
	r.Cleanup(func() {
		r.stop()
		web.Close()
	})
	r.reach[0].LogClient = api.NewLogClient(web.Client(), web.URL)
	r.start()
}

func TestASourceThatStopsShortOfEachRootIsLeft(t *testing.T) {
	r := newRig(t)
	r.restartWithLiar(func(after ledger.Height) *api.FeedResponse {
		r.add(theirs, "bob", false)
		before, _ := r.feeds.Newest()
		r.add(theirs, "bob", false)
		newest, _ := r.feeds.Newest()
		res := r.page(after, before)
		r.mu.Lock()
		defer r.mu.Unlock()
		res.Owed = r.listAfter(after, newest)
		return res
	})
	r.await("a root", func() bool {
		tick, _ := r.feeds.Newest()
		if tick != nil && tick.Root.Height > 100 && r.node.Figures().Moves == 0 {
			t.Fatalf("the node has stayed with that source for %d blocks: %+v", tick.Root.Height, r.node.Figures())
		}
		return r.node.Figures().Height > 0
	})
}

func TestNoOneSourceCanCutTheStoreAfterARestore(t *testing.T) {
	r := newRig(t)
	r.serve(nil)
	r.add(ours, "ann", true)
	for len(r.owes) < ledger.FeedEpoch-1 {
		r.add("", "", false)
	}
	end := r.add(theirs, "ann", true)
	r.serve(r.branch)
	r.awaitBlock(end)
	r.serve(nil)

	restored := r.fork()
	group := restored.log.Group(0, 1, 2)
	charter := restored.log.ByRecovery(nil, group[0], group, group)
	restored.log.Open(charter)
	if err := r.node.Lineage.Add(charter); err != nil {
		t.Fatal(err)
	}
	restored = restored.fork()
	restored.add(theirs, "ann", true)
	tick, _ := restored.feeds.Newest()
	r.restartWithLiar(func(after ledger.Height) *api.FeedResponse {
		res := restored.page(after, tick)
		res.Owed = restored.listAfter(tick.Root.Height, tick)
		return res
	})
	r.await("the liar to be left", func() bool { return r.node.Figures().Refused > 0 })
	if height := r.node.Figures().Height; height != end.Height {
		t.Fatalf("the store ends at block %d, and had %d", height, end.Height)
	}
	r.wantStore(r.branch, 0)

	before := r.node.View()
	r.serve(restored)
	r.awaitBlock(&tick.Header)
	r.wantStore(restored, 0)
	if r.node.View().Continues(before) {
		t.Error("a read goes on into the new era at the height that it had reached in the old")
	}
}

func TestTheStoreBeginsAgainOnceTheSignersTalliesHave(t *testing.T) {
	r := newRig(t)
	tip := r.add(ours, "ann", true)
	r.awaitBlock(tip)
	r.serve(nil)
	anew := r.fork()
	anew.feeds = feedtest.NewMemory(r.log.ID, r.log.Nodes[0].Private, r.log.Nodes[1].Private)
	anew.feeds.After = tip.Height
	first := anew.add(theirs, "ann", true)
	r.serve(anew)
	r.awaitBlock(first)
	r.awaitBlock(anew.add(theirs, "ann", true))
	r.wantStore(anew, first.End())
	if _, err := r.node.View().Locate(first.First); err == nil {
		t.Error("the store claims an entry that it has skipped")
	}
}

func TestAnEpochsEndThatNeedsARevokedLeaverTakesMostAcceptorsWord(t *testing.T) {
	testALeaverWithNoVoice(t, func(r *rig, leaver ledger.Key) { r.revoked = leaver })
}

func TestAReleasedLeaverCannotHideAnEntryFromALightNode(t *testing.T) {
	testALeaverWithNoVoice(t, func(r *rig, leaver ledger.Key) { r.released = api.Releases{leaver: 1} })
}

func testALeaverWithNoVoice(t *testing.T, silence func(*rig, ledger.Key)) {
	r := newRig(t)
	r.serve(nil)
	r.stop()
	log := ledgertest.New(1, 3, 1)
	n := log.Nodes
	log.Open(log.ByYield(n[2].Seat, ledger.NewGroup(n[3].Seat, n[1].Seat, n[2].Seat)))
	r.branch, r.node.Lineage = newBranch(log, nil), log.Lineage
	silence(r, n[0].Enrolment.Key) // which signs each root, with one acceptor
	for len(r.owes) < ledger.FeedEpoch-1 {
		r.add("", "", false)
	}
	lying := r.fork()
	lying.add(theirs, "ann", false)
	end := r.add(theirs, "ann", true)
	r.sources[0].own.Store(lying)
	r.sources[1].own.Store(r.branch)
	r.sources[2].own.Store(r.branch)
	r.sources[0].branch.Store(lying)
	r.start()
	r.await("an end of the first stream", func() bool { f := r.node.Figures(); return f.Moves > 0 || f.Height > 0 })
	if r.node.Figures().Height > 0 {
		t.Fatal("one acceptor and a leaver have hidden an entry")
	}
	r.serve(r.branch)
	r.awaitBlock(end)
	r.wantStore(r.branch, 0)
}
