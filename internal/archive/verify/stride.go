package verify

import (
	"context"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A step that is quicker than quickStep doubles the next, and one that is slower than slowStep halves it.
const quickStep, slowStep = time.Second, 2 * time.Second

// A stride is how many blocks a task of filling takes side by side. It begins with one segment, and goes by how long each step takes.
// So a task queues at most a few seconds of work ahead of a store's uploads, however thin the link is.
type stride struct{ blocks int }

// step waits until the stores have room, and has the first of some blocks worked on. several is those that may be taken side by side.
// It is empty if a store has lately been behind. work returns the next block to work on.
func (s *stride) step(
	ctx context.Context, blocks ranges.Range, stores []*Store, work func(ctx context.Context, several ranges.Range) (ledger.Height, error),
) (ledger.Height, error) {
	ample := true
	for _, store := range stores {
		ample = store.archive.Yield(ctx) && ample
	}
	several := blocks
	switch {
	case archive.ClassOf(ctx) > archive.Spare:
	case ample:
		several = blocks.Bottom(max(s.blocks, 1))
	default:
		several.High = several.Low - 1
	}
	began := time.Now()
	next, err := bounded(archive.Yielded(ctx), func(ctx context.Context) (ledger.Height, error) { return work(ctx, several) })
	s.blocks = ranges.Range{Low: blocks.Low, High: max(next, 1) - 1}.Len()
	if took := time.Since(began); took < quickStep {
		s.blocks *= 2
	} else if took > slowStep {
		s.blocks /= 2
	}
	return next, err
}
