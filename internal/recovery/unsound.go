package recovery

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// No client is told which blocks a recovery has declared lost. But they are among those that each surviving folder
// should have had, and cannot give. So the log is asked for just those.

// noteUnsound notes where a folder cannot give blocks that it had to keep.
func (o *Orphans) noteUnsound(f *folder) error {
	if o.read == nil || f.excerpts != nil {
		return nil
	}
	owed := blockstore.Range{Low: f.owedFrom(o.lineage), High: min(f.Inventory().Top.Height, o.base.Height)}
	sound, err := f.readBack(context.Background(), owed)
	for _, hole := range sound.Holes(owed) {
		entries := client.Query{Before: o.base.End()}
		if before, err := f.proposal(hole.Low - 1); err == nil {
			entries.From = before.End()
		}
		if last, err := f.proposal(hole.High); err == nil {
			entries.Before = min(entries.Before, last.End())
		}
		o.unsound = append(o.unsound, entries)
	}
	return err
}

// owedFrom returns the lowest block that a recovery from the folder's snapshot would need.
func (f *folder) owedFrom(lineage *ledger.Lineage) ledger.Height {
	snapshot := f.found.Snapshot
	if snapshot == nil {
		return 1
	}
	b, err := f.ReadBlock(snapshot.Height)
	if err != nil {
		return 1
	}
	checkpoint, err := state.Open(b)
	if err != nil {
		return 1
	}
	s, err := snapshot.Restore(checkpoint, lineage)
	if err != nil {
		return 1
	}
	return max(min(s.Membership.KeepFrom, snapshot.Height), 1)
}

// noteDeclaredLosses names the positions that neither those folders nor the log can give, unless receipts have listed them.
func (o *Orphans) noteDeclaredLosses(ctx context.Context) error {
	receipted := map[ledger.Position]bool{}
	for _, r := range o.keptReceipts {
		receipted[r.Position] = true
	}
	lossless := declaredNoLoss(o.lineage.Recoveries(), o.era) // then a key that cannot ask the log need not fail
	if !lossless {
		o.noteUnchecked("if a recovery declared entries lost, only those that a receipt holds or a data folder lacks were looked for: see the blocks that it named")
	}
	for _, rest := range o.unsound {
		for rest.From < rest.Before {
			if o.scopedTo != "" && !lossless {
				o.noteGap("the key is scoped, so it cannot tell whether the log has what a folder lacks: use a key that may read the whole log")
				return nil
			}
			at, err := o.readThrough(ctx, rest)
			gone, isGone := errors.AsType[*client.GoneError](err)
			if !isGone && lossless && (o.scopedTo != "" || errors.Is(err, client.ErrDenied)) {
				o.noteUnchecked("this key cannot tell whether the log has all that a folder lacks: use a key that may read the whole log")
				if err != nil {
					return ctx.Err()
				}
			}
			if !isGone || gone.Next() <= at {
				if err != nil {
					o.noteGap("a folder lacks position %d, and the log could not be read there: %v", at, err)
				}
				break
			}
			rest.From = min(gone.Next(), rest.Before)
			for receipted[at] {
				at++
			}
			if at < rest.From {
				o.noteGap("no source has all the entries at positions %d to %d, which the log has given up: give their receipts", at, rest.From-1)
			}
		}
	}
	return ctx.Err()
}

func (o *Orphans) noteUnchecked(what string) {
	if !slices.Contains(o.unchecked, what) {
		o.unchecked = append(o.unchecked, what)
	}
}

// Unchecked says, in sentences, where List could not look for entries that the log has written off. No source shows that there are any.
func (o *Orphans) Unchecked() []string { return o.unchecked }

// declaredNoLoss reports whether the recoveries that led to an era are proved to have written nothing off.
// Each signs only the hash of its changes, so that can be told just of one whose sole change is to seat its nodes.
func declaredNoLoss(recoveries []*ledger.Recovery, era uint64) bool {
	for _, r := range recoveries {
		if r.Era() == era {
			return r.Changes == state.HashChanges([]state.Change{seating(r)}) && declaredNoLoss(recoveries, r.Base.Round.Generation.Era())
		}
	}
	return era == 0
}

// readThrough returns the position at which a read stopped.
func (o *Orphans) readThrough(ctx context.Context, entries client.Query) (next ledger.Position, _ error) {
	next = entries.From
	for e, err := range o.read(ctx, entries) {
		if err != nil {
			return next, err
		}
		next = e.Position + 1
	}
	return next, nil
}
