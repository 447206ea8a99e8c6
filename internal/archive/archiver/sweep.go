package archiver

import (
	"context"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// No node may have a gap's top, while one that was off holds blocks further down, or a backup has put some back.
// A sweep looks through the whole of each gap, so that only what is lost everywhere is left to write off.

// A sweep reads the rotten objects again, so it rests between these bounds. The runbook has operators wait a minute.
const (
	leastSweepRest   = 5 * time.Second
	longestSweepRest = 20 * time.Second
)

// sweep fails as [Keeper.mendDown] does.
func (k *Keeper) sweep(ctx context.Context, status *paxos.Status) error {
	for _, gap := range k.gaps(status) {
		for h := gap.Low; gap.Has(h); {
			h = k.lookAgain(ctx, h)
		}
	}
	for _, held := range k.config.Held() {
		for _, run := range within(k.gaps(status), held) {
			if err := k.mendHeld(ctx, status, run, run.High == held.High); err != nil {
				return err
			}
		}
	}
	return nil
}

// lookAgain closes the gap at a block if the archive has it. It returns where the next segment begins, or 0.
func (k *Keeper) lookAgain(ctx context.Context, h ledger.Height) ledger.Height {
	status, _ := k.tending()
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	if p, err := k.findMended(ctx, status, h); err == nil && k.archive.CheckMarker(ctx, status.Membership.Archive) == nil {
		k.closeGap(status, p.Name.Range)
		return p.Name.High + 1
	}
	next, _ := k.reader.After(ctx, h) // the next sweep meets any failure again
	return next
}

// mendHeld uploads each run of some lost blocks whose bodies are all on this disk.
// If they are the last that it has before a hole, it first tries with its peers: nodes that went off together each have a share.
func (k *Keeper) mendHeld(ctx context.Context, status *paxos.Status, heights disk.Range, beforeHole bool) error {
	if beforeHole {
		if err := k.mendDown(ctx, heights); err != nil {
			return err
		}
	}
	for heights.Len() > 0 && ctx.Err() == nil {
		own, entries := k.ownTop(heights.Top(segmentBlocks))
		heights.High = min(own.Low, heights.High) - 1
		if !entries { // empty blocks would only split the gap
			continue
		}
		for _, run := range within(k.gaps(status), own) {
			if err := k.mendDown(ctx, run); err != nil {
				return err
			}
		}
	}
	return nil
}

// ownTop returns the top of some blocks, as far down as their bodies are on this disk, and whether any has a pack.
func (k *Keeper) ownTop(heights disk.Range) (own disk.Range, entries bool) {
	for own = heights.Top(0); own.Low > heights.Low; own.Low-- {
		some, all := k.config.HasEntries(own.Low - 1)
		if !all {
			break
		}
		entries = entries || some
	}
	return own, entries
}
