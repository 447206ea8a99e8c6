package setup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/ledger"
)

// addOwnEvidence adds what the operator need not give: the forks in the proofs, and the lineage that the registrar has anchored.
func (c *Consortium) addOwnEvidence(r *Restoration) error {
	for _, proof := range r.Verdict {
		for _, record := range audit.ForkRecords(proof) {
			r.Evidence.Add(record)
		}
	}
	return r.Evidence.AddBundles(filepath.Dir(c.LineagePath()))
}

// weigh notes what the draft's evidence and pending blocks show.
func (r *Restored) weigh(draft *recovery.Draft) {
	proofs := draft.Unmended(r.Verdict)
	r.Forked = draft.Forked || len(proofs) > 0
	if draft.Proved.End() > r.Top.End() {
		r.Top = draft.Proved
	}
	// A lie may have forked nothing, and a plain start is then still a way on.
	r.Startable = draft.Startable && !slices.ContainsFunc(proofs, func(p *ledger.Proof) bool { return p.Fork != nil })
}

// checkLosses refuses to give up what a plain start would keep, or what is known to have been committed, unless the operator has chosen to.
// The base was proposed no sooner than earliest.
func (r *Restored) checkLosses(draft *recovery.Draft, earliest time.Time) error {
	if r.Startable && !r.GiveUpPending && len(r.Disown) > 0 {
		return errors.New("the folders hold pending entries that may have been acknowledged as the nodes halted. Whoever acknowledged one has its certificate: " +
			"give every node's folder with --keep, and every writer's PROFILE.kept folder with --evidence. " +
			"What is still pending then was never acknowledged: add --give-up-pending, and `kestrel orphans` lists it")
	} else if r.Startable && !r.GiveUpPending {
		return errors.New("these are the folders of most acceptors, and they hold pending entries that may have been acknowledged. " +
			"A plain start commits those, and a recovery would give them up: start the nodes, as in \"A lost quorum\" in the runbook. " +
			"If the log cannot go on that way, or the folders are old backups, add --give-up-pending")
	}
	if len(r.Damage.Bundles) > 0 && !r.GiveUpPending && !r.DeclareLost {
		return fmt.Errorf("%q have torn or damaged bytes, which may have proved later entries committed. Use another copy if there is one. "+
			"Failing that, give the hospitals' latest receipts with --evidence, and give up whatever those bytes proved with --give-up-pending", r.Damage.Bundles)
	}
	top := recovery.TimeOf(&r.Top)
	lost := max(top.Sub(r.BaseTime()), min(top.Sub(earliest), time.Since(earliest)))
	if r.Top.End() <= r.Base.End() || draft.AtCeiling || r.GiveUp > 0 && lost <= r.GiveUp {
		return nil
	}
	advice := "or keep what survives beyond the hole with --declare-lost"
	if r.Rival != nil {
		advice = "if they are of the archive's branch, which is another than the folders'"
	} else if r.Forked {
		advice = "or add the receipts or bundles that show them to be of the other branch"
	} else if r.DeclareLost {
		advice = "since --declare-lost cannot keep them"
	}
	if lost > top.Sub(r.BaseTime()) {
		advice += ". A fast clock may have dated that block, so the time is counted from the last block that is dated soundly"
	}
	return fmt.Errorf("the survivors give the log only as far as block %d, of %s, so the log would go back by %v, to position %d of at least %d. "+
		"Add other folders or the archive. Failing that, give up those entries with --give-up %v, %s",
		r.Base.Height, r.BaseTime().Format(time.RFC3339), lost.Round(time.Millisecond), r.Base.End(), r.Top.End(), max(lost, 0).Truncate(time.Second)+time.Second, advice)
}

// BaseTime returns when the last block that is kept was proposed.
func (r *Restored) BaseTime() time.Time { return recovery.TimeOf(&r.Base) }
