package server

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/ledger"
)

const (
	// A response holds about pageBytes of blocks, or fewer if few entries of
	// typicalEntryBytes are wanted.
	pageBytes         = 1 << 20
	typicalEntryBytes = 1 << 10
	// longPoll is how long a page that follows the log waits for an entry.
	longPoll = 20 * time.Second
	// logTimeout bounds one read from a disk, a peer or the archive. It is under stallTimeout.
	logTimeout = 25 * time.Second

	maxPageCharters = 128
)

// A cursor is a read in progress.
type cursor struct {
	gateway    *gateway.Gateway
	spans      bool
	filter     filter
	next, stop ledger.Position
	height     ledger.Height // of the block to read next; 0 until the first entry exists

	pages   allowance
	holding bool // a page, which the client has yet to take
}

func (s *server) openCursor(ctx context.Context, req *api.ReadRequest) (*cursor, error) {
	if req.From > 0 && req.Last > 0 {
		return nil, invalid("give from or last, not both")
	}
	head, err := s.head(ctx, req.Fresh)
	if err != nil {
		return nil, err
	}
	c := &cursor{gateway: s.gateway, spans: req.Spans, filter: filter{req.Origin, req.Key}, next: ledger.Position(req.From), stop: head.End()}
	c.pages = s.allowance(ctx, heldPages)
	if req.Last > 0 {
		c.next = head.End() - min(head.End(), ledger.Position(req.Last))
	}
	if req.Follow {
		c.stop = math.MaxUint64
	}
	if c.next < c.stop && req.Limit > 0 {
		c.stop = c.next + min(c.stop-c.next, ledger.Position(req.Limit))
	}
	return c, nil
}

func (c *cursor) done() bool { return c.next >= c.stop }

// ready reports whether there is a block to read at head.
func (c *cursor) ready(head *gateway.Head) bool {
	if c.height == 0 {
		return c.next < head.End()
	}
	return c.height <= head.Height
}

// empty returns a response that delivers nothing.
func (c *cursor) empty() *api.ReadResponse {
	return &api.ReadResponse{From: uint64(c.next), Next: uint64(c.next), End: uint64(c.gateway.Head().End())}
}

// read returns the next span, which must be ready. It takes a page, unless one is held.
func (c *cursor) read(ctx context.Context) (_ *api.ReadResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	if !c.holding && c.pages.await(ctx) != nil {
		return nil, errBusy
	}
	c.holding = true
	if c.height == 0 {
		if c.height, err = c.gateway.Log().Locate(ctx, c.next); err != nil {
			return nil, err
		}
	}
	span, err := c.gateway.Log().Read(ctx, c.height, int(min(c.stop-c.next, pageBytes/typicalEntryBytes))*typicalEntryBytes)
	if err != nil {
		return nil, err
	}
	res, from, last := c.empty(), c.next, span.Blocks[len(span.Blocks)-1]
	c.next, c.height = min(last.End(), c.stop), last.Height+1
	res.Next, res.End = uint64(c.next), max(res.End, uint64(last.End()))
	switch {
	case c.filter != filter{}:
		err = c.filter.fill(res, span, c.spans)
	case c.spans:
		res.Span = ledger.Marshal(span)
	default:
		res.Entries, err = decodeEntries(span, from, c.next)
	}
	return res, err
}

// letGo ends the hold on the last page.
func (c *cursor) letGo() {
	if c.holding {
		c.holding = false
		c.pages.release(1)
	}
}

func decodeEntries(span *ledger.Span, from, stop ledger.Position) ([]*api.Entry, error) {
	entries := make([]*api.Entry, 0, stop-from)
	for _, b := range span.Blocks {
		for position := max(from, b.First); position < min(stop, b.End()); position++ {
			var e ledger.Entry
			if err := ledger.Unmarshal(b.Entries[position-b.First], &e); err != nil {
				return nil, fmt.Errorf("entry at position %d: %w", position, err)
			}
			entries = append(entries, apiEntry(position, &e))
		}
	}
	return entries, nil
}

func apiEntry(position ledger.Position, e *ledger.Entry) *api.Entry {
	return &api.Entry{
		Position: uint64(position), Origin: e.Origin, Writer: e.Writer, Sequence: e.Sequence,
		Key: e.Key, Payload: e.Payload, Signature: e.Signature,
	}
}

// step returns the next span, or an empty response if the heartbeat comes first.
func (c *cursor) step(ctx context.Context, beat *heartbeat) (*api.ReadResponse, error) {
	for c.letGo(); ctx.Err() == nil; {
		head := c.gateway.Head()
		if c.ready(head) {
			return c.read(ctx)
		}
		select {
		case <-head.Moved():
		case <-ctx.Done():
		case <-beat.C:
			return c.empty(), beat.check()
		}
	}
	return nil, context.Cause(ctx)
}

func (s *server) Read(ctx context.Context, req *api.ReadRequest, client *connect.ServerStream[api.ReadResponse]) error {
	return s.use(ctx, func(ctx context.Context) error {
		c, err := s.openCursor(ctx, req)
		if err != nil {
			return err
		}
		defer c.letGo()
		beat := s.newHeartbeat()
		defer beat.Stop()
		for res := c.empty(); err == nil; {
			if c.holding && !c.done() && c.ready(s.gateway.Head()) && c.pages.try(1) {
				res, err = c.readWhileSending(ctx, client, res)
			} else if err = client.Send(res); err != nil || c.done() {
				break
			} else {
				res, err = c.step(ctx, beat)
			}
		}
		return err
	})
}

// readWhileSending keeps the disk and the link busy at once, for a reader that is behind.
// It needs a second page, which it gives back.
func (c *cursor) readWhileSending(ctx context.Context, client *connect.ServerStream[api.ReadResponse], res *api.ReadResponse) (*api.ReadResponse, error) {
	defer c.pages.release(1)
	sent := make(chan error, 1)
	go func() { sent <- client.Send(res) }()
	next, err := c.read(ctx)
	return next, cmp.Or(<-sent, err)
}

func (s *server) ReadPage(request context.Context, req *api.ReadRequest) (res *api.ReadResponse, err error) {
	err = s.use(request, func(ctx context.Context) error {
		c, err := s.openCursor(ctx, req)
		if err != nil {
			return err
		}
		defer func() { context.AfterFunc(request, c.letGo) }() // the page is held until it has been written
		beat, start := s.newHeartbeat(), time.Now()
		defer beat.Stop()
		for res = c.empty(); err == nil && res.From == res.Next && !c.done() && time.Since(start) < longPoll; {
			res, err = c.step(ctx, beat)
		}
		return err
	})
	return res, err
}

func (s *server) Receipt(ctx context.Context, req *api.ReceiptRequest) (*api.ReceiptResponse, error) {
	res, position := new(api.ReceiptResponse), ledger.Position(req.Position)
	return res, s.use(ctx, func(ctx context.Context) error {
		// Only a fresh head can show that a position is not there yet.
		head, err := s.head(ctx, position >= s.gateway.Head().End())
		if err != nil {
			return err
		}
		if position >= head.End() {
			return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("the log has only %d entries so far", head.End()))
		}
		ctx, cancel := context.WithTimeout(ctx, logTimeout)
		defer cancel()
		return s.allowance(ctx, receipts).during(ctx, func() error {
			receipt, err := s.gateway.Receipt(ctx, position)
			if err == nil {
				res.Receipt, err = s.document(receipt, req.WithLineage)
			}
			return err
		})
	})
}

func (s *server) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	exhibit, err := s.compare(req.Seen)
	res := &api.HeadResponse{Exhibit: exhibit}
	if err != nil || exhibit != nil {
		return res, err
	}
	return res, s.use(ctx, func(ctx context.Context) error {
		head, err := s.head(ctx, req.Fresh)
		if err == nil && req.Fresh {
			res.Exhibit, err = s.compare(req.Seen) // it may only now have reached their heights
		}
		if err == nil && res.Exhibit == nil {
			res.Commit, res.NextPosition = ledger.Marshal(&head.Commit), uint64(head.End())
		}
		return err
	})
}

// Lineage answers even on a released node, whose last receipts its clients must check.
func (s *server) Lineage(_ context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	to := s.node.Status().Committed.Charter
	if len(req.Charter) > 0 {
		if err := ledger.Unmarshal(req.Charter, &to); err != nil {
			return nil, wire(invalid("charter: %w", err))
		}
	}
	var after ledger.Round
	if len(req.After) > 0 {
		if err := ledger.Unmarshal(req.After, &after); err != nil {
			return nil, wire(invalid("after: %w", err))
		}
	}
	if s.lineage.Charter(to) == nil {
		return nil, wire(fmt.Errorf("%w %v: this node may be behind", ledger.ErrUnknownCharter, to))
	}
	path := s.lineage.Path(to, after)
	res := &api.LineageResponse{More: len(path) > maxPageCharters}
	for _, c := range path[:min(len(path), maxPageCharters)] {
		res.Charters = append(res.Charters, ledger.Marshal(c))
	}
	return res, nil
}
