package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

// A Keychain is the [Keys] of a command, which has no log to tell it which keys are true. It seals nothing.
// The zero value has no key. It is safe for concurrent use.
type Keychain struct {
	mu      sync.Mutex
	ring    logkey.Ring
	private []logkey.ArchiveKey
	lost    []ledger.Hash
	used    []ledger.Hash
	opened  bool // some wrap has opened
	// latestOwn and latestOther are the latest wraps that have opened, and that have not.
	latestOwn, latestOther Name

	read     map[Name]bool
	searched map[search]bool
}

// A search is one look among a store's wraps for a key.
type search struct {
	store *Archive
	id    ledger.Hash
}

type keychainKey struct{}

// Apply has every archive that is read under the context use the keychain. A command opens archives at many depths, and has one set of keys.
func (k *Keychain) Apply(ctx context.Context) context.Context {
	return context.WithValue(ctx, keychainKey{}, k)
}

// KeychainOf returns a context's keychain, or an empty one.
func KeychainOf(ctx context.Context) *Keychain {
	k, _ := ctx.Value(keychainKey{}).(*Keychain)
	return cmp.Or(k, new(Keychain))
}

// AddRing adds some log keys.
func (k *Keychain) AddRing(ring logkey.Ring) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.ring = k.ring.With(false, ring.Keys(ring.IDs())...)
}

// AddArchiveKey lets the keychain take log keys from the wraps in a store.
func (k *Keychain) AddArchiveKey(key logkey.ArchiveKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.private, k.read, k.searched, k.latestOther = append(k.private, key), nil, nil, Name{}
}

// GiveUp has the objects under a key that is lacking count as withheld. That is the operator's word, since only the log can tell a stray.
func (k *Keychain) GiveUp(id ledger.Hash) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.lost = append(k.lost, id)
}

// Ring returns every log key so far, and the ids of those that have been asked for and of those that are given up.
func (k *Keychain) Ring() (ring logkey.Ring, used, lost []ledger.Hash) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ring, slices.Clone(k.used), slices.Clone(k.lost)
}

// Sealing implements [Keys].
func (*Keychain) Sealing(context.Context) (*logkey.Key, error) { return nil, nil }

// Expected implements [Keys].
func (k *Keychain) Expected() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.ring) > 0 || len(k.private) > 0
}

// Opening implements [Keys]. It looks for each key that it lacks among the store's wraps, since a running log may have drawn that since the last look.
func (k *Keychain) Opening(ctx context.Context, from *Archive, id ledger.Hash) (logkey.Key, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.ring.Has(id) && len(k.private) > 0 && !k.searched[search{from, id}] {
		if err := k.unlock(ctx, from); err != nil {
			return logkey.Key{}, err
		}
		k.searched[search{from, id}] = true
	}
	advice := "give --keys with a full node's " + logkey.File + " file or the archive key, or --shares"
	switch {
	case k.ring.Has(id):
		if !slices.Contains(k.used, id) {
			k.used = append(k.used, id)
		}
		return k.ring[id].Key, nil
	case slices.Contains(k.lost, id):
		return logkey.Key{}, fmt.Errorf("%w, since its log key %x is given up", ErrWithheld, id[:])
	case len(k.private) == 0 && len(k.ring) > 0: // only the archive key can tell whether a store has it
		advice = "the keys that were given lack it, as an idle spare's or a stopped node's may. Give an acceptor's, or the archive key's --shares"
	case len(k.private) == 0:
	case !k.opened:
		advice = "no wrap under keys/ opens with the archive key that was given, so give the log's present one, or a full node's " + logkey.File + " file"
	case k.superseded():
		advice = "the store has later wraps to another archive key, so give that key's --shares, or an acceptor's " + logkey.File + " file"
	default:
		advice = "no wrap that this store gives has it. If no other store and no node has it, the object is a stray or is lost: name the key with --lost-key"
	}
	return logkey.Key{}, fmt.Errorf("%w: it is sealed under %x: %s", ErrNoKey, id[:], advice)
}

// superseded reports whether the archive keys seem to have been replaced. It needs the lock.
func (k *Keychain) superseded() bool { return storedEarlier(k.latestOwn, k.latestOther) }

func storedEarlier(a, b Name) bool {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.High, b.High)) < 0
}

// Unlock adds every log key that a store has wrapped to one of the keychain's archive keys. Some may be a liar's, which open nothing true.
func (k *Keychain) Unlock(ctx context.Context, from *Archive) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.unlock(ctx, from)
}

// unlock needs the lock.
func (k *Keychain) unlock(ctx context.Context, from *Archive) error {
	if len(k.private) == 0 {
		return nil
	} else if k.read == nil {
		k.read, k.searched = map[Name]bool{}, map[search]bool{}
	}
	var mu sync.Mutex // guards the two below, and the latest wraps
	var read []Name
	found := map[logkey.Key]bool{}
	var requests errgroup.Group
	requests.SetLimit(partsAtOnce)
	listErr := from.each(ctx, wraps, 0, func(n Name) bool {
		if !k.read[n] {
			requests.Go(func() error {
				keys, err := from.unwrap(ctx, n, k.private)
				if Unusable(err) { // a majority of the acceptors have each stored a wrap
					return nil
				} else if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				read = append(read, n)
				latest := &k.latestOwn
				if len(keys) == 0 {
					latest = &k.latestOther
				}
				if storedEarlier(*latest, n) {
					*latest = n
				}
				for _, key := range keys {
					found[key] = true
				}
				return nil
			})
		}
		return ctx.Err() == nil
	})
	err := cmp.Or(requests.Wait(), listErr, ctx.Err())
	for _, n := range read {
		k.read[n] = true
	}
	k.ring, k.opened = k.ring.With(false, slices.Collect(maps.Keys(found))...), k.opened || len(found) > 0
	if err != nil {
		return fmt.Errorf("the wraps of the log keys cannot be read: %w", err)
	}
	return nil
}

// unwrap returns no keys if the wrap is to another archive key, or is false.
func (a *Archive) unwrap(ctx context.Context, n Name, private []logkey.ArchiveKey) (keys []logkey.Key, _ error) {
	var stored storedWrap
	if err := a.get(ctx, wraps, n, &stored); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(private, func(key logkey.ArchiveKey) bool { return key.Public() == stored.to }); i >= 0 {
		keys, _ = private[i].Unwrap(a.log, stored.wrapped) // any node can store a false one
	}
	return keys, nil
}
