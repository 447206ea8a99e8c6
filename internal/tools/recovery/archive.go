package recovery

import (
	"context"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// archivedBytes is how much is read from the archive at a time.
const archivedBytes = 8 << 20

// archived is an archive as a survivor.
type archived struct{ reader *archive.Reader }

func openArchive(ctx context.Context, address string, lineage *ledger.Lineage) (*archived, error) {
	a, err := archive.Open(address, lineage.ID())
	if err != nil {
		return nil, err
	}
	if _, err := a.Marker(ctx); err != nil { // an empty mount point must not pass for an empty log
		return nil, err
	}
	reader := archive.NewReader(a, lineage)
	_, err = reader.FindEras(ctx)
	return &archived{reader}, err
}

// read returns nothing if the archive has no sound copy of the block.
func (a *archived) read(ctx context.Context, from ledger.Height) (*ledger.Span, error) {
	span, err := a.reader.Read(ctx, from, archivedBytes)
	if archive.Lacks(err) {
		return nil, nil
	}
	return span, err
}

func (a *archived) starts(ctx context.Context) (starts []start, err error) {
	names, err := a.reader.Snapshots(ctx)
	for _, name := range names {
		starts = append(starts, start{name.High, func() (*state.Snapshot, error) { return a.reader.Snapshot(ctx, name) }})
	}
	return starts, err
}
