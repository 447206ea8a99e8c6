// Package disclosure records to whom a node has given entries, so that the record outlives the node.
//
// A node adds up events in memory (pending.go), and signs them in batches that form a hash chain (batch.go). It saves each
// batch (store.go), and hands it to two keepers. The keepers are the acceptors, which pass all batches to each other and to
// each newcomer (spread.go, push.go, keep.go, takeover.go), and store them in the archive (archive*.go, remote.go, catalog.go, scrub.go).
// Any keeper can then say who was given a key's entries (report.go, search.go, digest*.go),
// and where a chain has a gap (gaps.go). An operator can add what a revoked node never handed over (late.go).
//
// A record is dropped only when it is safe elsewhere, or its entries are gone (drop.go). A key that causes too many is refused (allowance.go).
// A node also records the calls that it denies (calls.go), and may export its records as plain lines (export*.go, line.go, folder.go).
//
// Nothing here enters the log, and no append waits for it. An answer waits until its event is on this node's disk (notes.go),
// or on most keepers' if it is a lookup out of scope, or the node is being revoked (closed.go).
// A run's first answer also waits until one keeper knows of the run (announce.go). docs/reference/formats.md has the format.
package disclosure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// After a burst of sealBurst batches, a node signs one in each sealEvery. That bounds the syncs that it costs the keepers.
	sealEvery = 5 * time.Second
	sealBurst = 16
	// sealSteadyEvery is how long events wait that only carry on a read which is recorded already.
	sealSteadyEvery = time.Minute
	// stopGrace is how long a node that stops tries to hand over its last records.
	stopGrace = 500 * time.Millisecond
	// leastBytes is the smallest bound on a store.
	leastBytes = 1 << 20
)

// A Member is another node.
type Member struct {
	Key                     ledger.Key
	Name, Hospital, Address string
}

// MemberOf returns what a recorder needs to know of a member.
func MemberOf(m *state.Member) Member {
	return Member{m.Key(), m.Name(), m.Enrolment.Hospital, m.ClientAddress}
}

// Config is what a recorder needs of its node.
type Config struct {
	Credentials  *enrol.Credentials
	Lineage      *ledger.Lineage
	Folder       disk.Folder // the node's data folder
	MaxBytes     int64
	Keepers      func() []Member // the acceptors, certified or wanted, perhaps with this node
	Group        func() Group    // the certified acceptors. It is cheap
	Succession   func() Succession
	Spare        func(bytes int) time.Duration                              // claims what appends leave of the link, and says how long to wait for it
	Scopes       func(context.Context, pack.KeyHash) ([]scope.Scope, error) // as [scope.Patients.Scopes]
	LacksEntries func() bool                                                // of a scoped node or a replica; it may be nil
	// MustAnnounce reports whether no entry may be given until a keeper knows of this run. It is false at a gateway-only node.
	MustAnnounce func() bool
	// Keeps reports whether this node is a keeper, or may be about to become one.
	Keeps func() bool
	// DiscardedBefore returns a time, in Unix milliseconds, before which the log has discarded every entry. It is 0 if that is not known.
	DiscardedBefore func(context.Context) uint64
	// LogTime returns the time of the last block that this node has committed, or 0. It is cheap.
	LogTime func() uint64
	// Room says how short of room the disk is. It is cheap.
	Room func() headroom.Level
	// KeyBytes is how many bytes of records one key may cause in a second. Zero stands for the default.
	KeyBytes int
	// ExportFile is where the node writes its own records as plain lines, or is empty.
	ExportFile string
	// Archives returns the log's stores, and Copies how many of them must have a batch before it is dropped. Both are cheap, or both nil.
	Archives func() []ArchiveStore
	Copies   func() int
	// Dial returns a client of a member, and the way to close its idle connections.
	Dial func(Member) (_ api.AccessClient, hangUp func())
}

// A Recorder makes one node's records, and on a keeper holds every node's. A nil one notes nothing.
type Recorder struct {
	config  Config
	store   *store
	digests digests

	routine, outOfScope chain
	opening             await.Mutex
	run                 atomic.Uint64 // 0 until the recorder is open
	failure             atomic.Pointer[error]
	full                atomic.Bool // a lookup out of scope has been refused for lack of room
	start               start
	announcement        *announcement
	notes               notes
	archived            remotes
	export              *export // or nil

	callers, counted, signers allowances   // for answers, for calls that give no entries, and for other nodes' batches
	sinceExhausted            atomic.Int64 // bytes of records

	sealing, relaying    schedule
	spreading, regrouped await.Signal
	takeover             takeover
	troubles             sync.Map // of toldTrouble, by the node's key

	closedUntil atomic.Pointer[time.Time] // set while the keepers may take this run for closed
	closed      await.Signal

	mu      sync.Mutex
	keepers map[Member]*keeper
}

// A chain is the growing end of one of this node's series.
type chain struct {
	id      seriesID
	pending pending
	saved   atomic.Uint64 // how many of its batches are on the disk

	mu       await.Mutex
	previous ledger.Hash
	signed   number
	unsaved  []*batch
	final    bool // of the last batch
	stopped  bool
}

// New returns a recorder. It does not touch the disk until it is used.
func New(config Config) *Recorder {
	self := config.Credentials.Key
	config.MaxBytes, config.KeyBytes = max(config.MaxBytes, leastBytes), cmp.Or(config.KeyBytes, DefaultKeyBytes)
	r := &Recorder{
		config: config, export: newExport(&config),
		store:   &store{folder: config.Folder, maxBytes: config.MaxBytes, outgrown: await.NewSignal(), changed: await.NewSignal()},
		routine: chain{id: seriesID{self, false}}, outOfScope: chain{id: seriesID{self, true}},
		sealing: newSchedule(), relaying: newSchedule(), spreading: await.NewSignal(), regrouped: await.NewSignal(),
		keepers: map[Member]*keeper{}, closed: await.NewSignal(), announcement: newAnnouncement(),
	}
	r.digests.store, r.digests.searched = r.store, await.NewSignal()
	r.notes.folder, r.notes.pending, r.notes.export = config.Folder, &r.routine.pending, r.export
	return r
}

// Note records an event, which survives a crash once [Recorder.Sync] has returned. A lookup's event has one key.
func (r *Recorder) Note(e Event) {
	if r == nil {
		return
	}
	added := r.notes.add(e)
	if e.Source != nil {
		r.charge(e.Source.Payer, added.bytes)
	}
	r.wakeSealer(added.news)
}

func (r *Recorder) wakeSealer(news bool) {
	if news {
		r.sealing.now.Raise()
	} else {
		r.sealing.later.Raise()
	}
}

// Record returns once a lookup out of scope is on this node's disk and on those of a majority of the certified acceptors.
func (r *Recorder) Record(ctx context.Context, e Event) (err error) {
	if err := r.store.hasRoom(r.config.Credentials.Key); err != nil {
		r.full.Store(errors.Is(err, errNoRoom))
		return err
	}
	lost := r.outOfScope.pending.everLost.Load()
	first := number(r.outOfScope.saved.Load()) + 1
	e.Time = r.outOfScope.pending.add(e).time
	if e.Source != nil {
		r.charge(e.Source.Payer, ledger.Size(&batch{Node: *r.config.Credentials.Enrolment, Number: 1, Events: []Event{e}}))
	}
	defer func() {
		if err != nil && e.Time != 0 {
			r.Note(refusalOf(e))
		}
	}()
	if r.outOfScope.pending.everLost.Load() != lost {
		r.sealing.now.Raise()
		return errFull
	}
	last, err := r.seal(&r.outOfScope, false)
	if err != nil {
		return err
	}
	defer r.spreading.Raise()
	if err := r.spreadToMajority(ctx, r.outOfScope.id, ranges.Range{Low: first, High: last}); err != nil || r.export == nil {
		return err
	}
	r.notes.addLine(&e)
	r.sealing.now.Raise()
	return r.notes.sync(ctx)
}

// KeepersChanged says that the acceptors may have changed. It does not block.
func (r *Recorder) KeepersChanged() {
	if r == nil {
		return
	}
	r.sealing.now.Raise() // this node may be about to be switched off
	r.spreading.Raise()
	r.relaying.now.Raise()
	r.regrouped.Raise()
}

// Run signs and hands over records until ctx ends, and then closes the chain. By then the node must have stopped serving.
func (r *Recorder) Run(ctx context.Context) {
	if r == nil {
		return
	}
	defer r.export.begin()()
	var tasks sync.WaitGroup
	tasks.Go(func() { r.keepDropping(ctx) })
	tasks.Go(func() { r.keepSpreading(ctx) })
	tasks.Go(func() { r.keepRelaying(ctx) })
	tasks.Go(func() { r.keepTakingOver(ctx) })
	tasks.Go(func() { r.keepTelling(ctx) })
	tasks.Go(func() { r.keepArchiving(ctx) })
	tasks.Go(func() { r.keepReopening(ctx) })
	tasks.Go(func() { r.keepAnnouncing(ctx) })
	tasks.Go(func() { r.keepDigesting(ctx) })
	tasks.Go(func() { r.keepRereading(ctx) })
	r.keepSealing(ctx)
	tasks.Wait()

	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopGrace)
	defer cancel()
	_, _ = r.seal(&r.routine, true) // if either fails, a search shows the chain as cut
	_ = r.spread(grace, hedgeAfter)
	r.relay(grace, &tasks)
	r.archiveAtStop(grace)
	tasks.Wait()
	r.setKeepers(nil)
}

func (r *Recorder) keepSealing(ctx context.Context) {
	turns := rate.NewLimiter(rate.Every(sealEvery), sealBurst)
	for {
		_, err := r.sealBoth()
		r.failure.Store(&err)
		if err != nil {
			r.sealing.now.Raise()
			await.Sleep(ctx, pace.SlowestRetry)
		}
		if !r.sealing.await(ctx, sealSteadyEvery) {
			return
		}
		if r.notes.hasUntaken() && turns.Wait(ctx) != nil {
			return
		}
	}
}

// sealBoth saves all that has been noted, and says how far the chains have got.
func (r *Recorder) sealBoth() (*api.FlushRecordsResponse, error) {
	routine, err := r.seal(&r.routine, false)
	if err != nil {
		return nil, err
	}
	outOfScope, err := r.seal(&r.outOfScope, false)
	r.spreading.Raise()
	return &api.FlushRecordsResponse{Run: r.run.Load(), Routine: uint64(routine), OutOfScope: uint64(outOfScope)}, err
}

// seal signs and saves a chain's pending events, and returns the chain's length. Concurrent callers share a sync.
// A routine chain begins and ends with a batch even if it has no events, so that a run that is cut short shows.
func (r *Recorder) seal(c *chain, stops bool) (number, error) {
	if err := r.Begin(); err != nil {
		return 0, err
	} else if err := r.open(); err != nil {
		return 0, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := r.save(c); err != nil { // meanwhile events stay pending, where they are bounded
		return 0, err
	}
	take := c.pending.take
	if c == &r.routine {
		take = r.notes.take
	}
	events, lost := take()
	if c == &r.routine && c.signed == 0 && r.start.afterLostRun {
		lost++
	}
	c.stopped = c.stopped || stops
	final := c.stopped || c == &r.routine && r.expectsRevocation()
	for due := final != c.final || lost > 0 || c == &r.routine && c.signed == 0; due || len(events) > 0; due = false {
		count := fitting(events)
		r.sign(c, &batch{Final: final && count == len(events), Lost: lost, Events: r.withPreamble(c, events[:count])})
		events, lost = events[count:], 0
	}
	if c == &r.routine && len(c.unsaved) == 0 { // the notes had only lines
		r.notes.releaseTaken()
	}
	return c.signed, r.save(c)
}

// sign makes a batch the chain's next. It requires the chain's lock.
func (r *Recorder) sign(c *chain, b *batch) {
	c.signed++
	b.Node, b.OutOfScope, b.Run, b.Number = *r.config.Credentials.Enrolment, c.id.outOfScope, r.run.Load(), c.signed
	// A batch is dropped by its time, so that is never before an entry which it tells of, however slow this node's clock is.
	b.Previous, b.Time = c.previous, max(now(), r.config.LogTime())
	c.previous, c.final = b.hash(), b.Final
	b.Signature = ledger.SignAccess(r.config.Lineage.ID(), c.previous, r.config.Credentials.PrivateKey)
	c.unsaved = append(c.unsaved, b)
}

func (r *Recorder) save(c *chain) error {
	if len(c.unsaved) == 0 {
		return nil
	} else if err := r.store.add(c.unsaved); err != nil {
		return err
	}
	if c == &r.routine && c.saved.Load() == 0 {
		_ = r.config.Folder.Remove(begunFile) // if it stays, the next run tells of a loss that there was not
	}
	if c == &r.routine {
		r.notes.releaseTaken()
	}
	c.unsaved = nil
	c.saved.Store(uint64(c.signed))
	r.relaying.later.Raise()
	return nil
}

// open begins a run, and joins its chains to those on the disk. So a node on an old disk never signs one number twice.
func (r *Recorder) open() error {
	r.opening.Lock()
	defer r.opening.Unlock()
	if r.run.Load() != 0 {
		return nil
	}
	run := uint64(time.Now().UnixNano())
	for _, c := range []*chain{&r.routine, &r.outOfScope} {
		latest, err := r.store.latest(c.id)
		if err != nil {
			return err
		} else if latest != nil {
			c.previous = latest.hash()
			run = max(run, latest.Run+1)
		}
	}
	r.run.Store(run)
	return nil
}

// Problems says if the records cannot be written.
func (r *Recorder) Problems() []string {
	if err := r.failure.Load(); err != nil && *err != nil {
		return []string{fmt.Sprintf("its signed records of access cannot be saved, and wait in memory: %v", *err)}
	} else if r.full.Load() {
		return []string{fmt.Sprintf("%s refuses lookups out of scope: %v", r.config.Credentials.Name, errNoRoom)}
	}
	return nil
}

func now() uint64 { return uint64(time.Now().UnixMilli()) }

// A schedule wakes a goroutine now, or after a delay. It has no timer while there is no work.
type schedule struct{ now, later await.Signal }

func newSchedule() schedule { return schedule{await.NewSignal(), await.NewSignal()} }

// await reports whether ctx is still alive.
func (s schedule) await(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-s.now:
	case <-s.later:
		select {
		case <-ctx.Done():
		case <-s.now:
		case <-time.After(delay):
		}
	}
	return ctx.Err() == nil
}
