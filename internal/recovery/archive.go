package recovery

import (
	"context"
	"errors"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// archivedBytes is how much is read from the archive at a time.
const archivedBytes = 8 << 20

// archived is an archive as a survivor.
type archived struct {
	place      *archive.Archive
	reader     *archive.Reader
	unknownEra error // names an object of an era whose recovery cannot be had, or is nil
}

func openArchive(ctx context.Context, address string, lineage *ledger.Lineage) (*archived, error) {
	a, err := archive.Open(address, lineage.ID())
	if err != nil {
		return nil, err
	}
	if _, err := a.Marker(ctx); err != nil { // an empty mount point must not pass for an empty log
		return nil, err
	}
	reader := archive.NewReader(a, lineage)
	reader.TakesBodiesAlone = true
	reader.KeepToEras(true) // a gap must not bar the last resort, and a plan has only blocks that lead to its own base
	_, err = reader.FindEras(ctx)
	if errors.Is(err, archive.ErrUnknownEra) {
		return &archived{a, reader, err}, nil
	}
	return &archived{place: a, reader: reader}, err
}

// read returns only outlines if the archive has lost the block's bodies, and nothing if it has no sound copy of those either.
// Lost says which errors show that.
func (a *archived) read(ctx context.Context, from ledger.Height, lost func(error) bool) (*ledger.Span, error) {
	span, err := readSpaced(archivedBytes, func(maxBytes int) (*ledger.Span, error) { return a.reader.Read(ctx, from, maxBytes) })
	if lost(err) {
		span, err = readSpaced(archivedBytes, func(maxBytes int) (*ledger.Span, error) { return a.reader.Outlines(ctx, from, maxBytes) })
	}
	if lost(err) {
		return nil, nil
	}
	return span, err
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
