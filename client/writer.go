package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strings"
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

	mu sync.Mutex // held from numbering an entry to queueing it
	at Bookmark   // after the last entry that was accepted

	// Guarded by the appender's lock.
	first, last    *pending // those without a result, linked in order
	joined         bool     // the entry before first is known to be in the log
	stopped        error
	gate           *pending // the conditional entry that later ones wait behind
	pastConditions bool
	restarts       int
	unknown        []unsettled // whose outcomes are, since the writer stopped
	resumeAt       Bookmark    // after the last entry with a result that may have used its sequence number

	unheard unheard
}

// An unsettled is an entry to send again, and the link that it was sent with.
type unsettled struct {
	entry ledger.Entry
	link  ledger.WriterLink
}

// A Bookmark says how far a writer has got. The zero Bookmark is that of a new writer.
type Bookmark struct {
	Sequence uint64            `json:"sequence"`       // the last number that is used
	Link     ledger.WriterLink `json:"link,omitempty"` // of the entries up to that one, or 0 if it is not known
}

// After returns the bookmark that follows b once the writer's next entry has had its receipt or its refusal.
func (b Bookmark) After(entry *ledger.Entry) Bookmark {
	return b.past(ledger.LeafHash(ledger.Marshal(entry)))
}

func (b Bookmark) past(leaf ledger.Hash) Bookmark {
	if b.Sequence > 0 && b.Link == 0 {
		return Bookmark{Sequence: b.Sequence + 1}
	}
	return Bookmark{b.Sequence + 1, b.Link.Add(leaf)}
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
	c.sender.appender.wanted.Raise()
	if time.Since(c.datedAt) > refreshEvery {
		if err := c.ends.pickByEnd(ctx, anyNode, true).err; err != nil {
			return nil, err
		}
		c.datedAt = time.Now()
	}
	head := c.verifier.latest()
	return c.ResumeWriter(fmt.Sprintf("%s@%d", rand.Text()[:idLetters], head.End()), 1)
}

// ResumeWriter is [Client.ResumeWriterAt] for a caller that knows only the next sequence number: 1, if the id is new.
//
// With any other number the writer has no link. The caller then vouches for the entries before next, by having had their
// receipts. The writer's own entries still never land without each other, but may wait for each other's answers.
func (c *Client) ResumeWriter(id string, next uint64) (*Writer, error) {
	return c.ResumeWriterAt(id, Bookmark{Sequence: next - 1})
}

// ResumeWriterAt returns the writer with the given id, whose next entry follows the bookmark. An id belongs to the hospital
// and the name in the client's certificate, and should have one user at a time. If the log has other entries before it
// than the bookmark stands for, an entry ends in [ErrUnlinked].
//
// After a restart or an unknown outcome, resume at the bookmark after the last receipt, and send the same bytes
// again. Those that are in the log already get their first positions. Or ask [Client.LastSequence], and go on from there.
func (c *Client) ResumeWriterAt(id string, at Bookmark) (*Writer, error) {
	next := at.Sequence + 1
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
	c.sender.appender.wanted.Raise()
	return &Writer{client: c, id: id, inFlight: semaphore.NewWeighted(MaxInFlight), at: at, resumeAt: at, joined: next == 1}, nil
}

func (c *core) mayWrite() error {
	if !c.credentials.Writer {
		return fmt.Errorf("%w: %s is not enrolled as a writer", ErrDenied, c.credentials.Name)
	}
	return nil
}

// ID returns the writer's id.
func (w *Writer) ID() string { return w.id }

// Append sends one entry and waits for its verified receipt. The key may be
// empty. If ctx ends after the entry was accepted, the error is
// [ErrOutcomeUnknown]: the entry keeps its place, and the client goes on sending it. [Writer.Resume] gives its result.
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
		w.unheard.add(results, int64(len(entry.Payload)+pendingBytes))
		return nil, w.client.sender.notingDisks(fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx)))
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
	return w.sendTogether(ctx, &pending{writer: w, done: done, entry: entry})
}

// sendTogether accepts all the entries or none.
func (w *Writer) sendTogether(ctx context.Context, all ...*pending) error {
	count, bytes := int64(len(all)), int64(0)
	for _, p := range all {
		if err := p.entry.Check(); err != nil {
			return refusal{ErrInvalid, err.Error()}
		} else if !w.client.credentials.Reader && strings.HasPrefix(p.entry.Key, api.RecordKeyPrefix) { // a node would end the stream of all the client's writers
			return refusal{ErrDenied, api.ErrRecordKey.Error()}
		}
		bytes += p.cost()
	}
	if w.inFlight.Acquire(ctx, count) != nil {
		return w.client.sender.notingDisks(ended(ctx, nil))
	}
	if w.client.sender.appender.quota.Acquire(ctx, bytes) != nil {
		w.inFlight.Release(count)
		return w.client.sender.notingDisks(ended(ctx, nil))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	at := w.at
	for _, p := range all {
		p.encode(at)
		at = p.bookmark()
	}
	if err := w.client.sender.appender.enqueue(all...); err != nil {
		for _, p := range all {
			p.release()
		}
		return err
	}
	w.at = at
	return nil
}

// Flush waits until every entry accepted so far has had its result. It returns
// the error that stopped the writer, if one has.
func (w *Writer) Flush(ctx context.Context) error {
	if w.inFlight.Acquire(ctx, MaxInFlight) != nil {
		return w.client.sender.notingDisks(fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx)))
	}
	w.inFlight.Release(MaxInFlight)
	a := w.client.sender.appender
	a.mu.Lock()
	defer a.mu.Unlock()
	return w.stopped
}

// Resume settles the entries that ended in [ErrOutcomeUnknown], and starts a writer again that a timeout or a failed condition has stopped.
// It waits until done, which may be nil, has had the result of each: of those that the client gave up on, which it sends again,
// and of those whose caller's context ended first. Entries that ended in other errors added nothing and are not sent; later entries take their sequence numbers.
//
// If Resume fails with a retryable error, call it again. If an entry that it settles took no position, it fails with
// an error that is not retryable, such as [ErrConditionFailed]. To go on with the writer after that, call it again too.
// While an entry may still be in the log, the error is also [ErrOutcomeUnknown], retryable or not.
func (w *Writer) Resume(ctx context.Context, done func(*ledger.Receipt, error)) error {
	if done == nil {
		done = func(*ledger.Receipt, error) {}
	}
	err := w.resume(ctx, done)
	if err == nil || errors.Is(err, ErrOutcomeUnknown) || !w.hasUnknown() {
		return err
	}
	if !Retryable(err) && !errors.Is(err, context.Canceled) {
		err = fmt.Errorf("%w: %w", errNotSettled, err)
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}

func (w *Writer) hasUnknown() bool {
	w.client.sender.appender.mu.Lock()
	defer w.client.sender.appender.mu.Unlock()
	return len(w.unknown) > 0
}

func (w *Writer) resume(ctx context.Context, done func(*ledger.Receipt, error)) error {
	err := w.Flush(ctx)
	if err != nil && !errors.As(err, new(stopError)) {
		return err
	}
	if failure := w.unheard.tell(done); failure != nil {
		return failure
	}
	switch {
	case errors.Is(err, ErrGap): // sending the later entries again would not bring the missing ones
		return fmt.Errorf("a writer that has met a gap cannot go on, so make it again with ResumeWriterAt: %s", err.Error())
	case !isAny(err, ErrUnavailable, ErrConditionFailed):
		return err
	}
	err = w.restart(ctx, func(receipt *ledger.Receipt, err error) {
		w.unheard.note(err) // for the next call, should this one's context end first
		done(receipt, err)
	})
	if err != nil {
		return err
	}
	err = w.Flush(ctx)
	if err != nil && !errors.As(err, new(stopError)) {
		return err
	}
	return cmp.Or(w.unheard.tell(done), err)
}

// restart queues the entries of unknown outcome before any other can be accepted.
func (w *Writer) restart(ctx context.Context, done func(*ledger.Receipt, error)) error {
	a := w.client.sender.appender
	a.mu.Lock()
	unknown := w.unknown
	restarts := w.restarts
	a.mu.Unlock()
	again := make([]*pending, len(unknown))
	bytes := int64(0)
	for i, u := range unknown {
		again[i] = &pending{writer: w, done: done, entry: u.entry, sends: 1}
		again[i].encode(Bookmark{u.entry.Sequence - 1, u.link})
		bytes += again[i].cost()
	}
	if w.inFlight.Acquire(ctx, int64(len(again))) != nil {
		return w.client.sender.notingDisks(ended(ctx, nil))
	}
	if a.quota.Acquire(ctx, bytes) != nil {
		w.inFlight.Release(int64(len(again)))
		return w.client.sender.notingDisks(ended(ctx, nil))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed != nil || w.stopped == nil || w.restarts != restarts { // another call has been first
		w.inFlight.Release(int64(len(again)))
		a.quota.Release(bytes)
		return a.closed
	}
	w.stopped = nil
	w.unknown = nil
	w.gate = nil
	w.at = w.resumeAt
	w.restarts++
	for _, p := range again {
		a.add(p)
	}
	return nil
}

// LastSequence returns the last sequence number that the writer with the given id has used, with its link, for [Client.ResumeWriterAt].
// It counts every append that was acknowledged before the call. The answer has no proof, so it
// is the word of the client's own hospital's node, of the one in [Options.Node], or of two hospitals' nodes.
func (c *Client) LastSequence(ctx context.Context, id string) (Bookmark, error) {
	if err := c.mayWrite(); err != nil {
		return Bookmark{}, err
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	return pickBelieved(ctx, c.core, func(ctx context.Context, n *node) (Bookmark, error) {
		response, err := n.link().LastSequence(ctx, &api.LastSequenceRequest{Writer: id})
		if err != nil {
			return Bookmark{}, callError(err)
		}
		link, err := ledger.ParseWriterLink(response.GetLink())
		return Bookmark{response.GetSequence(), link}, err
	})
}
