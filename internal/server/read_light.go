package server

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

// A light node answers a read from its store if that has the read's start, and is up to date. It passes any other read on,
// as a gateway-only node does, and has most acceptors bear out each page (read_light_passed.go).

// storeWithin is how long a fresh read waits for a root that covers its barrier, before it is passed on.
const storeWithin = time.Second

var (
	errNoOutlines = errors.New("this is a light node, which has no outlines, and its store cannot answer this read now: ask an acceptor")
	errStoreLags  = errors.New("this light node's feed has fallen behind: ask again")
	errStoreGap   = errors.New("this light node's store has a gap here: ask again, and it passes the read on")
)

// A lightReader answers a light node's reads.
type lightReader struct {
	*host
	quotas    *quotas
	freshness *freshness

	storeCaughtUp atomic.Bool // the store has had a fresh block since the node started
}

// A storeCursor is a read of the store.
type storeCursor struct {
	server     *lightReader
	request    *api.ReadRequest
	filter     filter
	view       *light.View
	height     ledger.Height // of the block to read next
	next, stop ledger.Position
	lastBlock  string
	listedTo   ledger.Height // the root of the last list that the reader was sent
}

// pin checks a read, and makes it fresh if the store may lack entries that the reader knows of.
func (s *lightReader) pin(ctx context.Context, req *api.ReadRequest) (passedRead, error) {
	if min(req.From, 1)+min(req.Last, 1)+min(req.SinceUnixMs, 1) > 1 {
		return passedRead{}, invalid("give only one of from, last and since")
	} else if err := checkForm(req, true); err != nil {
		return passedRead{}, err
	} else if req.Outlined != nil && !req.Witnessed && !unlist(req) {
		return passedRead{}, errNoOutlines
	}
	v := s.light.View()
	if v.Usable() && (!s.storeCaughtUp.Load() || !req.Follow && ledger.Position(req.From) > v.Block().End()) {
		req = proto.CloneOf(req)
		req.Fresh = true
	}
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
	defer cancel()
	return s.freshness.pinRead(ctx, req)
}

// unlist turns a read that asks for `whole` into one that can be passed on, and reports whether it has.
// Its client may be held to this node. Any other read of outlines is better made at an acceptor, which has lists.
func unlist(req *api.ReadRequest) bool {
	if !req.Whole || !req.OrUnlisted {
		return false
	}
	req.Origin, req.Key, req.Selections = req.Outlined.Origin, req.Outlined.Key, true
	req.Outlined, req.Witnessed = nil, false
	return true
}

// open returns a cursor for a pinned read, or nil if the read is to be passed on.
func (s *lightReader) open(ctx context.Context, read passedRead) (*storeCursor, error) {
	c := s.cursorFor(s.viewFor(ctx, read), read.ReadRequest)
	if c == nil && read.Outlined != nil && !unlist(read.ReadRequest) {
		return nil, errNoOutlines
	}
	return c, s.freshness.rights.checkKey(ctx) // the node may only now have heard of a revocation
}

// viewFor waits for a view whose chain has a fresh read's barrier. It returns nil if there is none in time.
func (s *lightReader) viewFor(ctx context.Context, read passedRead) *light.View {
	v := s.light.View()
	if read.block == nil {
		return v
	}
	for late := time.After(storeWithin); v.Usable() && v.Root.Height < read.block.Height; v = s.light.View() {
		select {
		case <-v.Moved():
		case <-late:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
	if own := v.Header(read.block.Height); own == nil || *own != *read.block {
		return nil
	}
	s.storeCaughtUp.Store(true)
	return v
}

// cursorFor returns nil unless a view can answer a read. Only acceptors say that a block has been given up, where a time falls, or what is not owed.
func (s *lightReader) cursorFor(v *light.View, req *api.ReadRequest) *storeCursor {
	if v == nil || !v.Usable() || req.SinceUnixMs > 0 || req.Whole && req.Outlined == nil {
		return nil
	}
	end := v.Block().End()
	c := &storeCursor{server: s, request: req, view: v, next: ledger.Position(req.From), stop: end, lastBlock: req.AfterBlock}
	if req.Outlined == nil {
		c.filter = filterOf(req)
	}
	if req.Last > 0 {
		c.next = end - min(end, ledger.Position(req.Last))
	}
	if req.AfterBlock != "" {
		after, err := parseBlockName(req.AfterBlock)
		if own := v.Header(after.height); err != nil || own == nil || nameOf(own) != after {
			return nil
		}
	} else if c.next > 0 && c.next == end {
		c.lastBlock = nameOf(v.Block()).String()
	}
	if req.Follow {
		c.stop = math.MaxUint64
	}
	if c.next < c.stop && req.Limit > 0 {
		c.stop = c.next + min(c.stop-c.next, ledger.Position(req.Limit))
	}
	if height, err := v.Locate(c.next); err != nil || req.Outlined != nil && !v.Lists(height) {
		return nil
	}
	return c
}

func (c *storeCursor) done() bool { return c.next >= c.stop }

func (c *storeCursor) emptyPage() *api.ReadResponse {
	return &api.ReadResponse{
		From: uint64(c.next), Next: uint64(c.next), End: uint64(c.view.Block().End()),
		Era: c.view.Root.Era, LastBlock: c.lastBlock, Scope: &c.server.credentials.Hospital,
	}
}

// step returns the next page, or an empty one at a tick of the heartbeat.
func (c *storeCursor) step(ctx context.Context, beat *heartbeat) (*api.ReadResponse, error) {
	for {
		v := c.server.light.View()
		if !v.Continues(c.view) {
			return nil, light.ErrCut
		} else if !v.Usable() {
			return nil, errStoreLags
		}
		c.view = v
		if c.height == 0 && c.next < v.Block().End() || c.height > 0 && c.height <= v.Root.Height {
			return c.read(ctx)
		}
		select {
		case <-v.Moved():
		case <-beat.C:
			return c.emptyPage(), beat.check()
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (c *storeCursor) read(ctx context.Context) (_ *api.ReadResponse, err error) {
	if c.height == 0 {
		if c.height, err = c.view.Locate(c.next); err != nil {
			return nil, err
		}
	}
	page, witness, err := c.view.Read(c.height, c.next, c.stop, pageBytes)
	if errors.Is(err, chartstore.ErrNotFed) {
		return nil, errStoreGap
	} else if err != nil {
		return nil, err
	}
	res := c.emptyPage()
	if c.request.Outlined != nil && c.height > c.listedTo {
		var list *owed.List
		if list, err = c.view.List(c.height, witness); err != nil {
			return nil, err
		}
		res.Owed, c.listedTo = ledger.Marshal(list), witness.Root.Height
	}
	for page.Blocks < len(page.Commit.Proposals) && page.Commit.Proposals[page.Blocks].Count == 0 { // a reader takes those for a part of the page
		page.Blocks++
	}
	c.height, c.next = page.Last().Height+1, min(page.Last().End(), c.stop)
	res.Next = uint64(c.next)
	c.lastBlock = lastBlock(res, page.Commit.Proposals, c.lastBlock)
	res.LastBlock = c.lastBlock
	c.fill(res, page)
	if c.server.quotas.meters.readBytes.spend(ctx, proto.Size(res)) != nil {
		return nil, errOverRate
	}
	return res, nil
}

// fill puts a page's entries in a response, in the form that was asked for.
func (c *storeCursor) fill(res *api.ReadResponse, page *chartstore.Page) {
	receipts := slices.DeleteFunc(page.Receipts, func(r ledger.Receipt) bool { return !c.filter.picks(&r.Entry) })
	if c.request.Spans {
		res.Selection = api.SelectionIn(&page.Commit, receipts)
		return
	}
	for i := range receipts {
		r := &receipts[i]
		res.Entries = append(res.Entries, plainEntry(&r.Entry, r.Position, &r.Commit.Proposals[0].Header))
	}
}

// follow sends pages until the read is done.
func (c *storeCursor) follow(ctx context.Context, send func(*api.ReadResponse) error) error {
	interval := api.Heartbeat
	if c.request.Spans {
		interval = spansHeartbeat
	}
	beat := c.server.newHeartbeat()
	defer beat.Stop()
	beat.Reset(interval)
	for sentAt := time.Now(); !c.done(); {
		page, err := c.step(ctx, beat)
		if err != nil {
			return err
		} else if page.From == page.Next && !c.request.Spans && time.Since(sentAt) < interval/2 {
			continue
		} else if err := inPieces(send)(page); err != nil {
			return err
		}
		sentAt = time.Now()
		beat.Reset(interval)
	}
	return nil
}

// page returns the first page that covers a position, or an empty one after a long poll.
func (c *storeCursor) page(ctx context.Context) (res *api.ReadResponse, err error) {
	beat := c.server.newHeartbeat()
	defer beat.Stop()
	res = c.emptyPage()
	for began := time.Now(); err == nil && res.From == res.Next && !c.done() && time.Since(began) < longPoll; {
		c.listedTo = 0 // each page stands alone
		res, err = c.step(ctx, beat)
	}
	return res, err
}

// readLightPage is ReadPage at a light node.
func (f forwarder) readLightPage(request context.Context, req *api.ReadRequest) (res *api.ReadResponse, err error) {
	err = f.pacer.reading(request, func(ctx context.Context) error {
		if err := awaitTime(ctx, req); err != nil {
			return err
		}
		read, err := f.stored.pin(ctx, req)
		if err != nil {
			return err
		}
		c, err := f.stored.open(ctx, read)
		if err != nil {
			return err
		} else if c == nil {
			res, err = f.passPage(ctx, read)
			return f.stored.unlessStored(read, err)
		}
		if res, err = c.page(ctx); err == nil {
			res.Fresh = read.proof
			cutPage(res)
		}
		return err
	})
	return res, err
}

var errStoreReached = errors.New("the read has reached the store")

// readLight is Read at a light node. A read that is passed on goes on from the store, once that can answer it.
func (f forwarder) readLight(ctx context.Context, req *api.ReadRequest, send func(*api.ReadResponse) error) error {
	return f.pacer.reading(ctx, func(ctx context.Context) error {
		read, err := f.stored.pin(ctx, req)
		if err != nil {
			return err
		}
		c, err := f.stored.open(ctx, read)
		if err != nil {
			return err
		} else if c != nil && !c.beginsAtGap() {
			return c.answer(ctx, read, send)
		}
		atGap := c // until the acceptors have given a position
		var stop *uint64
		err = f.passRead(ctx, read, func(page *api.ReadResponse) error {
			stop = cmp.Or(stop, new(page.From+read.Limit))
			if err := send(page); err != nil {
				return err
			}
			if page.Next > page.From {
				atGap = nil
			}
			c = f.stored.after(read, page, *stop)
			if c != nil {
				return errStoreReached
			}
			return nil
		})
		if errors.Is(err, errStoreReached) {
			return c.follow(ctx, send)
		} else if atGap != nil && api.FailureOf(err).GetReason() == api.Reason_REASON_GONE {
			if ended := atGap.answer(ctx, read, send); !errors.Is(ended, errStoreGap) {
				return ended
			}
			return err
		}
		return f.stored.unlessStored(read, err)
	})
}

// unlessStored returns the outcome of a read that was passed on. The log's discard is no answer while the store may soon give the read's start.
func (s *lightReader) unlessStored(read passedRead, err error) error {
	if api.FailureOf(err).GetReason() != api.Reason_REASON_GONE || read.Outlined != nil || read.Whole || read.SinceUnixMs > 0 || read.Last > 0 {
		return err
	}
	v := s.light.View()
	ready := v.Usable() && v.IsVetted() && (read.block == nil || v.Root.Height >= read.block.Height)
	if ready && s.cursorFor(v, read.ReadRequest) != nil || !ready && s.light.MayHold(ledger.Position(read.From)) {
		return errStoreLags
	}
	return err
}

// answer sends all of a read.
func (c *storeCursor) answer(ctx context.Context, read passedRead, send func(*api.ReadResponse) error) error {
	first := c.emptyPage()
	first.Fresh = read.proof
	if err := send(first); err != nil {
		return err
	}
	return c.follow(ctx, send)
}

// beginsAtGap reports whether a read of spans begins with the last position before a gap. A reader that checks the chain asks again
// from its own last position, so the store would only bring it to the gap once more.
func (c *storeCursor) beginsAtGap() bool {
	return c.request.Spans && c.stop > c.next+1 && c.view.IsLastBeforeGap(c.next)
}

// after returns a cursor for the rest of a read that follows the log, or nil. The page's last block must be the store's, and must end with the page.
func (s *lightReader) after(read passedRead, page *api.ReadResponse, stop uint64) *storeCursor {
	if !read.Follow || page.From == page.Next || read.Limit > 0 && page.Next >= stop {
		return nil
	}
	rest := proto.CloneOf(read.ReadRequest)
	rest.From, rest.AfterBlock, rest.Last, rest.SinceUnixMs = page.Next, page.LastBlock, 0, 0
	if read.Limit > 0 {
		rest.Limit = stop - page.Next
	}
	c := s.cursorFor(s.light.View(), rest)
	if c == nil || rest.AfterBlock == "" {
		return nil
	} else if !read.Spans {
		return c
	}
	var commit ledger.Commit
	if ledger.Unmarshal(page.GetSelection().GetCommit(), &commit) != nil || len(commit.Proposals) == 0 {
		return nil
	}
	last := lastOf(&commit)
	if own := c.view.Header(last.Height); own == nil || *own != *last || last.End() != c.next || !c.view.Lists(last.Height+1) {
		return nil
	}
	c.height = last.Height + 1
	return c
}
