package archiver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// A node hears of a new key a moment before it has the key, and may meet an object a moment before it hears. So it waits a little.
	awaitKeyFor    = 5 * time.Second
	lookForKeyEach = 20 * time.Millisecond
	// strayAfter is how long the log must go on lacking a key before its objects count as strays.
	strayAfter = 30 * time.Second
	// maxUnknownKeys bounds the ids that are remembered as met.
	maxUnknownKeys = 1 << 12
)

// keys is a node's [archive.Keys]. It is safe for concurrent use.
//
// Invariant: it seals only under the log's present key, and opens only under a key that the log records or that came with a recovery.
// So this node never attests an object that a leader has sealed under a key with no wraps.
type keys struct {
	folder disk.Folder
	status func() *paxos.Status
	// mustSeal says that the consortium was founded sealed, or that the node has log keys, as after a recovery that gave up the seal's block.
	// It then stores nothing in the clear, whatever the log records.
	mustSeal bool

	saving sync.Mutex
	ring   atomic.Pointer[logkey.Ring]

	mu    sync.Mutex
	metAt map[ledger.Hash]time.Time // the keys that this node has been asked for and could not give
}

func newKeys(config *Config) *keys {
	k := &keys{folder: config.Folder, status: config.Status, metAt: map[ledger.Hash]time.Time{}}
	k.mustSeal = config.FoundedSealed || config.ArchiveKey != ledger.Hash{} || len(config.Keys) > 0
	k.ring.Store(&config.Keys)
	return k
}

// save syncs some keys, and only then uses them.
func (k *keys) save(added []logkey.Key) error {
	k.saving.Lock()
	defer k.saving.Unlock()
	next := k.ring.Load().With(false, added...)
	if err := next.Save(k.folder); err != nil {
		return err
	}
	k.ring.Store(&next)
	return nil
}

func (k *keys) Expected() bool { return k.mustSeal || k.status().Membership.Sealing.ForbidsClear() }

func (k *keys) Sealing(ctx context.Context) (*logkey.Key, error) {
	if !k.Expected() {
		return nil, nil
	}
	for began := time.Now(); ; {
		present := k.status().Membership.Sealing.Present().ID
		if held, ok := (*k.ring.Load())[present]; ok {
			return &held.Key, nil
		} else if time.Since(began) < awaitKeyFor && await.Sleep(ctx, lookForKeyEach) {
			continue
		} else if present == (ledger.Hash{}) {
			return nil, fmt.Errorf("%w: the log has yet to record one, which takes most acceptors with %s, and enough stores", archive.ErrNoKey, logkey.PublicFile)
		}
		return nil, fmt.Errorf("%w: this node has yet to be given %v", archive.ErrNoKey, present)
	}
}

func (k *keys) Opening(ctx context.Context, _ *archive.Archive, id ledger.Hash) (logkey.Key, error) {
	for {
		status := k.status()
		sealing := &status.Membership.Sealing
		if held, ok := (*k.ring.Load())[id]; ok && (held.Recovered || sealing.Records(id)) {
			return held.Key, nil
		}
		// Until an era has a key of its own, the log may yet record those of its recovery.
		judges := status.Following && (!sealing.ForbidsClear() || sealing.Present().Era == status.Committed.Round.Generation.Era())
		switch waited := k.since(id); {
		case waited > strayAfter && judges && !sealing.Records(id):
			return logkey.Key{}, fmt.Errorf("%w in a form that opens: the log has never recorded its key %v", archive.ErrWithheld, id)
		case waited > awaitKeyFor || !await.Sleep(ctx, lookForKeyEach):
			return logkey.Key{}, fmt.Errorf("%w: it is sealed under %v, which this node has yet to be given", archive.ErrNoKey, id)
		}
	}
}

// since returns how long ago this node was first asked for a key that it could not give.
func (k *keys) since(id ledger.Hash) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, met := k.metAt[id]; !met {
		if len(k.metAt) >= maxUnknownKeys {
			clear(k.metAt)
		}
		k.metAt[id] = time.Now()
	}
	return time.Since(k.metAt[id])
}

// LacksKeys reports whether the log records a key that this node has not synced. A leaver may then have the last copy on any node.
func (a *Archiver) LacksKeys() bool {
	ring := *a.keys.ring.Load()
	return slices.ContainsFunc(a.config.Status().Membership.Sealing.LogKeys, func(k state.LogKey) bool { return !ring.Has(k.ID) })
}

// performOnKeys does one of the machine's tasks on this node's file of keys.
func (a *Archiver) performOnKeys(task custody.Task) custody.Done {
	if task.Kind == custody.DrawKey {
		task.Keys = []logkey.Key{logkey.New()}
	}
	return custody.Done{Keys: task.Keys, Err: a.keys.save(task.Keys)}
}

// An ownWrap is the last that this process has put in a store.
type ownWrap struct {
	to   ledger.Hash
	keys []logkey.Key
	name archive.Name
}

// keepWrap reads back this node's wrap of some keys, and first stores one if the store lacks it.
func (s *store) keepWrap(ctx context.Context, task custody.Task) error {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	if err := s.place.CheckMarker(ctx, task.Marker); err != nil {
		return err
	}
	err := archive.ErrNotArchived
	if last := s.wrap.Load(); last != nil && last.to == task.ArchiveKey && slices.Equal(last.keys, task.Keys) {
		err = s.place.CheckWrap(ctx, last.name)
	}
	if archive.Unusable(err) {
		own := &ownWrap{to: task.ArchiveKey, keys: task.Keys}
		if own.name, err = s.place.PutWrap(ctx, own.to, own.keys, &s.archiver.config.Status().Committed); err == nil {
			s.wrap.Store(own)
			err = s.place.CheckWrap(ctx, own.name)
		}
	}
	if err != nil {
		return err
	}
	return s.place.CheckMarker(ctx, task.Marker)
}
