package forkdetector

import (
	"fmt"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// An Alarm is all that a node has proof of. It is replaced, never changed.
type Alarm struct {
	// Fork halts the node: a patient may have one order on each branch, and only
	// people can say which is to stand.
	Fork *audit.Conflict
	// Verdict alone halts nothing. If it did, any node could stop the log with a lie that forks nothing.
	Verdict ledger.Verdict

	exhibit   []byte       // of Fork
	convicted []ledger.Key // of a lie, and not merely of lost state
	heardEra  uint64       // the latest era in which anything is known to be committed
}

// Alarm returns all that the node has proof of. It is cheap, and never returns nil.
func (w *Detector) Alarm() *Alarm { return w.alarm.Load() }

// Barred reports whether a key is revoked or convicted. It is cheap.
func (w *Detector) Barred(key ledger.Key) bool {
	return slices.Contains(w.Alarm().convicted, key) || w.config.Status().Membership.IsRevoked(key)
}

// Findings returns what operators have yet to deal with: every finding while the
// node is halted, and otherwise the liars whose keys are not revoked.
func (a *Alarm) Findings(membership *state.Membership) []audit.Finding {
	return slices.DeleteFunc(audit.Findings(a.Verdict), func(f audit.Finding) bool {
		return a.Fork == nil && (!f.Offence.Lie() || membership.IsRevoked(f.Key))
	})
}

// Problems puts the alarm in sentences.
func (a *Alarm) Problems(membership *state.Membership) (problems []string) {
	switch {
	case a.Fork == nil:
	case a.heardEra > a.Fork.Era():
		problems = append(problems, fmt.Sprintf(api.OtherEraWarning+", as era %d. "+
			"If the consortium chose that, run `kestrel node recover` on this node. "+
			`If a drill or a mistake began the era, erase nothing, and disown it (docs/operate/runbook.md, "An era that nobody chose")`, a.heardEra))
	default:
		problems = append(problems, fmt.Sprintf(`FORK: %v; appends and reads are halted until it is recovered (docs/operate/runbook.md, "A fork")`, a.Fork))
	}
	for _, f := range a.Findings(membership) {
		problems = append(problems, fmt.Sprintf("%s: %s", f.Offence, f.Sentence))
	}
	return problems
}

// liesBeyond returns the proofs that convict someone other than the given nodes.
func (a *Alarm) liesBeyond(known []ledger.Key) ledger.Verdict {
	return slices.DeleteFunc(slices.Clone(a.Verdict), func(p *ledger.Proof) bool {
		return !p.Offence.Lie() || slices.Contains(known, p.Accused[0].Key)
	})
}

// add keeps each proof that says something new. A liar can sign without end, so only one is
// kept for each offence.
func (a *Alarm) add(proofs ledger.Verdict) {
	for _, p := range proofs {
		if a.Verdict.Covers(p) {
			continue
		}
		a.Verdict = append(slices.Clip(a.Verdict), p)
		if key := p.Accused[0].Key; p.Offence.Lie() && !slices.Contains(a.convicted, key) {
			a.convicted = append(slices.Clip(a.convicted), key)
		}
	}
}

// Report takes evidence from anyone, and raises the alarm if it holds. Either part may be empty. An error other than [ErrBusy] means
// that it was forged or malformed. It is verified before the lock is taken, so no sender can make another wait for long.
func (w *Detector) Report(exhibit []byte, proofs ledger.Verdict) error {
	return w.report(exhibit, proofs, nil)
}

func (w *Detector) report(exhibit []byte, proofs ledger.Verdict, descent []*ledger.Header) error {
	var fresh ledger.Verdict
	for _, p := range proofs {
		mayHalt := p.Fork != nil && w.Alarm().Fork == nil // even if the node has a proof against the same nodes
		if !mayHalt && w.Alarm().Verdict.Covers(p) || fresh.Covers(p) {
			continue
		} else if err := w.lineage.CheckProof(p); err != nil {
			return err
		}
		fresh = append(fresh, p)
	}
	theirs, err := audit.ReadExhibit(w.lineage, exhibit)
	if err != nil {
		return err
	}
	for _, p := range fresh {
		branches, err := w.branchesIn(p)
		if err != nil {
			return err
		}
		theirs = append(theirs, branches...)
	}
	w.judge(theirs, nil, fresh, descent)
	if w.Alarm().Fork == nil && !w.compareCommitsLater(theirs) {
		return ErrBusy
	}
	return nil
}

// branchesIn returns the commits of a proof's fork, and learns their charters, unless a recovery has dealt with that fork.
func (w *Detector) branchesIn(p *ledger.Proof) ([]*ledger.Commit, error) {
	if p.Fork == nil || (&audit.Conflict{&p.Fork.Dropped, &p.Fork.Kept}).Era() < w.era() {
		return nil, nil
	}
	var exhibit []byte
	for _, r := range audit.ForkRecords(p) {
		exhibit = audit.AppendRecord(exhibit, r)
	}
	return audit.ReadExhibit(w.lineage, exhibit)
}

// judge changes the alarm by verified evidence. Any sealed commits are the log's own, and are not on this disk.
func (w *Detector) judge(theirs, sealed []*ledger.Commit, fresh ledger.Verdict, descent []*ledger.Header) {
	w.judging.Lock()
	defer w.judging.Unlock()
	old := w.Alarm()
	next := *old
	next.add(fresh)
	next.heardEra = max(next.heardEra, audit.Era(theirs...))
	if next.Fork == nil {
		w.halt(&next, w.findConflict(theirs, next.heardEra, sealed...))
	} else if audit.Era(theirs...) > next.Fork.Era() {
		w.reconsider(&next, theirs, descent)
	}
	news := next.Fork != old.Fork || len(next.Verdict) > len(old.Verdict)
	w.unsaved = w.unsaved || news
	w.save(&next) // first, so that an alarm which anyone has seen outlasts a crash
	w.alarm.Store(&next)
	if news {
		w.announce()
	}
}

// findConflict looks for a conflict between their commits and the node's own blocks, which
// matters even if the log has since been recovered. Failing that, it looks among their commits.
func (w *Detector) findConflict(theirs []*ledger.Commit, heardEra uint64, sealed ...*ledger.Commit) *audit.Conflict {
	if len(theirs) == 0 {
		return nil
	}
	own := append(w.headCommit(), sealed...)
	for _, c := range theirs {
		if h := &c.Proposals[0].Header; w.Differs(h.Height, h.Hash()) {
			own = append(own, w.commitAt(h.Height)...)
		}
	}
	own = slices.DeleteFunc(own[:min(len(own), maxOwnHeads)], func(c *ledger.Commit) bool {
		err := w.lineage.CheckCommit(c)
		if err != nil {
			w.config.Logger.Warn("this node's own evidence is damaged", "err", err)
		}
		return err != nil
	})
	era := max(w.era(), heardEra)
	if c := audit.FindConflict(w.lineage, own, theirs, w.era()); c != nil {
		return c
	}
	current := slices.DeleteFunc(slices.Clone(theirs), func(c *ledger.Commit) bool { return audit.Era(c) < era })
	return audit.FindConflict(w.lineage, current, current, era)
}

// halt adds a conflict, if there is one, to an alarm that is not yet shared.
func (w *Detector) halt(a *Alarm, c *audit.Conflict) {
	if c != nil {
		a.Fork = c
		a.exhibit = audit.Exhibit(w.lineage, c[:]...)
		a.add(c.Verdict(w.lineage))
	}
}

// announce logs the alarm, and has Run send head gossip at once.
func (w *Detector) announce() {
	if problems := w.Alarm().Problems(w.config.Status().Membership); len(problems) > 0 {
		w.config.Logger.Error("ALARM", "problems", problems, "evidence", folderOf(w.config.DataDir))
	}
	w.news.Raise()
}
