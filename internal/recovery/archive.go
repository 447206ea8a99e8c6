package recovery

import (
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// archivedBytes is how much is read from the archive at a time.
const archivedBytes = 8 << 20

// archived is an archive as a [source].
type archived struct {
	place          *archive.Archive
	reader         *archive.Reader
	withheldIsLost bool  // what the store withholds is a hole, and no failure
	unknownEnd     error // why it may go on beyond the highest block that is shown to be committed, or nil
	unknownEra     error // names an object of an era whose recovery cannot be had, or is nil
}

// openMarked returns all that some stores have. It requires each one's marker, since an empty mount point must not pass for an empty store.
func openMarked(ctx context.Context, log ledger.Hash, addresses ...string) (*archive.Archive, error) {
	var stores []*archive.Archive
	for i, address := range addresses {
		store, err := archive.Open(address, log)
		if err == nil {
			store.RememberRot()
			_, err = store.Marker(ctx)
		}
		if err != nil && len(addresses) > 1 {
			return nil, fmt.Errorf("store %d of %d: %w. Mend it, or leave it out if it is lost for good", i+1, len(addresses), err)
		} else if err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return archive.Union(stores...), nil
}

func newArchived(place *archive.Archive, lineage *ledger.Lineage) *archived {
	reader := archive.NewReader(place, lineage)
	reader.TakesBodiesAlone = true
	reader.KeepToEras(true) // a gap must not bar the last resort, and a plan has only blocks that lead to its own base
	return &archived{place: place, reader: reader}
}

func openArchive(ctx context.Context, lineage *ledger.Lineage, addresses ...string) (*archived, error) {
	place, err := openMarked(ctx, lineage.ID(), addresses...)
	if err != nil {
		return nil, err
	}
	a := newArchived(place, lineage)
	if _, err = a.reader.FindEras(ctx); errors.Is(err, archive.ErrUnknownEra) {
		a.unknownEra = err
		return a, nil
	}
	return a, err
}

// span gives whole blocks. Each request is costly, so it takes no hint of their size.
func (a *archived) span(ctx context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	return a.read(func(maxBytes int) (*ledger.Span, error) { return a.reader.Read(ctx, from, maxBytes) })
}

// outlines is span for blocks whose bodies the archive has lost.
func (a *archived) outlines(ctx context.Context, from ledger.Height) (*ledger.Span, error) {
	return a.read(func(maxBytes int) (*ledger.Span, error) { return a.reader.Outlines(ctx, from, maxBytes) })
}

func (a *archived) read(read func(maxBytes int) (*ledger.Span, error)) (*ledger.Span, error) {
	span, err := readSpaced(archivedBytes, read)
	if archive.Lacks(err) || a.withheldIsLost && archive.Unusable(err) {
		return nil, nil
	}
	return span, err
}

func (a *archived) resume(ctx context.Context, heights blockstore.Range) (ledger.Height, error) {
	return a.reader.Resume(ctx, heights.Low, heights.High+1)
}

// last returns the block at which the archive ends, or nil. It learns that block's whole line, past any anchor:
// the new era's nodes have no other source for it, and it tells the blocks that an earlier recovery gave up.
func (a *archived) last(ctx context.Context) (*ledger.Header, error) {
	last, err := a.reader.Last(ctx)
	if err != nil || last == nil {
		return nil, err
	}
	return last, a.reader.LearnWholeLine(ctx, last)
}

// starts lists the snapshots from a height up.
func (a *archived) starts(ctx context.Context, from ledger.Height) (starts []start, err error) {
	names, err := a.reader.SnapshotsFrom(ctx, from)
	for _, name := range names {
		starts = append(starts, start{name.High, func() (*state.Snapshot, error) { return a.reader.Snapshot(ctx, name) }})
	}
	return starts, err
}
