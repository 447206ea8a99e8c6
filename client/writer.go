package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	// MaxInFlight bounds one writer's unacknowledged entries. A resend from at least
	// this far back still gets its first answer, unless that block is discarded.
	MaxInFlight = 1 << 14
	// MaxInFlightBytes bounds the memory that all of a client's unacknowledged entries take.
	MaxInFlightBytes = 64 << 20

	// dateLife is how long a fresh head serves for dating new writers.
	dateLife = time.Second
	// idLetters of base 32 make 80 random bits.
	idLetters = 16
)

// A Writer is one ordered sequence of entries, numbered in the order that Send
// and Append accept them. It is safe for concurrent use, and needs no closing.
//
// An entry that ends in an error stops its writer, for the later entries may
// depend on it. Those already sent end in their receipts if these have come, and
// otherwise in [ErrOutcomeUnknown]. The rest, and all later calls, get the error
// that stopped the writer, and add nothing. After a timeout, [Writer.Resume] starts it again.
type Writer struct {
	client   *Client
	id       string
	inFlight *semaphore.Weighted // a unit for each entry whose result has not been handed over

	mu   sync.Mutex // held from numbering an entry to queueing it
	next uint64

	// Guarded by the appender's lock.
	first, last    *pending // those without a result, linked in order
	joined         bool     // the entry before first is known to be in the log
	stopped        error
	gate           *pending // the conditional entry that later ones wait behind
	pastConditions bool
	restarts       int
	unknown        []ledger.Entry // whose outcomes are, since the writer stopped
	resumeAt       uint64         // the first sequence number that no entry with a result may have used
}

// NewWriter returns a writer with a made-up id. The id holds the log's length,
// which lets the cluster tell a new writer from one that it has forgotten, so
// this waits for the cluster unless another writer was made in the last second.
func (c *Client) NewWriter(ctx context.Context) (*Writer, error) {
	if err := c.mayWrite(); err != nil {
		return nil, err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	select {
	case c.dating <- struct{}{}:
		defer func() { <-c.dating }()
	case <-ctx.Done():
		return nil, ended(ctx, nil)
	}
	signal(c.appender.wanted)
	if time.Since(c.datedAt) > dateLife {
		if err := c.pickByEnd(ctx, anyNode, true).err; err != nil {
			return nil, err
		}
		c.datedAt = time.Now()
	}
	head := c.verifier.latest()
	return c.ResumeWriter(fmt.Sprintf("%s@%d", rand.Text()[:idLetters], head.End()), 1)
}

// ResumeWriter returns the writer with the given id, whose next entry takes the
// sequence number next: 1, if the id is new. An id belongs to the hospital and the name
// in the client's certificate, and must have one user at a time.
//
// After a restart or an unknown outcome, resume at the first entry that has no
// receipt and send the same bytes again. Those that are in the log already get
// their first positions.
func (c *Client) ResumeWriter(id string, next uint64) (*Writer, error) {
	if err := c.mayWrite(); err != nil {
		return nil, err
	}
	sample := ledger.Entry{Origin: c.credentials.Hospital, System: c.credentials.Name, Writer: id, Sequence: next, Payload: []byte{0}}
	if err := sample.Check(); err != nil {
		return nil, refusal{ErrInvalid, err.Error()}
	}
	if next > math.MaxInt64 {
		return nil, fmt.Errorf("%w: the sequence number must be below 2^63", ErrInvalid)
	}
	signal(c.appender.wanted)
	return &Writer{client: c, id: id, inFlight: semaphore.NewWeighted(MaxInFlight), next: next, resumeAt: next, joined: next == 1}, nil
}

func (c *Client) mayWrite() error {
	if !c.credentials.Writer {
		return fmt.Errorf("%w: %s is not enrolled as a writer", ErrDenied, c.credentials.Name)
	}
	return nil
}

// ID returns the writer's id.
func (w *Writer) ID() string { return w.id }

// Append sends one entry and waits for its verified receipt. The key may be
// empty. If ctx ends after the entry was accepted, the error is
// [ErrOutcomeUnknown]: the entry keeps its place, and the client goes on sending it.
func (w *Writer) Append(ctx context.Context, key string, payload []byte) (*ledger.Receipt, error) {
	return w.append(ctx, w.entry(key, nil, payload))
}

func (w *Writer) entry(key string, condition *ledger.Mark, payload []byte) ledger.Entry {
	id := &w.client.credentials.Identity
	return ledger.Entry{Origin: id.Hospital, System: id.Name, Writer: w.id, Sequence: 1, Key: key, Condition: condition, Payload: payload}
}

func (w *Writer) append(ctx context.Context, entry ledger.Entry) (*ledger.Receipt, error) {
	results := make(chan answer[*ledger.Receipt], 1)
	err := w.send(ctx, entry, func(receipt *ledger.Receipt, err error) {
		results <- answer[*ledger.Receipt]{value: receipt, err: err}
	})
	if err != nil {
		return nil, err
	}
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx))
	}
}

// Send accepts one entry and returns without waiting for its result. It blocks,
// as long as ctx allows, only at [MaxInFlight] or [MaxInFlightBytes]. The key may
// be empty. The payload is copied.
//
// If Send returns an error, the entry took no sequence number and was not sent.
// Otherwise done is called once, in the writer's order, with a verified receipt
// or an error. All of a client's results are handed over by one goroutine: a
// done that blocks holds up every writer, and it must not call Send, Append,
// Flush or Close.
func (w *Writer) Send(ctx context.Context, key string, payload []byte, done func(*ledger.Receipt, error)) error {
	return w.send(ctx, w.entry(key, nil, payload), done)
}

func (w *Writer) send(ctx context.Context, entry ledger.Entry, done func(*ledger.Receipt, error)) error {
	if err := entry.Check(); err != nil {
		return refusal{ErrInvalid, err.Error()}
	}
	p := &pending{writer: w, done: done, entry: entry}
	if w.inFlight.Acquire(ctx, 1) != nil {
		return ended(ctx, nil)
	}
	if w.client.appender.room.Acquire(ctx, p.cost()) != nil {
		w.inFlight.Release(1)
		return ended(ctx, nil)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p.encode(w.next)
	if err := w.client.appender.enqueue(p); err != nil {
		p.release()
		return err
	}
	w.next++
	return nil
}

// Flush waits until every entry accepted so far has had its result. It returns
// the error that stopped the writer, if one has.
func (w *Writer) Flush(ctx context.Context) error {
	if w.inFlight.Acquire(ctx, MaxInFlight) != nil {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx))
	}
	w.inFlight.Release(MaxInFlight)
	a := w.client.appender
	a.mu.Lock()
	defer a.mu.Unlock()
	return w.stopped
}

// Resume starts a writer again that a timeout or a failed condition has stopped. First it sends again the
// entries that ended in [ErrOutcomeUnknown], and waits until done, which may be nil, has had the result of each.
// Entries that ended in other errors added nothing and are not sent; later entries take their sequence numbers.
//
// If Resume fails with a retryable error, call it again. For a writer that has not stopped, it is Flush.
func (w *Writer) Resume(ctx context.Context, done func(*ledger.Receipt, error)) error {
	if err := w.Flush(ctx); !errors.As(err, new(stopError)) || !isAny(err, ErrUnavailable, ErrConditionFailed) {
		return err
	}
	if done == nil {
		done = func(*ledger.Receipt, error) {}
	}
	if err := w.restart(ctx, done); err != nil {
		return err
	}
	return w.Flush(ctx)
}

// restart queues the entries of unknown outcome before any other can be accepted.
func (w *Writer) restart(ctx context.Context, done func(*ledger.Receipt, error)) error {
	a := w.client.appender
	a.mu.Lock()
	unknown, restarts := w.unknown, w.restarts
	a.mu.Unlock()
	again, bytes := make([]*pending, len(unknown)), int64(0)
	for i, entry := range unknown {
		again[i] = &pending{writer: w, done: done, entry: entry, sends: 1}
		again[i].encode(entry.Sequence)
		bytes += again[i].cost()
	}
	if w.inFlight.Acquire(ctx, int64(len(again))) != nil {
		return ended(ctx, nil)
	}
	if a.room.Acquire(ctx, bytes) != nil {
		w.inFlight.Release(int64(len(again)))
		return ended(ctx, nil)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed != nil || w.stopped == nil || w.restarts != restarts { // another call has been first
		w.inFlight.Release(int64(len(again)))
		a.room.Release(bytes)
		return a.closed
	}
	w.stopped, w.unknown, w.gate, w.next = nil, nil, nil, w.resumeAt
	w.restarts++
	for _, p := range again {
		a.add(p)
	}
	return nil
}

// LastSequence returns the last sequence number that the writer with the given id has used, or 0 if the id is
// new. It counts every append that was acknowledged before the call. The number is one node's word: if it were
// false, the next append would add nothing. It would end in [ErrConflict] or [ErrGap] or, if an
// earlier entry had that number and the very same bytes, in that entry's receipt. So give each payload an id of its own.
func (c *Client) LastSequence(ctx context.Context, id string) (uint64, error) {
	if err := c.mayWrite(); err != nil {
		return 0, err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	a := pick(ctx, c.nodes, anyNode, func(ctx context.Context, n *node) (uint64, error) {
		response, err := n.link().LastSequence(ctx, &api.LastSequenceRequest{Writer: id})
		if err != nil {
			return 0, callError(err)
		}
		return response.GetSequence(), nil
	})
	return a.value, a.err
}
