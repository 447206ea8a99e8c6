package hl7

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/ledger"
)

// A consumption is a delivery whose place is kept by a consumer. It keeps nothing on disk:
// a message that the listener does not take waits in the log.
type consumption struct {
	delivery
	idle       chan *listenerConn // the shards take turns at the connections
	cursorLock io.Closer          // of a cursor that it has taken over
	unanswered sync.Map           // the positions of the messages whose last try met silence
	sinks      atomic.Int32       // that are open
	skipped    []string           // ids
	keys       []string           // if any, the only ones that the filter chooses
	former     *formerCursor      // nil unless CursorFile can be read
}

// Consume delivers messages as one instance of a consumer, until ctx ends or the log cannot be read on.
// The config's filter chooses hospitals and keys. If the consumer is new and CursorFile is set, it goes on from that cursor.
func (out Outbound) Consume(ctx context.Context, config consumer.Config) error {
	c := &consumption{delivery: delivery{Outbound: out, byOrigin: len(config.Filter.Origins) > 0}, idle: make(chan *listenerConn, max(out.Connections, 1))}
	c.skipped, c.keys = config.Filter.Skip, config.Filter.Keys
	for range cap(c.idle) {
		c.idle <- &listenerConn{dial: out.Dial, reconnect: out.Reconnect}
	}
	defer func() {
		for range len(c.idle) {
			(<-c.idle).hangUp()
		}
	}()
	if !out.ByPatient || !out.Shared {
		config.Shards = 1
	}
	config.Logger = out.Logger
	config.PresumeScoped = !out.NeverScoped
	config.Variant = "with FHIR documents"
	if out.WithoutFHIR {
		config.Variant = "with --without-fhir"
	}
	config.Filter.Label = fmt.Sprintf("hl7 %q %q", sorted(out.Types), sorted(out.Addressees))
	config.Filter.Match = func(e *client.Entry) bool {
		if half, isHalf := e.LinkHalf(); isHalf { // both halves, so that each key waits for the other
			return c.choosesLink(e, half)
		}
		m, _ := c.wanted(e)
		return m != nil
	}
	if out.CursorFile != "" {
		config.TakeOver = c.takeOver
		c.former = out.readFormerCursor()
	}
	var last atomic.Pointer[Lag]
	last.Store(new(Lag))
	out.Metrics.watch(func() Lag { return *last.Load() })
	config.OnLag = func(lag consumer.Lag) {
		if !lag.OutOfTouch {
			out.Metrics.reachedLog()
		}
		last.Store(&Lag{Next: lag.Next, Entries: lag.Entries, Waiting: lag.Waiting, Delivered: c.delivered.Load(), NotHL7: c.notHL7.Load(), Training: c.training.Load()})
		out.OnLag(*last.Load())
	}
	err := consumer.Run(ctx, out.Client, config, c.open)
	if c.cursorLock != nil {
		err = errors.Join(err, c.cursorLock.Close())
	}
	return err
}

// A shardSink is one shard's use of the connections.
type shardSink struct {
	consumer.Sink
	*consumption
}

func (c *consumption) open(ctx context.Context, lease consumer.Lease) (consumer.Sink, error) {
	c.sinks.Add(1)
	sink, err := consumer.Each(c.send)(ctx, lease)
	return shardSink{sink, c}, err
}

// Close hangs up after the last shard. A listener that serves one connection at a time would never hear the next holder.
func (s shardSink) Close() {
	if s.sinks.Add(-1) > 0 {
		return
	}
	for range cap(s.idle) {
		select {
		case listener := <-s.idle:
			listener.hangUp()
			s.idle <- listener
		default: // a new shard has taken it
		}
	}
}

func (c *consumption) send(ctx context.Context, lease consumer.Lease, e *client.Entry) error {
	link, isHalf := lease.Link(e)
	if !isHalf {
		return c.sendInTurn(ctx, e.Position, c.textOf(lease, e), lease.Check)
	}
	text, wanted := c.linkText(e, link, func(key string) bool { return len(c.keys) == 0 || slices.Contains(c.keys, key) })
	if !wanted {
		return nil
	}
	return c.sendInTurn(ctx, e.Position, text, lease.Check)
}

// textOf gives a mark that covers no skipped entry, since an id does not say whose that is.
func (c *consumption) textOf(lease consumer.Lease, e *client.Entry) string {
	shownFrom := max(c.former.shownFrom(lease, e), afterLast(c.skipped, e.Position))
	shard := delivery{Outbound: c.Outbound, byOrigin: c.byOrigin, cursor: cursor{Era: lease.Era, From: shownFrom}}
	text, _ := shard.choose(e) // the filter has chosen it already
	return text
}

// sendInTurn waits for a connection. The retry of a message that got no answer keeps no other shard waiting for one.
func (c *consumption) sendInTurn(ctx context.Context, position ledger.Position, text string, mayStillSend func(context.Context) error) error {
	var listener *listenerConn
	select {
	case listener = <-c.idle:
		if _, wasUnanswered := c.unanswered.LoadAndDelete(position); wasUnanswered {
			// The others go on with a new connection. This one keeps the old, which a listener that takes one at a time is serving.
			c.idle <- &listenerConn{dial: c.Dial, reconnect: c.Reconnect}
			defer listener.hangUp()
		} else {
			defer func() { c.idle <- listener }()
		}
	case <-ctx.Done():
	}
	if err := mayStillSend(ctx); err != nil { // the wait may have been long
		return err
	}
	err := listener.send(ctx, text)
	if errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, errNoConnection) {
		c.unanswered.Store(position, true)
	}
	switch {
	case err == nil:
		c.delivered.Add(1)
	case c.ByPatient && ctx.Err() == nil && !errors.Is(err, errNoConnection):
		return fmt.Errorf("%w by the listener: %w", consumer.ErrRefused, err)
	}
	return err
}

// takeOver returns what the cursor's bridge has delivered. It keeps the cursor locked, so that that bridge cannot start again meanwhile.
func (c *consumption) takeOver(ctx context.Context) (first, next ledger.Position, err error) {
	if _, err := os.Stat(c.CursorFile); err != nil {
		return 0, 0, fmt.Errorf("there is no cursor to take over: correct --cursor, or leave it out to begin at --from: %w", err)
	}
	if c.cursorLock == nil {
		if c.cursorLock, err = lockCursor(c.CursorFile); err != nil {
			return 0, 0, err
		}
	}
	if err := c.load(ctx); err != nil {
		return 0, 0, err
	}
	if u := &c.undelivered; !c.noneUndelivered() {
		return 0, 0, fmt.Errorf("the cursor has passed %d messages that are still in %s or %s: run the bridge without --consumer until they are delivered, "+
			"or settle them and move them away", u.waiting.Load()+u.givenUp.Load(), u.waitingDir, u.givenUpDir)
	}
	c.Logger.Info("the consumer takes over from the cursor, which will not move again", "position", uint64(c.cursor.Next))
	return max(c.cursor.From, c.undelivered.unshown.allShownFrom(c.cursor.Next)), c.cursor.Next, nil
}

// A formerCursor says whose messages were left out before a takeover. The consumer's record has only one start, for all patients.
type formerCursor struct {
	cursor
	unshown      unshown
	allShownFrom ledger.Position
}

// readFormerCursor returns nil on any failure, which only fails more marks.
func (out Outbound) readFormerCursor() *formerCursor {
	f := new(formerCursor)
	data, err := textfile.Read(out.CursorFile)
	if err != nil || json.Unmarshal(data, &f.cursor) != nil || f.Key == "" || f.Log != out.Client.Genesis().ID().String() || f.unshown.open(out.CursorFile) != nil {
		return nil
	}
	f.goOnWith(out.filterHash(), out.Client.Scoped())
	f.allShownFrom = f.unshown.allShownFrom(f.Next)
	return f
}

// shownFrom returns the start of the marks of an entry's patient. That is the consumer's, unless only the cursor's unshown messages have put that where it is.
func (f *formerCursor) shownFrom(lease consumer.Lease, e *client.Entry) ledger.Position {
	if f == nil || lease.Era != f.Era || lease.From != f.allShownFrom || lease.From <= f.From {
		return lease.From
	}
	return max(f.From, f.unshown.shownFrom(fileName(e)))
}
