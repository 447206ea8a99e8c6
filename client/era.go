package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// ErrNewEra reports that the consortium has restarted the log from what survived of it. See [EraError].
var ErrNewEra = errors.New("the log has begun a new era")

// An EraError is [ErrNewEra] with its particulars. A client that has used an earlier era ends all its appends and reads
// with one. Find out which of your entries from that position on are in the log, and then dial again.
type EraError struct {
	Era uint64
	// From is where the loss may begin: what this client verified before it is still in the log. It is 0 if the client cannot tell.
	From ledger.Position
	// Lost says that this client, or an earlier one with its profile, verified blocks that are given up.
	Lost bool
	// File is where the commits of those blocks were saved, in [Profile.KeptDir], or empty.
	File string

	end    ledger.Position // where the loss begins if the log had not forked
	shared ledger.Position // where it may begin if it had
	unsure bool            // the client cannot tell even the first
}

func (e *EraError) Unwrap() error { return ErrNewEra }

func (e *EraError) Error() string {
	text := fmt.Sprintf("%v: era %d goes on from position %d, and entries that were acknowledged at or after it may be lost", ErrNewEra, e.Era, e.end)
	if e.shared < e.end {
		text += fmt.Sprintf("; so may those from position %d on, if the log had forked, which this client cannot rule out", e.shared)
	}
	if e.unsure {
		text = fmt.Sprintf("%v: era %d has begun, and this client cannot tell from which position acknowledged entries may be lost", ErrNewEra, e.Era)
	}
	if e.Lost {
		text += "; this client had verified blocks that are given up"
	}
	if e.File != "" {
		text += ", whose commits are in " + e.File
	}
	return text
}

// Overridden returns what a new era has given up of what earlier clients with this profile verified, or nil.
// That does not end this client, which has only used the new era.
func (c *Client) Overridden() *EraError {
	c.verifier.mu.Lock()
	defer c.verifier.mu.Unlock()
	return c.verifier.overridden
}

// ended returns the error that ends all of the client's appends and reads, or nil.
func (v *verifier) ended() error {
	if fork := v.fork.Load(); fork != nil {
		return fork
	} else if era := v.newEra.Load(); era != nil {
		return era
	}
	return nil
}

// proveKept requires that the latest era descend from each block of an earlier one.
func (v *verifier) proveKept(ctx context.Context, from link, blocks ...*ledger.Header) error {
	judge := func(head *ledger.Commit) error { return v.judgeCommit(ctx, from, head) }
	return v.earlier.Prove(ctx, v.lineage, kept.Prover{LogClient: from, Judge: judge}, blocks...)
}

// followEras is leaveEra, once a node has shown whether the new era kept what this client has verified.
// That the client's head is below the recovery's base does not show it.
func (v *verifier) followEras(ctx context.Context, from link) error {
	latest := v.lineage.Latest()
	v.mu.Lock()
	head := v.headCommit
	leaving := v.used && latest > v.era
	v.mu.Unlock()
	if !leaving || head == nil {
		return v.leaveEra()
	}
	err := v.proveKept(ctx, from, &head.Proposals[0].Header)
	if shown, ok := errors.AsType[*kept.ExhibitError](err); ok {
		theirs, bad := v.readExhibit(ctx, from, shown.Exhibit)
		err = cmp.Or(bad, v.findAbandoned(ctx, from, []*ledger.Commit{head}, theirs), err)
	}
	if err != nil && !v.isOverridden(head) { // the answer may have brought a recovery that settles it
		return err
	}
	if r := v.overrider(head); r == nil || len(r.Proof) == 0 {
		v.proveTrail(ctx, from)
	}
	return v.leaveEra()
}

// findAbandoned returns a [*ForkError] if the node proves that the log kept a rival of one of our commits of an earlier era.
// Only a descent tells which of the two was kept: anyone can show the other.
func (v *verifier) findAbandoned(ctx context.Context, from link, ours, theirs []*ledger.Commit) error {
	for _, their := range theirs {
		for _, our := range ours {
			rival := &their.Proposals[0].Header
			if audit.Era(our) >= v.lineage.Latest() || v.isOverridden(our) || v.isOverridden(their) || !v.lineage.Diverge(&our.Proposals[0].Header, rival) {
				continue
			}
			if v.proveKept(ctx, from, rival) == nil && !v.isOverridden(our) && !v.isOverridden(their) {
				return v.forked(&audit.Conflict{our, their}, true)
			}
		}
	}
	return nil
}

// leaveEra leaves an old era, once the lineage has a later one's recovery. If that recovery
// followed a fork and gave up what the client holds, the comparison of commits reports it instead.
func (v *verifier) leaveEra() error {
	recoveries := v.lineage.AllRecoveries()
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(recoveries) == v.recoveries {
		return v.ended()
	}
	latest := recoveries[len(recoveries)-1]
	e := &EraError{Era: latest.Era(), end: latest.End, shared: latest.End}
	if heir := v.lineage.Heir(v.era); heir != nil && v.used {
		e.end = min(e.end, heir.End)
		if v.era > heir.Base.Round.Generation.Era() { // the log has gone on without this client's era, so it parts where that era began
			e.end = min(e.end, v.lineage.MostSurvived(v.era))
		}
	}
	if v.overridden != nil && v.lineage.Disowned(v.overridden.Era) {
		v.overridden = nil
	}
	records := v.kept.All()
	for _, record := range records {
		switch r := v.overrider(record.Commit); {
		case r == nil:
		case len(r.Proof) > 0:
			return nil
		default:
			from, sure := v.lineage.LostFrom(&record.Commit.Proposals[len(record.Commit.Proposals)-1].Header)
			e.end = min(e.end, from)
			e.shared = min(e.shared, v.sharedWith(r, record.Commit))
			e.unsure = e.unsure || !sure
			e.Lost = true
		}
	}
	e.From = min(e.end, e.shared)
	if v.used && e.Era > v.era { // this client is about to end, and has verified nothing below its lowest
		e.From = min(e.end, max(e.shared, v.trail.lowest))
	}
	if e.Lost {
		e.File, _ = v.folder.Save(fmt.Sprintf("before-era-%d", e.Era), kept.Bundle(records)) // the caller sees that there is no file
		v.kept.Forget(v.isOverridden)
		v.overridden = e
	}
	if v.used && e.Era > v.era || e.Lost && v.given { // the second asks for the same log
		v.newEra.CompareAndSwap(nil, e)
	}
	v.era = e.Era
	v.recoveries = len(recoveries)
	return v.ended()
}

// overrider returns the recovery that has given up a commit, if there is a commit and the client knows of such a recovery.
func (v *verifier) overrider(commit *ledger.Commit) *ledger.Recovery {
	if commit == nil {
		return nil
	}
	return v.lineage.Overrider(&commit.Proposals[len(commit.Proposals)-1].Header)
}

func (v *verifier) isOverridden(commit *ledger.Commit) bool { return v.overrider(commit) != nil }

// isForgotten reports whether the client has let go of the commit, since an era gave it up.
func (v *verifier) isForgotten(commit *ledger.Commit) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.overridden != nil && v.isOverridden(commit)
}
