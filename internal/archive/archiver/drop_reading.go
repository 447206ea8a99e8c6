package archiver

import (
	"context"
	"errors"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A node reads back what it would drop of a segment. If that is no body, as is usual for a leader, it leaves the bodies to those who hold them.
// One body is enough to have them all read, since a segment is mended whole.

var errNeedsBodies = errors.New("the outlines alone will not do")

// A dropReading is one step of readBack.
type dropReading struct {
	keeper *Keeper
	from   ledger.Height
	alone  bool // it is for lookAlone, which notices a body that comes later
	step
	outlined disk.Ranges // read without their bodies; under the step's lock
}

// read takes several segments at once, but only one just above damage. Rot comes in runs, and a rotten segment wastes those read with it.
func (r *dropReading) read(ctx context.Context, status *paxos.Status, heights disk.Range) (next ledger.Height, err error) {
	k := r.keeper
	justBelow := disk.Range{Low: 1, High: heights.Low - 1}.Top(ledger.MaxSpanBlocks + 1) // the caller passes over so many after damage
	if k.Damaged().Overlaps(justBelow) {
		return k.readSomeWith(ctx, status, heights.Bottom(1), r.verifyOutlines) // failing that, it reads the segment whole
	}
	return k.readSomeWith(ctx, status, heights, r.verify)
}

func (r *dropReading) verify(ctx context.Context, n archive.Name) error {
	if err := r.verifyOutlines(ctx, n); !errors.Is(err, errNeedsBodies) {
		return err
	}
	return r.keeper.verifyOrBorrow(ctx, &r.step, n)
}

// verifyOutlines reads nothing of a segment of which the node may have a body.
func (r *dropReading) verifyOutlines(ctx context.Context, n archive.Name) error {
	blocks := disk.Range{Low: max(r.from, n.Low), High: n.High}
	if !r.alone || !r.keeper.config.LacksBodies(blocks) {
		return errNeedsBodies
	} else if _, err := r.keeper.reader.Get(ctx, n, archive.WithOutlines); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outlined = r.outlined.With(blocks)
	return nil
}
