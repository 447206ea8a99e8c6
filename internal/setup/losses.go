package setup

import (
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/recovery"
)

// weigh notes what the draft's evidence and pending blocks show.
func (r *Restored) weigh(draft *recovery.Draft) {
	if draft.Proved.End() > r.Top.End() && !r.Forked {
		r.Top = draft.Proved
	}
	r.Startable = draft.Startable && !r.Forked
}

// checkLosses refuses to give up what a plain start would keep, or what is known to have been committed, unless the operator has chosen to.
func (r *Restored) checkLosses(draft *recovery.Draft) error {
	if r.Startable && !r.GiveUpPending {
		return errors.New("these are the folders of most acceptors, and they hold pending entries that may have been acknowledged. " +
			"A plain start commits those, and a recovery would give them up: start the nodes, as in \"A lost quorum\" in the runbook. " +
			"If the log cannot go on that way, or the folders are old backups, add --give-up-pending")
	}
	lost := time.Duration(r.Top.Time-r.Base.Time) * time.Millisecond
	if r.Top.End() <= r.Base.End() || draft.AtCeiling || r.GiveUp > 0 && lost <= r.GiveUp {
		return nil
	}
	advice := "or keep what survives beyond the hole with --declare-lost"
	if r.Rival != nil {
		advice = "if they are of the archive's branch, which is another than the folders'"
	} else if r.DeclareLost {
		advice = "since --declare-lost cannot keep them"
	}
	return fmt.Errorf("the survivors give the log only as far as block %d, of %s, so the log would go back by %v, to position %d of at least %d. "+
		"Add other folders or the archive. Failing that, give up those entries with --give-up %v, %s",
		r.Base.Height, r.BaseTime().Format(time.RFC3339), lost.Round(time.Millisecond), r.Base.End(), r.Top.End(), max(lost, 0).Truncate(time.Second)+time.Second, advice)
}

// BaseTime returns when the last block that is kept was proposed.
func (r *Restored) BaseTime() time.Time { return time.UnixMilli(int64(r.Base.Time)).UTC() } //nolint:gosec // a time
