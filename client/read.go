package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	// A node is left when it has given nothing new for this long. The time doubles
	// with each node that gave nothing at all, in case it is the link that is slow.
	minReadSilence = 2500 * time.Millisecond
	maxReadSilence = 40 * time.Second

	// maxSpans bounds the spans that are being verified, each on a core of its own.
	maxSpans = 4

	noStop = ledger.Position(math.MaxUint64)
)

// A Query says what to read. The zero value reads the whole log, as far as the
// first node asked has it, and at least as far as this client has seen it.
type Query struct {
	From   ledger.Position
	Last   uint64 // if not 0, start this many entries before the end instead of at From
	Limit  uint64 // if not 0, stop after this many entries
	Fresh  bool   // include every append that was acknowledged before the read began
	Follow bool   // wait for new entries instead of stopping at the end

	// Origin and Key, if set, have the node send only the entries from one hospital
	// or with one key. Each comes with its receipt, so none can be made up, altered,
	// moved or repeated. But a node could leave some out, and nothing would show it:
	// only a read of every entry proves that there are no others. Last still counts
	// every entry, and Limit those that are yielded.
	Origin, Key string
}

// An Entry is a verified entry and its position. Its payload shares memory with
// its neighbours', so copy one that is to be kept for long.
type Entry struct {
	Position ledger.Position `json:"position"`
	ledger.Entry
	Receipt *ledger.Receipt `json:"-"` // only in a filtered read; see [Client.WithLineage]
}

// Read yields verified entries, in order and with no gaps. The read begins when
// the loop does. An error is the last thing yielded: a [*GoneError] if the
// entries have been discarded. A read that follows an idle log does not time out.
func (c *Client) Read(ctx context.Context, query Query) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
		defer cancel()
		r := &reader{client: c, query: query, dog: dog, yield: yield, silence: minReadSilence}
		if err := r.run(ctx); err != nil {
			yield(Entry{}, err)
		}
	}
}

// A reader is one read, which may take several nodes to finish.
type reader struct {
	client  *Client
	query   Query
	dog     *watchdog // ends the whole read
	yield   func(Entry, error) bool
	silence time.Duration // how long one node may give nothing before it is left
	yielded uint64        // entries so far; only a filtered read counts them

	next, stop ledger.Position // what is left to read

	// The anchor is the block that held the last entry yielded. The next node must have
	// the same one, so that a read never passes from one branch of a fork to another.
	anchor *ledger.Header
	proof  ledger.Commit // that the anchor is committed
}

// run fixes the range, and reads from one node after another until it is done.
func (r *reader) run(ctx context.Context) error {
	c, query, read := r.client, r.query, r.readFrom
	if query.filtered() {
		query.Limit, read = 0, r.selectFrom
	}
	if !c.credentials.Reader {
		return fmt.Errorf("%w: %s is not enrolled as a reader", ErrDenied, c.credentials.Name)
	}
	source := c.pickByEnd(ctx, anyNode, query.Fresh)
	if source.err != nil {
		return source.err
	}
	// The range is fixed here, from a verified head, so any node can finish it.
	head := c.verifier.latest()
	r.next, r.stop = query.bounds(head.End())
	r.dog.feed()
	for r.next < r.stop {
		from := r.next
		err := read(ctx, source.node.link())
		switch {
		case err == nil || final(err):
			return err
		case ctx.Err() != nil:
			return ended(ctx, nil)
		case r.next > from:
			r.silence = minReadSilence
		case errors.Is(err, ErrUnavailable):
			r.silence = min(2*r.silence, maxReadSilence)
		}
		err = c.nodes.blame(source.node, err)
		source = c.pickByEnd(ctx, anyNode, false)
		if source.err != nil {
			return noting(source.err, err)
		}
	}
	return nil
}

// bounds returns the positions to read, given the log's length.
func (q Query) bounds(end ledger.Position) (from, stop ledger.Position) {
	from, stop = q.From, end
	if q.Last > 0 {
		from = end - min(end, ledger.Position(q.Last))
	}
	if q.Follow {
		stop = noStop
	}
	if limit := ledger.Position(q.Limit); limit > 0 && from < stop && limit < stop-from {
		stop = from + limit
	}
	return from, stop
}

// readFrom reads from one node. It returns nil only when the read is over.
func (r *reader) readFrom(ctx context.Context, from link) error {
	ctx, silence, cancel := r.client.watch(ctx, r.silence)
	defer cancel()
	start := r.next
	if r.anchor != nil {
		start-- // to see that this node's chain goes through the anchor
	}
	request := &api.ReadRequest{From: uint64(start), Follow: true, Spans: true} // a node that lags must wait, not stop
	if r.stop != noStop {
		request.Limit = uint64(r.stop - start)
	}
	spans := make(chan chan answer[*ledger.Span], maxSpans-1)
	go r.client.receiveSpans(ctx, from, request, spans)

	var last *ledger.Header
	for checked := range spans {
		span := <-checked
		if span.err != nil && ctx.Err() == nil {
			return span.err
		} else if span.err != nil {
			break
		}
		if err := r.join(last, span.value, start); err != nil {
			return err
		}
		if n := len(span.value.Blocks); n > 0 {
			last = &span.value.Blocks[n-1].Header
		} else if head := r.client.verifier.latest(); head.End() > r.next {
			continue // a sign of life is no progress while the node holds entries back
		}
		r.dog.rest() // time that the caller takes does not count against the cluster
		silence.rest()
		if err := r.emit(span.value); err != nil || r.next >= r.stop {
			return err
		}
		r.dog.feed()
		silence.feed()
	}
	return context.Cause(ctx)
}

// join requires that blocks follow the last one from the same node. A node's
// first blocks must instead reach back to start, where they meet the anchor.
func (r *reader) join(last *ledger.Header, span *ledger.Span, start ledger.Position) error {
	blocks := span.Blocks
	switch {
	case len(blocks) == 0:
		return nil
	case last != nil:
		if err := r.client.verifier.lineage.CheckLink(last, &blocks[0].Header); err != nil {
			return err
		}
	case blocks[0].First > start:
		return fmt.Errorf("it skipped position %d", start)
	}
	for i, b := range blocks {
		if r.anchor != nil && b.First < r.next && r.next <= b.End() && b.Header != *r.anchor {
			return r.client.verifier.forked(&audit.Conflict{&r.proof, new(span.Commit(i))}, false)
		}
	}
	return nil
}

// emit yields the entries of a verified span that are next. If the caller stops, so does the read.
func (r *reader) emit(span *ledger.Span) error {
	var entry Entry
	commit := span.Commit(0) // a copy, so as not to keep the span
	for i, b := range span.Blocks {
		if r.next >= min(b.End(), r.stop) {
			continue
		}
		r.proof = ledger.Commit{Proposals: commit.Proposals[i:], Certificate: commit.Certificate}
		r.anchor = &commit.Proposals[i].Header
		for ; r.next < min(b.End(), r.stop); r.next++ {
			entry.Position = r.next
			if err := entry.Decode(b.Entries[r.next-b.First]); err != nil {
				return fmt.Errorf("position %d: %w", r.next, err)
			}
			if !r.yield(entry, nil) {
				r.stop = r.next
			}
		}
	}
	return nil
}

// receiveSpans verifies several spans at once, yet keeps their order: for each response it sends
// a channel, on which the span comes once it is verified. The last one carries an error,
// unless ctx has ended.
func (c *Client) receiveSpans(ctx context.Context, from link, request *api.ReadRequest, spans chan<- chan answer[*ledger.Span]) {
	defer close(spans)
	queue := func(check func() (*ledger.Span, error)) bool {
		checked := make(chan answer[*ledger.Span], 1)
		select {
		case spans <- checked:
		case <-ctx.Done():
			return false
		}
		go func() {
			span, err := check()
			checked <- answer[*ledger.Span]{value: span, err: err}
		}()
		return true
	}
	call, err := from.Read(ctx, request)
	if err == nil {
		defer call.Close() //nolint:errcheck // the stream is over
		for call.Receive() {
			encoded := call.Msg().GetSpan()
			if !queue(func() (*ledger.Span, error) { return c.verifier.span(ctx, from, encoded) }) {
				return
			}
		}
		err = cmp.Or(call.Err(), errors.New("it ended the read early"))
	}
	queue(func() (*ledger.Span, error) { return nil, callError(err) })
}

// span decodes and verifies a span. An empty response is a sign of life, and has no blocks.
func (v *verifier) span(ctx context.Context, from link, encoded []byte) (*ledger.Span, error) {
	span := new(ledger.Span)
	if len(encoded) == 0 {
		return span, nil
	}
	if err := ledger.Unmarshal(encoded, span); err != nil {
		return nil, err
	}
	commit := span.Commit(0)
	if err := v.check(ctx, from, &commit); err != nil {
		return nil, err
	}
	for _, b := range span.Blocks {
		if err := b.CheckBody(); err != nil {
			return nil, fmt.Errorf("it sent a bad proof: %w", err)
		}
	}
	return span, v.saved.failure()
}
