package server

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// recordTimeout is how long a lookup out of scope waits for its record. It is under the Go client's limit on one attempt.
const recordTimeout = 3 * time.Second

// lookupFacts are what a lookup's handler tells the recorder.
type lookupFacts struct {
	// unowed has each key with an entry that the answer rests on, and that the scoped caller's hospital is not owed.
	// The answer waits until most acceptors have that key's record.
	unowed  sync.Map
	refused atomic.Bool    // the lookup met such an entry, and may not give it
	keys    []pack.KeyHash // of the chart, if this node has worked that out
}

type lookupFactsKey struct{}

// factsOf returns the facts of the lookup that ctx belongs to. At a node that keeps no records, no one reads them.
func factsOf(ctx context.Context) *lookupFacts {
	facts, _ := ctx.Value(lookupFactsKey{}).(*lookupFacts)
	return cmp.Or(facts, new(lookupFacts))
}

// A givenRecorder puts each answer that gives a client entries in the node's signed records.
// It sits outside the handlers, so that an answer is recorded whichever of them made it.
type givenRecorder struct {
	records *disclosure.Recorder
	lineage *ledger.Lineage
	quotas  *quotas
}

func (c *call) payer() disclosure.Payer {
	return disclosure.Payer{Key: c.caller.Key, Sender: c.sender.Key, Hospital: c.sender.Hospital}
}

func (g givenRecorder) given(c *call, kind disclosure.Kind, key, origin string) disclosure.Event {
	e := disclosure.Event{Request: disclosure.Request{
		Kind: kind, Hospital: c.caller.Hospital, System: c.caller.Name, Origin: clip(origin), Scoped: c.caller.Scoped, Era: g.lineage.Latest(),
	}}
	e.Via = c.via()
	e.Source = &disclosure.Source{Payer: c.payer(), Call: c.method(), Address: c.address, Key: clip(key)}
	if key != "" {
		e.Keys = []pack.KeyHash{pack.HashKey(key)}
	}
	return e
}

func (g givenRecorder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		switch req.Any().(type) {
		case *api.LookupRequest, *api.ReadRequest, *api.ReceiptRequest:
			if err := g.records.Begin(); err != nil {
				return nil, wire(err)
			}
		}
		if _, isLookup := req.Any().(*api.LookupRequest); isLookup {
			return g.lookup(ctx, req, next)
		}
		res, err := next(ctx, req)
		if err != nil {
			read, _ := req.Any().(*api.ReadRequest)
			return nil, g.refusedRead(ctx, read, err)
		}
		switch req := req.Any().(type) {
		case *api.ReadRequest:
			page := res.Any().(*api.ReadResponse)
			err = g.notePage(ctx, req, page, page.From)
		case *api.ReceiptRequest:
			err = g.record(ctx, func() { g.noteReceipt(callOf(ctx), ledger.Position(req.Position)) })
		case *api.TraceRequest:
			err = g.noteOthers(ctx, res.Any().(*api.TraceResponse))
		}
		if err != nil {
			return nil, wire(err)
		}
		return res, nil
	}
}

// record returns once an answer may be given. If the key is over its allowance, or no keeper knows of this run, the answer is refused, and nothing is noted.
func (g givenRecorder) record(ctx context.Context, note func()) error {
	if err := g.admit(ctx); err != nil {
		return err
	} else if err := g.records.Announce(ctx); err != nil {
		return err
	}
	note()
	return g.records.Sync(ctx)
}

func (g givenRecorder) admit(ctx context.Context) error {
	c := callOf(ctx)
	if err := g.records.Admit(c.payer()); err != nil {
		return g.quotas.refuse(c, err)
	}
	return nil
}

func (g givenRecorder) noteReceipt(c *call, position ledger.Position) {
	e := g.given(c, disclosure.Receipt, "", "")
	e.From, e.Next = position, position+1
	e.Source.From, e.Source.Next = uint64(e.From), uint64(e.Next)
	g.records.Note(e)
}

// noteOthers records the proof of a conflict as what it is: the receipt of the other entry.
func (g givenRecorder) noteOthers(ctx context.Context, res *api.TraceResponse) error {
	if len(res.Others) == 0 || caller(ctx).Node {
		return nil
	} else if err := g.records.Begin(); err != nil {
		return err
	}
	answers, err := answersIn(ctx, res)
	return cmp.Or(err, g.record(ctx, func() {
		for _, a := range answers {
			if position, skip := a.Position(); skip == nil && res.Others[a.Index] != nil {
				g.noteReceipt(callOf(ctx), position)
			}
		}
	}))
}

func (g givenRecorder) lookup(ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	facts := new(lookupFacts)
	res, err := next(context.WithValue(ctx, lookupFactsKey{}, facts), request)
	req := request.Any().(*api.LookupRequest)
	if err != nil && !facts.refused.Load() || req.Key == "" {
		return res, err
	}
	if err != nil { // the refusal tells of the patient, so it too is withheld until it is recorded
		return nil, cmp.Or(wire(g.record(ctx, func() {
			for _, key := range facts.keys {
				g.records.NoteRefused(g.lookupOf(ctx, req, key))
			}
		})), err)
	}
	var routine, outside []disclosure.Event
	page := res.Any().(*api.LookupResponse)
	for _, key := range chartKeys(req, page) {
		e := g.lookupOf(ctx, req, key)
		e.Source.From, e.Source.Next = req.From, page.Next
		if _, unowed := facts.unowed.Load(key); unowed {
			outside = append(outside, e)
		} else {
			routine = append(routine, e)
		}
	}
	if err := g.recordOutside(ctx, outside); err != nil {
		return nil, wire(err)
	} else if len(routine) == 0 {
		return res, nil
	}
	err = g.record(ctx, func() {
		for _, e := range routine {
			g.records.Note(e)
		}
	})
	if err != nil {
		return nil, wire(err)
	}
	return res, nil
}

// refusedRead returns a call's error. If that tells of a patient's entry that is not owed, it is first recorded as a refused lookup.
func (g givenRecorder) refusedRead(ctx context.Context, req *api.ReadRequest, err error) error {
	if err == nil || req == nil || !probesKey(ctx, req) || api.FailureOf(wire(err)).GetReason() != api.Reason_REASON_OUT_OF_SCOPE {
		return err
	}
	key := filterOf(req).key
	return cmp.Or(wire(g.record(ctx, func() { g.records.NoteRefused(g.lookupOf(ctx, &api.LookupRequest{Key: key}, pack.HashKey(key))) })), err)
}

// lookupOf returns a lookup's record for one key of its chart.
func (g givenRecorder) lookupOf(ctx context.Context, req *api.LookupRequest, key pack.KeyHash) disclosure.Event {
	e := g.given(callOf(ctx), disclosure.Lookup, req.Key, req.Origin)
	if key != e.Keys[0] { // the node does not know a linked key's name
		e.Source.Key = fmt.Sprintf("#%x", key)
	}
	e.Keys, e.User, e.Purpose = []pack.KeyHash{key}, clip(req.User), clip(req.Purpose)
	return e
}

// recordOutside returns once most acceptors have the records of some lookups out of scope.
func (g givenRecorder) recordOutside(ctx context.Context, events []disclosure.Event) error {
	if len(events) == 0 {
		return nil
	} else if err := g.admit(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	var recording errgroup.Group
	for _, e := range events {
		recording.Go(func() error { return g.records.Record(ctx, e) })
	}
	if err := recording.Wait(); err != nil {
		return fmt.Errorf("the lookup could not be recorded, so it is not answered: %w", err)
	}
	return nil
}

// notePage records a page of a read whose first page began at from.
func (g givenRecorder) notePage(ctx context.Context, req *api.ReadRequest, page *api.ReadResponse, from uint64) error {
	if page.Next <= page.From {
		return nil
	}
	return g.record(ctx, func() {
		outlined := req.Outlined
		if page.Selection != nil && !page.GetUnlisted() { // in place of outlines, it has all that the hospital is owed
			outlined = nil
		}
		e := g.given(callOf(ctx), disclosure.Read, cmp.Or(req.Key, outlined.GetKey()), cmp.Or(req.Origin, outlined.GetOrigin()))
		e.From, e.Next = ledger.Position(page.From), ledger.Position(page.Next)
		e.Source.From, e.Source.Next = from, page.Next
		var span ledger.Span
		if len(page.Span) > 0 && !e.Scoped && ledger.Unmarshal(page.Span, &span) == nil { // a scoped key gets only outlines
			g.records.NoteSkipped(e, skippedKeys(&span))
			if page.From == from || req.Limit > 0 { // any other page begins and ends with a block
				e.From, e.Next = withNeighbours(&span, e.From, e.Next)
			}
		}
		g.records.Note(e)
	})
}

// withNeighbours widens some positions to the packs that a span carries, since a pack's body is sent whole.
func withNeighbours(span *ledger.Span, from, next ledger.Position) (_, _ ledger.Position) {
	for _, b := range span.Blocks {
		end := b.First
		for i := range b.Packs {
			first := end
			end += ledger.Position(b.Packs[i].Taken())
			if b.Packs[i].Body != nil {
				from, next = min(from, first), max(next, end)
			}
		}
	}
	return from, next
}

func (g givenRecorder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if procedure := conn.Spec().Procedure; procedure == api.LogReadProcedure || procedure == api.LogFeedProcedure {
			if err := g.records.Begin(); err != nil {
				return wire(err)
			}
			stream := &givenStream{StreamingHandlerConn: conn, recorder: g, ctx: ctx}
			err := next(ctx, stream)
			return g.refusedRead(ctx, stream.read, err)
		}
		return next(ctx, conn)
	}
}

func (givenRecorder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type givenStream struct {
	connect.StreamingHandlerConn
	recorder givenRecorder
	ctx      context.Context
	read     *api.ReadRequest
	begun    bool   // a page has covered a position
	from     uint64 // where that page began
}

func (s *givenStream) Receive(req any) error {
	if s.read == nil {
		read, _ := req.(*api.ReadRequest)
		s.read = cmp.Or(read, new(api.ReadRequest)) // a feed is a read with no filter
	}
	return s.StreamingHandlerConn.Receive(req)
}

// Send records a page first, because one whose sending fails may still have arrived.
func (s *givenStream) Send(res any) error {
	page, ok := res.(*api.ReadResponse)
	if fed, isFeed := res.(*api.FeedResponse); isFeed {
		page, ok = &api.ReadResponse{From: fed.From, Next: fed.Next}, true
	}
	if ok {
		if !s.begun {
			s.from = page.From
		}
		if err := s.recorder.notePage(s.ctx, s.read, page, s.from); err != nil {
			return wire(err)
		}
		s.begun = s.begun || page.Next > page.From
	}
	return s.StreamingHandlerConn.Send(res)
}
