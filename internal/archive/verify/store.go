package verify

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A Store is the slow work on one store. Its methods block, bound each request themselves, and end with their context.
// They take their [archive.Class] from that context. It is safe for concurrent use.
type Store struct {
	name     string
	verifier *Verifier
	config   *Config
	archive  *archive.Archive
	lineage  *ledger.Lineage // the node's, with the charters that were read from this store

	// whole takes only a segment that has all its objects. salvaged takes whatever is left of one, and is for copying.
	whole, salvaged finder

	downloads  queue
	protection protection
	problems   problems
	sample     sample
	evidenced  atomic.Pointer[evidenced]
}

func newStore(v *Verifier, name string) *Store {
	s := &Store{name: name, verifier: v, config: &v.config, archive: v.config.Stores.Store(name), lineage: v.config.Lineage.Branch()}
	s.whole = newFinder(v.chain, s.archive, s.lineage, v.chain.checkBranch, func(r *archive.Reader) { r.NeedsEvidence, r.MustBeSealed = true, v.mustBeSealed })
	s.salvaged = newFinder(v.chain, s.archive, s.lineage, v.chain.checkSalvaged, func(r *archive.Reader) { r.TakesBodiesAlone = true })
	return s
}

// mustBeSealed reports whether a block is later than the one that recorded the log's first key, so that no honest node has stored it in the clear.
// Only the whole finder asks. The salvaged one still takes such a segment, so the last copy is sealed and not lost.
func (v *Verifier) mustBeSealed(b *ledger.Header) bool {
	for _, key := range v.config.Status().Membership.Sealing.LogKeys {
		if key.Height > 0 { // a reclaimed key has no block
			// A segment of an earlier era may reach beyond the recovery's base, and so above the key's block.
			return b.Height > key.Height && b.Round.Generation.Era() >= key.Era
		}
	}
	return false
}

// A Result is what has been found of some blocks in one store. It holds even if it comes with an error.
// A block that is in neither set was not reached, or is in a segment that nothing links to this node's chain.
type Result struct {
	// Sound is the blocks of which the store has all that it owes, verified. It may reach to the ends of their segments.
	Sound ranges.Ranges
	// Missing is the blocks of which the store gives no sound copy.
	Missing ranges.Ranges
	// Withheld is the store's reason, if it lists some of the missing blocks and will not give them.
	Withheld error
	// Wrote says that something was stored. Those blocks count as Sound, and have not been read back.
	Wrote bool
}

func (r *Result) addSound(blocks ranges.Range) {
	r.Sound, r.Missing = r.Sound.With(blocks), r.Missing.Without(blocks)
	if len(r.Missing) == 0 {
		r.Withheld = nil
	}
}

func (r *Result) addMissing(blocks ranges.Range, why error) {
	r.Missing = r.Missing.With(blocks)
	if refusal, ok := errors.AsType[*archive.WithheldError](why); ok {
		r.Withheld = refusal.Reason
	}
}

// marked does some work between two readings of the marker. It gives no result unless both find the given one.
func (s *Store) marked(ctx context.Context, marker ledger.Hash, work func(*Result) error) (Result, error) {
	if err := s.checkMarker(ctx, marker); err != nil {
		return Result{}, err
	}
	var r Result
	err := work(&r)
	if markerErr := cmp.Or(ctx.Err(), s.checkMarker(ctx, marker)); markerErr != nil {
		return Result{Wrote: r.Wrote}, markerErr
	}
	return r, err
}

// others returns those of the named stores that this node has an address for, but for this one.
func (s *Store) others(names []string) (stores []*Store) {
	for _, name := range names {
		if other := s.verifier.stores[name]; other != nil && other != s {
			stores = append(stores, other)
		}
	}
	return stores
}

// present returns the other stores that this node finds present.
func (s *Store) present() (stores []*Store) {
	for _, other := range s.others(s.config.Stores.Names()) {
		if marker, _ := s.config.Watched(other.name); marker != (ledger.Hash{}) {
			stores = append(stores, other)
		}
	}
	return stores
}

// bounded makes one request, or a few, within the time that is ample for the largest object.
func bounded[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	return request(ctx)
}
