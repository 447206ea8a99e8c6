package feed

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Folder is where in a data folder this package's files are. If it has any, the feeds are awake.
const Folder = "feeds"

const (
	awakeFile  = "awake"
	choreEvery = time.Second
	// readWithin bounds one read of the log, and the wait for a block that another node has named.
	readWithin = 30 * time.Second
	// endWithin bounds a reader's wait for the signatures of an epoch that is over.
	endWithin = 10 * time.Second
)

// Patients is the record of who wrote on which key, as [scope.Patients] keeps it.
type Patients interface {
	LastDays(ctx context.Context, w scope.Window, take func(hospital string, key pack.KeyHash, day uint64) error) error
	Owed(ctx context.Context, hospital string, b *ledger.Block, among []ledger.Position) ([]ledger.Position, error)
}

// Config is what the feeds need of their node.
type Config struct {
	Folder     disk.Folder // this package's own
	Lineage    *ledger.Lineage
	PrivateKey ed25519.PrivateKey
	Log        scope.Log
	Patients   Patients
	// Head returns the last committed block, and a channel that is closed once there is a later one.
	Head       func() (*ledger.Header, <-chan struct{})
	Membership func() *state.Membership // as of Head, or later
	Links      func() *state.Links      // likewise
	// SendRoot and SendCopy send a frame for another node's ReceiveRoot and ReceiveCopy. They do not block, and may lose it.
	SendRoot, SendCopy func(to ledger.Key, frame []byte)
	// Pace returns how long to rest after copying so many bytes.
	Pace     func(bytes int) time.Duration
	RowShare int64 // 0 stands for the default
	Logger   *slog.Logger
}

func (c *Config) self() ledger.Key { return ledger.Key(c.PrivateKey[ed25519.SeedSize:]) }

// era changes as soon as a recovery is applied, which is before the era has a block.
func (c *Config) era() uint64 { return c.Membership().Generation.Era() }

// serves reports whether this node has a part in the feeds. Programs of protocol version 8 know nothing of them.
func (c *Config) serves() bool {
	membership := c.Membership()
	return membership.Scopes.ByDaysFrom != 0 && runsFeeds(membership.Member(c.self()))
}

// header returns that of a committed block, once this node has reached it.
func (c *Config) header(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	for head, moved := c.Head(); head.Height < height; head, moved = c.Head() {
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, fmt.Errorf("this node has yet to reach block %d", height)
		}
	}
	return c.Log.Header(ctx, height)
}

// stands reports whether a block that this node once committed is known to be still in the log. Only a recovery can have given it up.
func (c *Config) stands(ctx context.Context, b *ledger.Header) (bool, error) {
	if b.Round.Generation.Era() == c.era() {
		return true, nil
	} else if head, _ := c.Head(); b.Height > head.Height {
		return false, nil
	}
	own, err := c.header(ctx, b.Height)
	if isGone(err) {
		return false, nil
	}
	return err == nil && *own == *b, err
}

func isGone(err error) bool { return errors.As(err, new(*history.GoneError)) }

// Feeds is a full node's part in the feeds, and a [Source].
type Feeds struct {
	config  Config
	shelf   *shelf
	saves   *saves
	witness *witness
	copier  *copier
	health  *health

	woken  chan struct{}
	wake   func()
	wokeAt atomic.Pointer[time.Time]
}

// New does no I/O.
func New(config Config) *Feeds {
	f := &Feeds{config: config, woken: make(chan struct{})}
	c := &f.config
	f.shelf = &shelf{Config: c, changed: await.NewSignal()}
	f.shelf.forget()
	f.saves = &saves{Config: c}
	f.witness = &witness{Config: c, shelf: f.shelf, records: map[ledger.Key]*record{}, moved: make(chan struct{})}
	f.copier = &copier{Config: c, shelf: f.shelf, saves: f.saves, witness: f.witness}
	f.health = &health{Config: c, witness: f.witness}
	f.wake = sync.OnceFunc(func() {
		f.wokeAt.Store(new(time.Now()))
		close(f.woken)
	})
	return f
}

// Run keeps the feeds until ctx ends, from when they are first asked for on any full node. Feeds that were once woken run after a restart too.
func (f *Feeds) Run(ctx context.Context) {
	files, _ := f.config.Folder.List(".")
	if len(files) > 0 {
		f.wake()
	}
	select {
	case <-f.woken:
	case <-ctx.Done():
		return
	}
	var chores sync.WaitGroup
	defer chores.Wait()
	chores.Go(func() {
		for ok := true; ok; ok = await.Sleep(ctx, choreEvery) {
			if f.config.serves() {
				f.witness.repeat()
			}
			f.health.check()
		}
	})
	follower := &follower{Config: &f.config, shelf: f.shelf, saves: f.saves, witness: f.witness, copier: f.copier, health: f.health}
	for ctx.Err() == nil {
		if !f.config.serves() || !follower.keep(ctx) {
			await.Sleep(ctx, choreEvery)
		}
	}
}

// ReceiveRoot takes a frame from another node's SendRoot.
func (f *Feeds) ReceiveRoot(from ledger.Key, frame []byte) error {
	var m call
	if err := ledger.UnmarshalMessage(frame, &m); err != nil {
		return err
	}
	sender := f.config.Membership().Member(from)
	if !runsFeeds(sender) {
		return nil
	}
	f.wake()
	if m.vote != nil && sender.Seated() {
		f.witness.take(from, *m.vote, true)
	}
	return nil
}

// ReceiveCopy takes a frame from another node's SendCopy. It may read the disk.
func (f *Feeds) ReceiveCopy(from ledger.Key, frame []byte) error {
	var l letter
	if err := ledger.UnmarshalMessage(frame, &l); err != nil {
		return err
	}
	if l.answer || runsFeeds(f.config.Membership().Member(from)) { // the table says where every patient was treated
		f.copier.receive(from, &l)
	}
	return nil
}

// Awake is that of [Source].
func (f *Feeds) Awake() bool { return f.wokeAt.Load() != nil && f.config.serves() }

// Newest is that of [Source].
func (f *Feeds) Newest() (*Tick, <-chan struct{}) {
	if f.config.serves() {
		f.wake()
	}
	return f.witness.newestTick()
}

// Next is that of [Source].
func (f *Feeds) Next(ctx context.Context, after ledger.Height) (*Tick, error) {
	var late <-chan time.Time
	for {
		newest, moved := f.Newest()
		if !f.config.serves() {
			return nil, fmt.Errorf("%w: only acceptors and full replicas have them, from protocol version 9", ErrNotHeld)
		}
		if newest != nil && newest.Root.Height > after {
			switch e := f.shelf.get(ledger.FeedEpochOf(after + 1)); {
			case e == nil || e.after > after || newest.Root.Height > EpochEnd(after+1) && (!e.over() || e.tick == nil):
				return nil, fmt.Errorf("%w: block %d", ErrNotHeld, after+1)
			case newest.Root.Height <= EpochEnd(after+1):
				return newest, nil
			case e.witnessed:
				return e.tick, nil
			case late == nil:
				late = time.After(endWithin)
				if !f.witness.awaits(e.last.Height) {
					if err := f.witness.offer(e.tick); err != nil {
						return nil, err
					}
				}
			}
		}
		select {
		case <-moved:
		case <-late:
			return nil, fmt.Errorf("%w: too few nodes have signed for block %d", ErrNotHeld, EpochEnd(after+1))
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Milestone is that of [Source].
func (f *Feeds) Milestone(after ledger.Height) *Tick { return f.witness.milestoneAfter(after) }

// Owed is that of [Source].
func (f *Feeds) Owed(hospital string, after, through ledger.Height) (owed []Owed, _ error) {
	for ; after < through; after = EpochEnd(after + 1) {
		e := f.shelf.get(ledger.FeedEpochOf(after + 1))
		if e == nil || e.last.Height < min(through, EpochEnd(after+1)) {
			return nil, fmt.Errorf("%w: block %d", ErrNotHeld, after+1)
		}
		owed = e.owed(owed, hospital, after, through)
	}
	return owed, nil
}

// Shared is that of [Source].
func (f *Feeds) Shared(height ledger.Height, chosen func(hospital string) bool) []ledger.Position {
	if e := f.shelf.get(ledger.FeedEpochOf(height)); e != nil && e.after < height && height <= e.last.Height {
		return e.lists[height-e.after-1].shared(func(number uint64) bool { return number < uint64(len(e.names)) && chosen(e.names[number]) })
	}
	return nil
}

// Own is that of [Source].
func (f *Feeds) Own(height ledger.Height) (ledger.FeedRoot, bool) {
	if root, ok := f.witness.ownRoot(height); ok || height == 0 || height != EpochEnd(height) {
		return root, ok
	} else if e := f.shelf.get(ledger.FeedEpochOf(height)); e != nil && e.over() && e.tick != nil {
		return e.tick.Root, true
	}
	return ledger.FeedRoot{}, false
}
