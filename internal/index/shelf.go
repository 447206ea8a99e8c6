package index

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// stretchesAtOnce is how many shelved stretches one lookup reads side by side.
const stretchesAtOnce = 16

// A Shelf is the closed stretches in the log's stores, as an [archive.Shelf] or a [Relayed] is. It gives nothing that it has not checked against the root.
type Shelf interface {
	// Usable reports whether the log has enough stores for a stretch to leave the disk.
	Usable() bool
	// Proof returns that of one bucket.
	Proof(ctx context.Context, s stretch.Stretch, bucket stretch.Bucket) ([]byte, error)
	// Offer stores a part wherever it seems to be lacking. It calls object only if no store has a sound copy.
	Offer(ctx context.Context, s stretch.Stretch, part int, object func() ([]byte, error)) error
	// Keep is Offer, but reads every copy whole, and fails unless as many stores as the log requires have one.
	Keep(ctx context.Context, s stretch.Stretch, part int, object func() ([]byte, error)) error
}

type shelvedPart struct {
	stretch stretch.Stretch
	part    int
}

// A shelfSearch is the part of one lookup that the table cannot answer.
type shelfSearch struct {
	*Index
	key      pack.KeyHash
	coverage coverage
	limit    int

	visited func(stretch.Stretch) bool // once it has been needed
}

// complete adds the shelved hits to those from the disk, and returns the position from which none is left out.
func (s *shelfSearch) complete(ctx context.Context, hits []Hit, from, lowest, until ledger.Position) ([]Hit, ledger.Position, error) {
	completeFrom := min(max(from, lowest), until)
	if shelved := s.coverage.Shelved.within(completeFrom, until); !shelved.isEmpty() {
		more, err := s.search(ctx, shelved)
		if err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrNotReady, err)
		}
		hits = append(more, hits...)
		slices.SortFunc(hits, func(a, b Hit) int { return cmp.Compare(a.Position, b.Position) })
	}
	// Retention has let rows go that no store has. Those cannot matter to a key that was not visited then.
	forgotten := !s.forgets() && (lowest == s.forgottenBelow(s.coverage) || !s.coverage.Shelved.isEmpty())
	if from < completeFrom && forgotten && !s.mayBeIn(stretch.Stretch{From: from, End: completeFrom}) {
		completeFrom = from
	}
	return hits[:min(len(hits), s.limit)], completeFrom, nil
}

// mayBeIn is false only if the key's visits prove that it has no entry in a stretch.
func (s *shelfSearch) mayBeIn(st stretch.Stretch) bool {
	if s.config.Visited == nil {
		return true
	} else if s.visited == nil {
		s.visited = s.config.Visited(s.key, max(s.coverage.Shelved.End, st.End))
	}
	return s.visited(st)
}

// search returns the key's first hits in some shelved positions: all, or at least the limit.
func (s *shelfSearch) search(ctx context.Context, shelved extent) (hits []Hit, _ error) {
	stretches, ok := s.closedOver(shelved)
	if !ok || s.config.Shelf == nil {
		return nil, fmt.Errorf("the rows of positions %d to %d are in the stores, and it lacks their roots or an address", shelved.From, shelved.End)
	}
	var visited []stretch.Stretch
	for _, st := range stretches {
		if s.mayBeIn(st) {
			visited = append(visited, st)
		}
	}
	for some := range slices.Chunk(visited, stretchesAtOnce) {
		rows, err := s.readEach(ctx, some)
		if err != nil {
			return nil, err
		}
		for _, r := range rows {
			if shelved.From <= r.Position && r.Position < shelved.End {
				hits = append(hits, Hit{r.Position, r.Height})
			}
		}
		if len(hits) >= s.limit {
			break
		}
	}
	return hits, nil
}

func (s *shelfSearch) readEach(ctx context.Context, stretches []stretch.Stretch) ([]stretch.Row, error) {
	rows := make([][]stretch.Row, len(stretches))
	reads, ctx := errgroup.WithContext(ctx)
	for i, st := range stretches {
		reads.Go(func() error {
			proof, err := s.proof(ctx, st, stretch.Bucket(s.key[:]))
			if err == nil {
				rows[i], err = st.Find(s.key, proof)
			}
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(rows...), err
}

// proof is [Shelf.Proof]. It has a part mended if no store has it.
func (x *Index) proof(ctx context.Context, s stretch.Stretch, bucket stretch.Bucket) ([]byte, error) {
	proof, err := x.config.Shelf.Proof(ctx, s, bucket)
	if archive.Unusable(err) {
		select {
		case x.missed <- shelvedPart{s, int(bucket[0])}:
		default:
		}
	}
	return proof, err
}

// closedOver returns the closed stretches that have any of some positions, and whether they have all of those.
func (x *Index) closedOver(e extent) ([]stretch.Stretch, bool) {
	closed := x.config.Commitment().Closed()
	closed = closed[sort.Search(len(closed), func(i int) bool { return closed[i].End > e.From }):]
	closed = closed[:sort.Search(len(closed), func(i int) bool { return closed[i].From >= e.End })]
	return closed, len(closed) > 0 && closed[0].From <= e.From && closed[len(closed)-1].End >= e.End
}
