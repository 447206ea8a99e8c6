package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// askNextAfter is how long a lookup waits for one store before it asks the next as well.
const askNextAfter = 500 * time.Millisecond

// A Shelf is the index's closed stretches, in all of a log's stores. It is safe for concurrent use.
type Shelf struct {
	Stores *Set
	// Standing returns a store's marker if the node finds it present, and whether the store is more than a backup.
	Standing func(name string) (marker ledger.Hash, reliable bool)
}

// staying returns the names of the log's stores that are not being dropped, and that this node has addresses for.
func (s Shelf) staying() (names []string) {
	for _, listed := range s.Stores.membership().Stores {
		if !listed.Leaving() && s.Stores.Store(listed.Name) != nil {
			names = append(names, listed.Name)
		}
	}
	return names
}

func (s Shelf) copies() int { return max(1, int(s.Stores.membership().Copies)) }

// Usable reports whether there are enough stores for a stretch to be left to them.
func (s Shelf) Usable() bool { return len(s.staying()) >= s.copies() }

// Proof returns a bucket's, from the first store to give a sound one. The error is [Unusable] only if every store has answered.
func (s Shelf) Proof(ctx context.Context, st stretch.Stretch, b stretch.Bucket) ([]byte, error) {
	proof, ok, failures := ask.First(ctx, s.presentFirst(), askNextAfter, func(ctx context.Context, store *Archive) ([]byte, error) {
		return store.indexProof(ctx, st, b)
	})
	if ok {
		return proof, nil
	}
	unanswered := slices.IndexFunc(failures, func(err error) bool { return !Unusable(err) })
	return nil, fmt.Errorf("no store gives the rows of positions %d to %d: %w", st.From, st.End, failures[max(unanswered, 0)])
}

func (s Shelf) presentFirst() []*Archive {
	var present, away []*Archive
	for _, name := range s.Stores.names {
		if store := s.Stores.stores[name]; store.away.Load() {
			away = append(away, store)
		} else {
			present = append(present, store)
		}
	}
	return slices.Concat(present, away)
}

// A shelfStore is a store that stays, and is present.
type shelfStore struct {
	*Archive
	name     string
	marker   ledger.Hash
	reliable bool
}

func (s Shelf) present() (stores []shelfStore) {
	for _, name := range s.staying() {
		if marker, reliable := s.Standing(name); marker != (ledger.Hash{}) {
			stores = append(stores, shelfStore{s.Stores.Store(name), name, marker, reliable})
		}
	}
	return stores
}

// Offer stores a part in each store that is present and does not give its head. It calls object only if no store has a sound copy.
func (s Shelf) Offer(ctx context.Context, st stretch.Stretch, part int, object func() ([]byte, error)) error {
	p := IndexPart{st, part}
	stores := s.present()
	if len(stores) == 0 {
		return errors.New("no store is present")
	}
	if !slices.ContainsFunc(stores, func(store shelfStore) bool { return !store.givesIndexHead(ctx, p) }) {
		return nil
	}
	_, err := spread(ctx, stores, p, object)
	return err
}

// Keep is Offer, but reads every copy whole. It fails unless as many reliable stores as the log requires have a sound one.
func (s Shelf) Keep(ctx context.Context, st stretch.Stretch, part int, object func() ([]byte, error)) error {
	stores := s.present()
	reliable := func(stores []shelfStore) int {
		return len(slices.DeleteFunc(slices.Clone(stores), func(store shelfStore) bool { return !store.reliable }))
	}
	if n := reliable(stores); n < s.copies() {
		return fmt.Errorf("%d stores are present and more than backups, and the log requires %d", n, s.copies())
	}
	having, err := spread(ctx, stores, IndexPart{st, part}, object)
	if reliable(having) >= s.copies() {
		return nil
	}
	return cmp.Or(err, errors.New("the log now requires more copies"))
}

// spread gives a part to each of some stores that lacks it. It returns those from which it has read a sound copy, under their markers.
func spread(ctx context.Context, stores []shelfStore, p IndexPart, object func() ([]byte, error)) (having []shelfStore, failure error) {
	// with does some work on a store, and reports whether that has passed.
	with := func(store shelfStore, work func(context.Context) error) bool {
		ctx, cancel := context.WithTimeout(ctx, 2*ReadTimeout)
		defer cancel()
		err := store.CheckMarker(ctx, store.marker)
		if err == nil {
			err = work(ctx)
		}
		if err == nil {
			err = store.CheckMarker(ctx, store.marker)
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("store %s: %w", store.name, err))
		}
		return err == nil
	}
	var sound []byte
	var lacking []shelfStore
	for _, store := range stores {
		var found []byte
		answered := with(store, func(ctx context.Context) (err error) {
			found, err = store.GetIndexPart(store.ownCopy(ctx), p)
			if errors.Is(err, errInTheClear) && sound == nil { // it may be the only copy
				sound, err = store.GetIndexPart(ctx, p)
			}
			if Unusable(err) {
				return nil
			}
			return err
		})
		if answered && found == nil {
			lacking = append(lacking, store)
		} else if answered {
			sound, having = found, append(having, store)
		}
	}
	if sound == nil && len(lacking) > 0 {
		var err error
		if sound, err = object(); err != nil {
			return nil, err
		}
	}
	for _, store := range lacking {
		if with(store, func(ctx context.Context) error { return store.PutIndexPart(ctx, p, sound) }) {
			having = append(having, store)
		}
	}
	return having, failure
}

// CopyIndexPart stores what [Archive.CheckIndexPart] would find lacking. The caller checks the marker.
func (a *Archive) CopyIndexPart(ctx context.Context, from *Archive, p IndexPart) error {
	object, err := a.lackedIndexPart(ctx, from, p)
	if object == nil {
		return err
	}
	return a.PutIndexPart(ctx, p, object)
}

// CheckIndexPart is [Archive.CheckCopy] for a part of the index.
func (a *Archive) CheckIndexPart(ctx context.Context, from *Archive, p IndexPart) error {
	object, err := a.lackedIndexPart(ctx, from, p)
	if object != nil {
		return fmt.Errorf("object %s: %w", p.path(0), ErrNotCopied)
	}
	return err
}

func (a *Archive) lackedIndexPart(ctx context.Context, from *Archive, p IndexPart) ([]byte, error) {
	if _, err := a.GetIndexPart(ctx, p); !Unusable(err) {
		return nil, err
	}
	object, err := from.GetIndexPart(ctx, p)
	if Lacks(err) {
		return nil, nil
	}
	return object, err
}
