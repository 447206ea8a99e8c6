package verify

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// objectsAtOnce is how many objects are compared, or copied, side by side.
const objectsAtOnce = 8

// Stock copies to the store all that the named stores have besides the segments that the log owes: recoveries, charters, snapshots,
// sealed headers, records of access, stretches of the index, the segments that recoveries have given up, and what is left of blocks that are written off.
// It fails unless each of those stores answers, and has the marker that the log records for it.
func (s *Store) Stock(ctx context.Context, marker ledger.Hash, sources []string) error {
	return s.withEach(ctx, marker, sources, func(from *Store) error {
		copyObject := func(ctx context.Context, o archive.Object) error {
			_, err := s.archive.CopyObject(ctx, from.archive, o)
			return err
		}
		err := visitEach(ctx, from.whole.linked.Loose, copyObject)
		err = cmp.Or(err, visitEach(ctx, from.archive.IndexParts, func(ctx context.Context, p archive.IndexPart) error {
			return s.archive.CopyIndexPart(ctx, from.archive, p)
		}))
		if err != nil {
			return err
		}
		return s.eachUnevidenced(ctx, func(gap ranges.Range) error {
			if err := s.evidenceCopier(marker, gap).fromStore(from)(ctx, gap); err != nil {
				return err
			}
			return visitEach(ctx, from.spinesOf(gap), copyObject)
		})
	})
}

// CheckStock fails unless the store gives a sound copy of all that Stock would bring. It writes nothing.
//
// The other stores gain objects all the time, and so does this one, under other names. So it passes over the objects that were
// stored after the log last marked this store or began to drop another. Those are in no store that the log relies on alone.
func (s *Store) CheckStock(ctx context.Context, marker ledger.Hash, sources []string) error {
	due, err := bounded(ctx, s.stockingDue)
	if err != nil {
		return err
	}
	return s.withEach(ctx, marker, sources, func(from *Store) error {
		err := visitEach(ctx, from.whole.linked.Loose, func(ctx context.Context, o archive.Object) error {
			if o.IsLaterThan(due) {
				return nil
			}
			return s.archive.CheckCopy(ctx, from.archive, o)
		})
		err = cmp.Or(err, visitEach(ctx, from.archive.IndexParts, func(ctx context.Context, p archive.IndexPart) error {
			if p.End > due.End() {
				return nil
			}
			return s.archive.CheckIndexPart(ctx, from.archive, p)
		}))
		if err != nil {
			return err
		}
		return s.eachUnevidenced(ctx, func(gap ranges.Range) error {
			if err := from.requireNoEvidence(ctx, gap); err != nil {
				return err
			}
			return visitEach(ctx, from.spinesOf(gap), func(ctx context.Context, o archive.Object) error { return s.archive.CheckCopy(ctx, from.archive, o) })
		})
	})
}

// stockingDue returns the header of the block since which the store must have been compared with the others.
// If that cannot be had, a later header will do, since more objects are then checked.
func (s *Store) stockingDue(ctx context.Context) (*ledger.Header, error) {
	status := s.config.Status()
	due := ledger.Height(1)
	for _, listed := range status.Membership.ListedStores() {
		due = max(due, listed.LeavingSince)
		if listed.Name == s.name {
			due = max(due, listed.MarkedAt)
		}
	}
	if header, err := s.verifier.chain.header(ctx, due); err == nil {
		return header, nil
	}
	return &status.Committed, ctx.Err()
}

// withEach does some work with each of the named stores, between two readings of both markers.
func (s *Store) withEach(ctx context.Context, marker ledger.Hash, sources []string, work func(from *Store) error) error {
	for _, name := range slices.DeleteFunc(slices.Clone(sources), func(name string) bool { return name == s.name }) {
		from, listed := s.verifier.stores[name], s.config.Status().Membership.Store(name)
		if listed == nil || listed.Marker == (ledger.Hash{}) { // nothing has been left to it
			continue
		} else if from == nil {
			return fmt.Errorf("this node has no address for store %s", name)
		}
		_, err := s.marked(ctx, marker, func(*Result) error {
			_, err := from.marked(ctx, listed.Marker, func(*Result) error { return work(from) })
			return err
		})
		if err != nil {
			return fmt.Errorf("from store %s: %w", name, err)
		}
	}
	return s.checkMarker(ctx, marker)
}

// spinesOf lists the spines of blocks whose evidence is lost. Every other spine is made anew when its segment is copied.
func (s *Store) spinesOf(gap ranges.Range) func(context.Context) iter.Seq2[archive.Object, error] {
	return func(ctx context.Context) iter.Seq2[archive.Object, error] { return s.archive.SpinesOf(ctx, gap) }
}

// visitEach visits some objects, several at once. One that fails keeps none of the others from being visited.
func visitEach[T any](ctx context.Context, objects func(context.Context) iter.Seq2[T, error], visit func(context.Context, T) error) error {
	var visits errgroup.Group
	visits.SetLimit(objectsAtOnce)
	visiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	for o, err := range objects(visiting) {
		if err != nil || visiting.Err() != nil {
			stop(err)
			break
		}
		visits.Go(func() error {
			_, err := bounded(visiting, func(ctx context.Context) (struct{}, error) { return struct{}{}, visit(ctx, o) })
			if err != nil && !archive.Unusable(err) {
				stop(err)
			}
			return err
		})
	}
	err := visits.Wait()
	return cmp.Or(context.Cause(visiting), err)
}
