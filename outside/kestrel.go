package main

// This is the only file that uses Kestrel's Go packages. Port it when the client changes.
// It translates and decides nothing: keep every answer and every error as Kestrel gave it.

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"log/slog"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A profile is one client's key and trust root.
type profile struct{ loaded *client.Profile }

func loadProfile(path string) profile { return profile{get(client.LoadProfile(path))} }

// dialOptions are all that the harness sets. The rest are Kestrel's defaults.
type dialOptions struct {
	addresses []string
	node      string        // the only one to use, or empty
	timeout   time.Duration // 0 is for ever
	logger    *slog.Logger
}

type conn struct {
	client   *client.Client
	hospital int // whose key it has, if a driver dialled
}

func dial(ctx context.Context, p profile, o dialOptions) (*conn, error) {
	own := *p.loaded
	own.Addresses, own.CacheFile = o.addresses, ""
	c, err := client.Dial(ctx, &own, client.Options{Node: o.node, Timeout: o.timeout, Logger: o.logger})
	if err != nil {
		return nil, err
	}
	return &conn{client: c}, nil
}

func (c *conn) close() error { return c.client.Close() }

// A kind is what an error tells its caller.
type kind string

const (
	receipt     kind = "receipt" // no error
	retryable   kind = "retryable"
	conflict    kind = "conflict"
	untraceable kind = "untraceable"
	discarded   kind = "discarded"
	outOfScope  kind = "out of scope"
	forked      kind = "forked"
	closed      kind = "closed" // by the harness
	permanent   kind = "permanent"
)

func kindOf(err error) kind {
	_, gone := firstKept(err)
	switch {
	case err == nil:
		return receipt
	case errors.Is(err, client.ErrForked), errors.Is(err, client.ErrNewEra):
		return forked
	case errors.Is(err, client.ErrUntraceable):
		return untraceable
	case client.Retryable(err):
		return retryable
	case errors.Is(err, client.ErrConflict):
		return conflict
	case errors.Is(err, client.ErrClosed):
		return closed
	case errors.Is(err, client.ErrOutOfScope):
		return outOfScope
	case gone:
		return discarded
	}
	return permanent
}

// specimens are for the self-test.
var specimens = map[kind]error{forked: client.ErrForked, conflict: client.ErrConflict, discarded: &client.GoneError{First: 1}}

// firstKept returns where the log is said to start, if the error is that entries were discarded.
func firstKept(err error) (position int64, ok bool) {
	if gone, ok := errors.AsType[*client.GoneError](err); ok {
		return int64(gone.First), true
	}
	return 0, false
}

func entryOf(position ledger.Position, e *ledger.Entry) entry {
	own := entry{Position: int64(position), Origin: e.Origin, System: e.System, Writer: e.Writer, Sequence: e.Sequence, Key: e.Key, Payload: e.Payload}
	if e.Condition != nil {
		own.Mark = new(int64(e.Condition.Position))
	}
	return own
}

// newWriterID makes up an id that the log has not seen.
func (c *conn) newWriterID(ctx context.Context) (string, error) {
	w, err := c.client.NewWriter(ctx)
	if err != nil {
		return "", err
	}
	return w.ID(), nil
}

func (c *conn) lastSequence(ctx context.Context, id string) (uint64, error) {
	last, err := c.client.LastSequence(ctx, id)
	return last.Sequence, err
}

type writer struct {
	*conn
	writer *client.Writer
}

// resume returns the writer whose next entry has that sequence number, as a system would that knows only its id and that number.
func (c *conn) resume(id string, next uint64) *writer {
	return &writer{c, get(c.client.ResumeWriter(id, next))}
}

// An outcome is a receipt or a refusal.
type outcome struct {
	entry                 // as the proof has it. A refused one has the winner's position, or -1
	refused bool          // because of its condition
	file    func() []byte // what `kestrel verify` takes
}

func (c *conn) outcomeOf(r *ledger.Receipt) *outcome {
	return &outcome{entry: entryOf(r.Position, &r.Entry), file: func() []byte { return get(json.Marshal(c.client.WithLineage(r))) }}
}

// send does not wait for the answer. It calls done later, unless it returns an error.
func (w *writer) send(ctx context.Context, key string, payload []byte, done func(*outcome, error)) error {
	return w.writer.Send(ctx, key, payload, func(r *ledger.Receipt, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(w.outcomeOf(r), nil)
		}
	})
}

func (w *writer) appendIf(ctx context.Context, key string, mark int64, payload []byte) (*outcome, error) {
	r, err := w.writer.AppendIf(ctx, key, ledger.Mark{Position: ledger.Position(mark)}, payload)
	if failed, ok := errors.AsType[*client.ConditionError](err); ok {
		o := &outcome{entry: entryOf(0, &failed.Refusal.Listing.Entry), refused: true}
		o.Position, o.file = -1, func() []byte { return get(json.Marshal(w.client.RefusalWithLineage(failed.Refusal))) }
		if winner, ok := failed.Winner(); ok {
			o.Position = int64(winner)
		}
		return o, nil
	} else if err != nil {
		return nil, err
	}
	return w.outcomeOf(r), nil
}

type query struct {
	from          int64
	last, limit   uint64
	fresh, follow bool
	key           string
	progress      func(before int64) // may be nil
}

func (c *conn) read(ctx context.Context, q query) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		progress := func(l client.Landmark) {
			if q.progress != nil {
				q.progress(int64(l.Next))
			}
		}
		for e, err := range c.client.ReadWithProgress(ctx, client.Query{From: ledger.Position(q.from), Last: q.last, Limit: q.limit, Fresh: q.fresh, Follow: q.follow, Key: q.key}, progress) {
			own := entryOf(e.Position, &e.Entry)
			if own.Time = e.Time; !yield(&own, err) {
				return
			}
		}
	}
}

// end is the log's length, afresh.
func (c *conn) end(ctx context.Context) (int64, error) {
	end, err := c.client.End(ctx, true)
	return int64(end), err
}

// lookup is a fresh one.
func (c *conn) lookup(ctx context.Context, key string, from int64, user, purpose string) (entries []entry, completeFrom, asOf int64, sources []string, err error) {
	h, err := c.client.Lookup(ctx, key, client.LookupOptions{Fresh: true, From: ledger.Position(from), User: user, Purpose: purpose})
	if err != nil {
		return nil, 0, 0, nil, err
	}
	for i := range h.Entries {
		entries = append(entries, entryOf(h.Entries[i].Position, &h.Entries[i].Entry))
	}
	return entries, int64(h.CompleteFrom), int64(h.AsOf.Position), h.Sources, nil
}

// status goes by the names of `kestrel status --json`.
func (c *conn) status(ctx context.Context) (s status, err error) {
	theirs, err := c.client.Status(ctx)
	if err == nil {
		must(json.Unmarshal(get(json.Marshal(theirs)), &s))
	}
	return s, err
}
