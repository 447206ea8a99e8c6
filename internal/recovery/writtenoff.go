package recovery

import (
	"context"

	"example.com/kestrel/ledger"
)

// An entry that is written off keeps its place on the kept branch, so no source shows that it is lost. The log says which those are.

// noteDeclaredLosses names the positions before the era's base that the log has written off, unless receipts have listed them all.
func (o *Orphans) noteDeclaredLosses(ctx context.Context) error {
	if o.askGaps == nil {
		return nil
	}
	gaps, err := o.askGaps(ctx)
	if err != nil {
		o.noteGap("the log could not be asked which entries it has written off: %v", err)
		return ctx.Err()
	}
	o.discardedBefore = min(gaps.DiscardedBefore, o.base.End())
	receipted := map[ledger.Position]bool{}
	for _, r := range o.keptReceipts {
		receipted[r.Position] = true
	}
	for _, run := range gaps.Lost {
		run.Before = min(run.Before, o.base.End())
		for run.From < run.Before && receipted[run.From] {
			run.From++
		}
		for run.From < run.Before && receipted[run.Before-1] {
			run.Before--
		}
		if run.From < run.Before {
			o.noteGap("no receipt shows all the entries at positions %d to %d, which the log has written off: give their receipts", run.From, run.Before-1)
		}
	}
	return nil
}

// DiscardedBefore returns, after List, the position below which the log has let the entries from before the recovery go, or 0.
// At protocol version 6 that is the only trace of a declared loss.
func (o *Orphans) DiscardedBefore() ledger.Position { return o.discardedBefore }
