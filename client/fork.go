package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

const (
	maxTold = 8 // nodes that are handed evidence; they tell the rest
)

// A ForkError is [ErrForked] with its evidence. Once a client has met one, all
// its appends and reads end with it.
type ForkError struct {
	// Abandoned says that the log has been recovered on another branch, so some of
	// what this client saw is no longer in it.
	Abandoned bool
	// Evidence is a bundle for `kestrel audit`. It holds no patient data.
	Evidence []byte
	// File is where the evidence was saved, in [Profile.KeptDir], or empty.
	File string

	conflict *audit.Conflict
	era      uint64 // the latest that the client knew of
}

func (e *ForkError) Unwrap() error { return ErrForked }

func (e *ForkError) Error() string {
	text := fmt.Sprintf("%v: %v; call an operator", ErrForked, e.conflict)
	if e.Abandoned {
		text = fmt.Sprintf("%v, and was recovered without a branch that this client saw, in era %d: %v; "+
			"have an operator list the orphaned appends before you start afresh", ErrForked, e.era, e.conflict)
	}
	if e.File != "" {
		text += "; the evidence is in " + e.File
	}
	return text
}

// compare requires that a verified commit can be in one log with those that are kept.
func (v *verifier) compare(commit *ledger.Commit) error {
	switch conflict := v.kept.Conflict(v.lineage, commit); {
	case conflict == nil:
		return nil
	case audit.Era(conflict[1]) < audit.Era(conflict[0]):
		return errStale
	default:
		return v.forked(conflict, audit.Era(conflict[1]) > conflict.Era())
	}
}

var errStale = errors.New("it is on a branch that a recovery has given up")

// readExhibit verifies an exhibit, with any charters that it leaves out fetched from its sender.
func (v *verifier) readExhibit(ctx context.Context, from link, exhibit []byte) ([]*ledger.Commit, error) {
	return kept.ReadExhibit(v.lineage, exhibit, func(c *ledger.Commit) error { return v.fetchCharters(ctx, from, c) })
}

// judge returns the error for an exhibit that a node sent in place of its head. If the exhibit
// does not prove a fork, the error only moves the client on to another node.
func (v *verifier) judge(ctx context.Context, from link, exhibit []byte, ours []*ledger.Commit) error {
	theirs, err := v.readExhibit(ctx, from, exhibit)
	if err != nil {
		return fmt.Errorf("it sent a bad proof: %w", err)
	}
	v.kept.Teach(v.lineage)
	if err := v.findAbandoned(ctx, from, ours, theirs); err != nil {
		return err
	}
	if err := v.followEras(ctx, from); err != nil {
		return err
	}
	ours = slices.DeleteFunc(slices.Clone(ours), v.isForgotten)
	era := audit.Era(ours...)
	conflict := cmp.Or(audit.FindConflict(v.lineage, ours, theirs, era), audit.FindConflict(v.lineage, theirs, theirs, era))
	overridden := slices.ContainsFunc(ours, v.isOverridden)
	if conflict == nil || conflict.Era() < v.lineage.Latest() && !overridden { // the second may be of a branch that the client never saw
		return errStale
	}
	// A node that was left halted shows the fork, and knows nothing of the recovery.
	return v.forked(conflict, audit.Era(theirs...) > conflict.Era() || overridden)
}

// forked returns the client's one ForkError, once its evidence is kept and the cluster told.
func (v *verifier) forked(conflict *audit.Conflict, abandoned bool) error {
	v.forking.Do(func() {
		v.kept.Teach(v.lineage)
		v.saved.add(v.lineage, conflict[0])
		v.saved.add(v.lineage, conflict[1])
		e := &ForkError{Abandoned: abandoned, Evidence: conflict.Bundle(v.lineage), conflict: conflict, era: v.lineage.Latest()}
		v.onFork(e)
		v.fork.Store(e)
	})
	return v.fork.Load()
}

// onFork saves the evidence with what is kept, and hands it to the cluster. If the log has been
// recovered, that evidence takes the place of what is kept, so that the next process can go on.
func (c *evidenceKeeper) onFork(e *ForkError) {
	e.File, _ = c.verifier.folder.Save("fork", e.Evidence) // the error holds the evidence too
	if e.File != "" && e.Abandoned {
		c.verifier.folder.Abandon()
	}
	_ = c.tell(c.sockets, &api.ReportRequest{Exhibit: e.conflict.Brief(c.verifier.lineage)}) // the caller has the evidence either way
}

// tell hands a report to several nodes, since any one may be the liar. It fails only if none takes it.
func (c *evidenceKeeper) tell(ctx context.Context, report *api.ReportRequest) error {
	ctx, cancel := context.WithTimeout(ctx, min(asideTimeout, cmp.Or(c.options.Timeout, asideTimeout)))
	defer cancel()
	nodes := c.nodes.best(anyNode)
	errs := make([]error, min(len(nodes), maxTold))
	var calls sync.WaitGroup
	for i := range errs {
		calls.Go(func() { _, errs[i] = nodes[i].link().Report(ctx, report) })
	}
	calls.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	for _, err := range errs {
		if final(callError(err)) {
			return callError(err)
		}
	}
	return noting(ErrUnavailable, cmp.Or(errs...))
}

// Report hands the cluster proofs that an audit found. Every node then refuses
// the keys that they convict of a lie. That stops no appends.
func (c *Client) Report(ctx context.Context, proofs ledger.Verdict) error {
	if err := c.verifier.lineage.CheckVerdict(proofs); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	// Any other proof holds a line of charters, and may be too long for a request. That must not shield a liar.
	reports := []*api.ReportRequest{{}}
	for _, p := range proofs {
		if p.Offence.Lie() {
			reports[0].Proofs = append(reports[0].Proofs, ledger.Marshal(p))
		} else {
			reports = append(reports, &api.ReportRequest{Proofs: [][]byte{ledger.Marshal(p)}})
		}
	}
	for i, report := range reports {
		if len(report.Proofs) == 0 {
			continue
		}
		if err := c.evidence.tell(ctx, report); err != nil && i > 0 {
			return fmt.Errorf("the cluster has every proof of a lie, but not that of an old disk, which bars no key: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// startFrom makes the highest commit in an earlier client's evidence this client's head.
func (v *verifier) startFrom(bundle io.Reader) error {
	var highest *ledger.Commit
	_, err := audit.ReadBundle(bundle, func(r audit.Record) {
		switch c := r.Commit; {
		case r.Charter != nil:
			_ = v.lineage.Add(r.Charter) // if a bad one matters, CheckCommit fails below
		case kept.IsWhole(c) && tipOf(c).Height > tipOf(highest).Height:
			highest = c
		}
	})
	if err != nil || highest == nil {
		return err
	}
	if err := v.lineage.CheckCommit(highest); err != nil {
		return fmt.Errorf("%w: the earlier evidence is damaged, or of another log: %w", ErrInvalid, err)
	}
	v.kept.Insist(highest)
	v.given = true
	v.headCommit = kept.Last(highest)
	v.head = v.headCommit.Proposals[0].Header
	return nil
}
