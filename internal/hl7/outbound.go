package hl7

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// DefaultRetryEvery gives a listener half a minute to get over one patient's locked record.
	DefaultRetryEvery = 10 * time.Second

	minBackoff, maxBackoff = 50 * time.Millisecond, 5 * time.Second
	// passEvery is how often the cursor is saved while it moves only over entries that are not wanted.
	passEvery = time.Second
	lagEvery  = 2 * time.Second

	// maxTries is how often a message may fail before it waits, and then how many strikes it may have before it is given up.
	maxTries = 3
	// maxWaiting is how many messages may wait for a retry before delivery slows to one new message for each round of retries.
	maxWaiting = 1024

	// MaxDeliveryConnections bounds the messages in memory, with groupPerConnection.
	MaxDeliveryConnections = 32
	// groupPerConnection is how many messages each of several connections carries, on average, before the cursor moves.
	groupPerConnection = 8
)

// Outbound delivers the log's HL7 messages to one listener. It reads and verifies
// every entry that its key is given, and applies the filters itself, so no node can leave a message out.
type Outbound struct {
	Client                    *client.Client
	Dial                      func(context.Context) (net.Conn, error) // connects to the listener
	CursorFile                string                                  // undelivered messages are kept in two folders beside it
	From                      ledger.Position                         // where to start if there is no cursor file yet
	Origin, Key               string                                  // if set, only one hospital's messages, or one patient's
	Except                    string                                  // if set, none of this hospital's messages
	CheckOrigin               func(context.Context) error             // if set, refuses an Origin that the log does not know, before any cursor is made
	Types                     []string                                // if set, only these, each as [ValidType] requires
	Addressees                []string                                // if set, only messages to these facilities (MSH-6)
	AllowTraining             bool                                    // deliver training and test messages too
	NeverScoped               bool                                    // a consumer of release 0a5b7b2 has only had keys for the whole log
	WithoutFHIR               bool                                    // deliver no notices of FHIR resources
	Authority, IdentifierType string                                  // of the patient in such a notice, as for [Inbound]
	Annotate                  bool                                    // end each message with a ZKR segment
	Reconnect                 bool                                    // use a new connection for each message
	ByPatient                 bool                                    // keep only each patient's order, so that other patients' messages pass a refused one
	Shared                    bool                                    // with ByPatient, a consumer's bridges share the patients; otherwise one delivers, and the others stand by
	Connections               int                                     // with ByPatient, how many patients' messages may be on their way at once; 0 is one
	RetryEvery                time.Duration                           // the pause between rounds of retries of the waiting messages
	OnLag                     func(Lag)                               // is called every two seconds, while the log can be reached
	Metrics                   *Metrics
	Logger                    *slog.Logger
}

// Lag says how far the listener is behind the log.
type Lag struct {
	Next      uint64 `json:"next_position"` // the first entry that is not acknowledged, passed over, or kept as undelivered
	Entries   uint64 `json:"lag_entries"`   // from there to the end of the log
	Waiting   uint64 `json:"waiting"`       // undelivered messages that will be tried, in their turn
	GivenUp   uint64 `json:"given_up"`      // undelivered messages that need a person
	Delivered uint64 `json:"delivered"`     // since the bridge started
	NotHL7    uint64 `json:"not_hl7"`       // entries since then that were passed over because they are not HL7 messages
	Training  uint64 `json:"training"`      // and those passed over because they are training or test messages
}

type delivery struct {
	Outbound
	byOrigin   bool // a consumer's filter chooses hospitals
	cursor     cursor
	cursorFile syncedFile
	trail      *trail
	retried    chan struct{} // is offered a value after each round of retries
	rescanned  await.Signal  // is raised when the counts of undelivered messages may have fallen

	queue  chan outgoing                   // wanted messages, from the reader to the sender
	readTo atomic.Pointer[client.Landmark] // every wanted message before this position has been queued
	read   await.Signal                    // is raised when readTo has moved

	cursorMu sync.Mutex // held to move or save the cursor, and guards the next two
	savedAt  time.Time  // when the cursor's file was last written
	unsaved  bool       // entries have been passed over since then

	next, end, delivered, notHL7, training atomic.Uint64

	mu          await.Mutex    // held for one group of new messages, or for one round of retries
	listeners   []listenerConn // retries use the first
	groupMu     sync.Mutex     // guards the next two among the connections of one group
	undelivered undelivered
	failures    map[string]failure // of waiting messages, by name
	hungUp      bool               // on the last retry of this round
	madeWay     bool               // a new message waits behind a retry of this round that got no answer
	newWaits    atomic.Bool        // a new message is waiting for mu
}

// An outgoing is a message as it is sent.
type outgoing struct {
	position ledger.Position
	name     string // of its file, should it have to wait
	text     string

	before, after client.Landmark // of the reader
}

// A failure is what is known against a waiting message. A strike is a failed retry although the listener had
// accepted another message since the last try. So a listener that fails everything gets nothing given up.
type failure struct {
	strikes   int
	delivered uint64 // at the last try
	silent    bool   // the last try got no answer
	hurried   int    // how many tries in a row had to make way for any new message
}

// Run delivers messages until ctx ends or the log cannot be read on. It moves the cursor past a message
// only once the listener has accepted it, or it is synced in the folder of those that wait.
func (out Outbound) Run(ctx context.Context) error {
	d := &delivery{Outbound: out, retried: make(chan struct{}), failures: map[string]failure{}}
	if !out.ByPatient {
		out.Connections = 1
	}
	for range max(out.Connections, 1) {
		d.listeners = append(d.listeners, listenerConn{dial: out.Dial, reconnect: out.Reconnect})
	}
	d.queue = make(chan outgoing, len(d.listeners)*groupPerConnection)
	d.read = await.NewSignal()
	d.rescanned = await.NewSignal()
	d.Metrics.watch(d.lag)
	err := d.run(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (d *delivery) run(ctx context.Context) error {
	lock, err := lockCursor(d.CursorFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := d.retry(ctx, "cannot reach the log", client.Retryable, d.open); err != nil {
		return err
	}
	for i := range d.listeners {
		defer d.listeners[i].hangUp()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.retry(ctx, "cannot read the log", client.Retryable, d.follow) })
	group.Go(func() error { return d.sendQueued(ctx) })
	group.Go(func() error { return every(ctx, d.RetryEvery, d.retryWaiting) })
	group.Go(func() error { return every(ctx, lagEvery, d.reportLag) })
	return errors.Join(group.Wait(), d.cursorFile.Close(), d.trail.close())
}

// every does the work now, and again after each pause, until it fails or ctx ends.
func every(ctx context.Context, pause time.Duration, work func(context.Context) error) error {
	for {
		if err := work(ctx); err != nil {
			return err
		}
		if !await.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (d *delivery) retry(ctx context.Context, what string, retryable func(error) bool, try func(context.Context) error) error {
	backoff := pace.NewBackoff(minBackoff, maxBackoff)
	for {
		err := try(ctx)
		if err == nil || ctx.Err() != nil || !retryable(err) {
			return err
		}
		d.Logger.Warn(what, "position", d.next.Load(), "error", err)
		if !await.Sleep(ctx, backoff.Next()) {
			return ctx.Err()
		}
	}
}

func (d *delivery) open(ctx context.Context) (err error) {
	if d.CheckOrigin != nil {
		if err := d.CheckOrigin(ctx); err != nil {
			return err
		}
	}
	if err := d.load(ctx); err != nil {
		return err
	}
	d.next.Store(uint64(d.cursor.Next))
	d.readTo.Store(&client.Landmark{Next: d.cursor.Next})
	d.cursorFile, err = d.cursor.create(d.CursorFile)
	if err == nil {
		d.trail, err = openTrail(d.CursorFile)
	}
	return err
}

// load reads the cursor and its folders, and requires that they fit the log, its era and the filter.
func (d *delivery) load(ctx context.Context) error {
	head, err := d.Client.Head(ctx)
	if err != nil {
		return err
	}
	end, err := d.Client.End(ctx, true)
	if err != nil {
		return err
	}
	first := cursor{Log: d.Client.Genesis().ID().String(), Era: head.Proposals[0].Round.Generation.Era(), Next: d.From, From: d.From, Began: d.From}
	d.cursor, err = loadCursor(d.CursorFile, first, end)
	if err != nil {
		return err
	}
	if err := d.undelivered.open(d.CursorFile); err != nil {
		return err
	}
	if d.cursor.Era != first.Era {
		survived, err := d.Client.Survived(ctx, d.cursor.Era, d.cursor.landmarks(d.CursorFile))
		if err != nil {
			return err
		}
		if err := d.enterEra(first.Era, survived); err != nil {
			return err
		}
	}
	_, err = os.Stat(d.CursorFile)
	if err != nil && d.undelivered.waiting.Load() > 0 {
		return fmt.Errorf("%s holds messages, and no cursor says of which log or era: settle them, and move them away", d.undelivered.waitingDir)
	}
	if err != nil {
		_ = os.Remove(trailPath(d.CursorFile)) // there is seldom one
	}
	if err := cmp.Or(d.cursor.checkFilter(d.filterHash()), d.cursor.chooseFHIR(d.WithoutFHIR)); err != nil {
		return fmt.Errorf("the cursor %s %w", d.CursorFile, err)
	}
	if c := &d.cursor; c.Key == "" && c.From < c.Next && c.Next <= c.Reached && d.givesMarks() && !d.Client.Scoped() {
		d.Logger.Warn(`the cursor does not say whether its key was scoped, so marks cover nothing before its position: `+
			`if it never was, you may stop the bridge and set "from" back in the cursor`, "position", uint64(c.Next), "from", uint64(c.From))
		c.From = c.Next
	}
	d.cursor.goOnWith(d.filterHash(), d.Client.Scoped())
	return nil
}

// follow reads the log, and queues the messages that are wanted.
func (d *delivery) follow(ctx context.Context) error {
	readTo := func(at client.Landmark) {
		d.readTo.Store(&at)
		d.read.Raise()
	}
	for e, err := range d.Client.ReadWithProgress(ctx, client.Query{From: d.readTo.Load().Next, Follow: true}, readTo) {
		if err != nil {
			return err
		}
		after := e.Landmark()
		name, text, err := d.prepare(ctx, &e)
		if err != nil {
			return err
		} else if text != "" {
			select {
			case d.queue <- outgoing{e.Position, name, text, *d.readTo.Load(), after}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		readTo(after)
	}
	return ctx.Err()
}

// prepare returns the text to send for an entry, if it is wanted, and the name of its file.
func (d *delivery) prepare(ctx context.Context, e *client.Entry) (name, text string, _ error) {
	half, isHalf := e.LinkHalf()
	if !isHalf {
		text, wanted := d.choose(e)
		if !wanted {
			return "", "", nil
		}
		return fileName(e), text, nil
	} else if !d.choosesLink(e, half) {
		return "", "", nil
	}
	link, err := d.Client.ReadLink(ctx, *e)
	if err != nil {
		return "", "", err
	}
	text, _ = d.linkText(e, link, func(key string) bool { return d.Key == "" || d.Key == key })
	return linkFileName(e, link), text, nil
}

func (out Outbound) choosesEntry(e *client.Entry) bool {
	return (out.Origin == "" || e.Origin == out.Origin) && (out.Except == "" || e.Origin != out.Except) &&
		(out.Key == "" || e.Key == out.Key) && !consumer.IsRecord(e)
}

// choose returns the text to send for an entry that is no link's, if it is wanted.
func (d *delivery) choose(e *client.Entry) (text string, wanted bool) {
	m, payload := d.wanted(e)
	switch {
	case m == nil:
		return "", false
	case d.Annotate:
		return annotate(forDelivery(m, payload, deliveryID(e)), d.placeOf(m, e)), true
	}
	return forDelivery(m, payload, deliveryID(e)), true
}

// wanted returns an entry's message and its bytes, or nil if it is not to be delivered.
func (d *delivery) wanted(e *client.Entry) (message, []byte) {
	if !d.choosesEntry(e) {
		return nil, nil
	}
	payload := bytes.TrimPrefix(e.Payload, []byte(byteOrderMark))
	m, err := parse(payload)
	if err != nil && !d.WithoutFHIR && d.chooses(noticeHeader) {
		payload = d.notice(e)
		m, err = parse(payload)
	}
	switch {
	case err != nil:
		d.notHL7.Add(1)
	case !d.chooses(m):
	case m.training() && !d.AllowTraining:
		d.training.Add(1)
	default:
		return m, payload
	}
	return nil, nil
}

func (out Outbound) chooses(m message) bool {
	return (len(out.Types) == 0 || slices.ContainsFunc(out.Types, m.isOfType)) &&
		(len(out.Addressees) == 0 || slices.ContainsFunc(out.Addressees, m.isAddressedTo))
}

// isAddressedTo compares a name with the receiving facility: with its name, its universal id, or all of it.
// Senders differ in case and padding, and a pharmacy must not miss an order for that.
func (m message) isAddressedTo(name string) bool {
	name = strings.TrimSpace(name)
	facility := m.header(mshReceivingFacility)
	return slices.ContainsFunc([]string{piece(facility, "^", 0), piece(facility, "^", 1), facility}, func(part string) bool {
		part = strings.TrimSpace(unmask(part))
		return part != "" && (strings.EqualFold(part, name) || strings.EqualFold(part, escape(name)))
	})
}

// givesMarks is false if a filter may hide some of a patient's messages.
func (d *delivery) givesMarks() bool {
	return d.Origin == "" && d.Except == "" && !d.byOrigin && len(d.Types)+len(d.Addressees) == 0
}

// placeOf returns a delivered message's ZKR segment.
func (d *delivery) placeOf(m message, e *client.Entry) string {
	mark := ""
	if d.givesMarks() {
		after := ledger.Mark{Era: d.cursor.Era, Position: e.Position + 1}
		mark = condition{Mark: after, delivered: true, shownFrom: d.cursor.From, scoped: d.Client != nil && d.Client.Scoped()}.String()
	}
	return fmt.Sprintf("ZKR|%d|%s|%s|%s", e.Position, mark, escape(e.Origin), unmask(m.header(mshControlID)))
}

// retryWaiting sends the waiting messages in order, or each patient's, as far as the first that must wait on.
func (d *delivery) retryWaiting(ctx context.Context) error {
	defer d.rescanned.Raise()
	d.mu.Lock()
	defer d.mu.Unlock()
	names, err := d.undelivered.scan()
	if err != nil {
		return err
	}
	failures := map[string]failure{}
	stuck := map[string]bool{}
	d.hungUp, d.madeWay = false, false
	for _, name := range names {
		if !d.ByPatient && (len(stuck) > 0 || d.undelivered.givenUp.Load() > 0) {
			break
		}
		if hasPatientIn(stuck, name) || d.undelivered.behindGivenUp(name) {
			addPatients(stuck, name) // a link that waits for one of its patients holds up the other too
			continue
		}
		taken, err := d.retryOne(ctx, name)
		if errors.Is(err, errNoConnection) {
			d.Logger.Warn("the listener has not taken the waiting messages", "error", err)
			return nil
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a person has moved the file
			return err
		}
		if !taken {
			addPatients(stuck, name)
			failures[name] = d.failures[name]
		}
	}
	d.failures = failures
	_, err = d.undelivered.scan()
	select {
	case d.retried <- struct{}{}:
	default:
	}
	return err
}

func (d *delivery) retryOne(ctx context.Context, name string) (taken bool, _ error) {
	text, err := d.undelivered.read(name)
	if err != nil {
		return false, err
	}
	if d.WithoutFHIR && isNotice(split(text)) {
		return true, d.dropNotice(name)
	}
	f, known := d.failures[name]
	if f.silent && d.madeWay { // its turn comes once that message is taken or given up
		return false, nil
	}
	pause := redialEvery
	if f.strikes == maxTries-1 { // the last try outlasts a slower listener
		pause *= redials
	}
	resend := d.listeners[0].resend
	wasSilent := f.silent && d.ByPatient
	if wasSilent && max(f.hurried, f.strikes) < maxTries-1 {
		resend = d.resendOrMakeWay
		f.hurried++
	} else { // the message may only be slow, so it has all its time now and then, and before it is given up
		f.hurried = 0
	}
	err = resend(ctx, d.withTrueMark(name, text), pause)
	f.silent = errors.Is(err, os.ErrDeadlineExceeded)
	d.madeWay = d.madeWay || wasSilent && f.silent && d.newWaits.Load()
	shaken := d.hungUp
	d.hungUp = errors.Is(err, errNoAnswer) && !errors.Is(err, os.ErrDeadlineExceeded)
	switch {
	case err == nil:
		d.delivered.Add(1)
		return true, d.undelivered.remove(name)
	case ctx.Err() != nil, errors.Is(err, errNoConnection):
		return false, err
	case shaken && d.hungUp: // the message before may have taken the listener down, behind a proxy that still takes connections
		return false, nil
	}
	if known && d.delivered.Load() > f.delivered {
		f.strikes++
	}
	f.delivered = d.delivered.Load()
	d.failures[name] = f
	if f.strikes < maxTries {
		return false, nil
	}
	delete(d.failures, name) // if it is moved back, it starts afresh
	d.Logger.Error("a message is given up, because the listener takes others and not this one: its patient's later ones wait until a person settles it",
		"position", positionOf(name), "error", err, "folder", d.undelivered.givenUpDir)
	return false, d.undelivered.giveUp(name)
}

// dropNotice first has the cursor say where to go back to for a waiting notice.
func (d *delivery) dropNotice(name string) error {
	d.cursorMu.Lock()
	defer d.cursorMu.Unlock()
	if at := leadingPosition(name); d.cursor.NoFHIRFrom == nil || at < *d.cursor.NoFHIRFrom {
		d.cursor.NoFHIRFrom = &at
		if err := d.saveCursor(); err != nil {
			return err
		}
	}
	d.notHL7.Add(1)
	return d.undelivered.remove(name)
}

func (d *delivery) lag() Lag {
	next := d.next.Load()
	return Lag{
		Next: next, Entries: max(d.end.Load(), next) - next,
		Waiting: d.undelivered.waiting.Load(), GivenUp: d.undelivered.givenUp.Load(),
		Delivered: d.delivered.Load(), NotHL7: d.notHL7.Load(), Training: d.training.Load(),
	}
}

func (d *delivery) reportLag(ctx context.Context) error {
	end, err := d.Client.End(ctx, true)
	if err == nil {
		d.end.Store(uint64(end))
		d.Metrics.reachedLog()
		d.OnLag(d.lag())
	} else if ctx.Err() == nil {
		d.Logger.Warn("the lag is unknown", "error", err)
	}
	return nil
}
