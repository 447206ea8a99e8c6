package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/health"
	"example.com/kestrel/ledger"
)

// This file gets the proofs by which package health judges the nodes' statuses.

// A report is a [health.Report], with how it was got.
type report struct {
	view
	health.Report
	took   time.Duration
	lacked []ledger.Header // blocks of its proof of a fork, which cannot be checked without their charters
}

// reports are the answers to one call for the status.
type reports struct {
	client    *statusReader
	answered  func() // is called at each
	all       []*report
	unreached map[string]bool // by name: the call failed, or was given up on
	lastTry   bool            // no later gathering will wait for a witness
}

// health returns the answers so far, to be judged.
func (rs *reports) health() *health.Reports {
	d := rs.client.nodes
	judged := &health.Reports{
		Lineage: rs.client.verifier.lineage, Unreached: rs.unreached,
		EnoughHospitals: d.enoughHospitals, AcceptorHospitals: d.acceptorHospitals, MostAcceptors: d.mostAcceptors, AreAcceptors: d.areAcceptors,
	}
	for _, r := range rs.all {
		judged.All = append(judged.All, &r.Report)
	}
	return judged
}

// gatherStatus returns the best view, less whatever the others do not bear out. If all is well and thorough is set, it asks the members with no seat too.
func (c *statusReader) gatherStatus(ctx context.Context, answered func(), thorough bool) (*health.Verdict, error) {
	began := time.Now()
	rs := &reports{client: c, answered: answered}
	if err := rs.gather(ctx); err != nil {
		return nil, err
	}
	if copied := rs.copyForkedLines(ctx) || rs.proveFresh(ctx); copied {
		rs = &reports{client: c, answered: answered, lastTry: true} // the answers have grown old meanwhile
		if err := rs.gather(ctx); err != nil {
			return nil, err
		}
		rs.proveFresh(ctx)
	} else if verdict, _ := rs.health().Judge(); verdict.AwaitsWitness && await.Sleep(ctx, witnessDelay-time.Since(began)) {
		again := &reports{client: c, answered: answered, lastTry: true}
		if again.gather(ctx) == nil && !again.proveFresh(ctx) && ctx.Err() == nil {
			rs = again
		}
	}
	rs.checkForks(ctx)
	status, _ := rs.health().Judge()
	claimed := slices.ContainsFunc(rs.all, func(r *report) bool { return r.value.GetFresh() })
	if claimed && !status.Fresh && !status.Fork && ctx.Err() != nil && !rs.health().MostAnswered() { // the caller's timeout is no proof of a lost quorum
		return nil, ended(ctx, errors.New("a node says that it has a quorum, and there was no time to confirm that: allow longer"))
	}
	if thorough && status.Healthy {
		rs.askRelayed(ctx, status, rs.relayedMembers())
	} else if doubted := status.InDoubt(); len(doubted) > 0 {
		rs.askRelayed(ctx, status, slices.DeleteFunc(rs.relayedMembers(), func(m memberAt) bool { return !doubted[m.name] }))
	}
	status.JudgeHospitals()
	return status, nil
}

// copyForkedLines fetches the charters that a proof of a fork leaves out, if they are many. It reports whether it got any.
func (rs *reports) copyForkedLines(ctx context.Context) (copied bool) {
	if slices.ContainsFunc(rs.all, func(r *report) bool { return r.ProvedFork }) {
		return false
	}
	f := rs.client.verifier.fetcher
	for _, r := range rs.all {
		for _, h := range r.lacked {
			before, _ := f.copyState()
			asking, cancel := context.WithTimeout(ctx, asideTimeout)
			err := f.fetch(asking, r.node.link(), h.Charter, h.Round)
			cancel()
			if err != nil {
				f.awaitCopy(ctx, before)
			}
			copied = copied || f.lineage.Charter(h.Charter) != nil
		}
	}
	return copied
}

// proveFresh has a nonce committed for each claim of a quorum that is not borne out, or that names other acceptors than the charter.
// The commit brings its charter. If that ends a long lineage, it waits for the copy, which any of those nodes may send, and says so. A proof of a fork does not wait.
func (rs *reports) proveFresh(ctx context.Context) (copied bool) {
	c := rs.client
	forked := slices.ContainsFunc(rs.all, func(r *report) bool { return r.ProvedFork })
	copies, _ := c.verifier.fetcher.copyState()
	failed := false
	for _, r := range rs.all {
		if !r.value.GetFresh() || rs.health().Fresh(&r.Report) && c.nodes.areAcceptors(r.value.GetAcceptors()) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, max(asideTimeout, 2*r.took))
		_, err := c.verifier.end(asking, r.node.link(), true)
		cancel()
		r.ProvedFresh = err == nil
		failed = failed || err != nil
	}
	return failed && !forked && c.verifier.fetcher.awaitCopy(ctx, copies)
}

// checkForks tells a fork of which one branch goes on from one that a recovery has ended. A fresh head shows the present era.
func (rs *reports) checkForks(ctx context.Context) {
	c := rs.client
	commits := func(r *report) bool {
		if r.ProvedFresh || !r.value.GetFresh() {
			return r.ProvedFresh
		}
		asking, cancel := context.WithTimeout(ctx, max(asideTimeout, 2*r.took))
		defer cancel()
		_, err := c.verifier.end(asking, r.node.link(), true)
		return err == nil || errors.Is(err, ErrForked) // a client that has met a fork takes no head, so the proof must stand
	}
	if !slices.ContainsFunc(rs.all, func(r *report) bool { return r.ProvedFork }) || !slices.ContainsFunc(rs.all, commits) {
		return
	}
	for _, r := range rs.all {
		r.LiveFork = r.ProvedFork && c.askProofOfFork(ctx, r.node, c.verifier.lineage.Latest()) == nil
	}
}

func (c *statusReader) newReport(ctx context.Context, v view) *report {
	e := &v.node.info.Enrolment
	r := &report{view: v, Report: health.Report{Name: v.node.name(), From: &enrol.Identity{Key: e.Key, Hospital: e.Hospital}, Status: v.value, At: time.Now()}}
	var head ledger.Commit
	if v.err == nil && !c.nodes.areAcceptors(v.value.GetAcceptors()) && ledger.Unmarshal(v.value.GetCommit(), &head) == nil && len(head.Proposals) > 0 {
		c.discovery.learnCharter(ctx, v.node.link(), head.Proposals[len(head.Proposals)-1].Charter)
	}
	if v.err == nil && v.value.GetFork() {
		v.value.Fresh = false // a halted node commits nothing
		era := c.verifier.lineage.Latest()
		err := c.askProofOfFork(ctx, v.node, era)
		if lack, ok := errors.AsType[*lackError](err); ok {
			r.lacked = lack.blocks
		}
		r.ProvedFork = err == nil
		r.ShowedFork = r.ProvedFork || era > 0 && c.askProofOfFork(ctx, v.node, 0) == nil
	}
	r.Proofs = c.checkConvictions(v.value)
	return r
}

// checkConvictions returns a status's proofs, up to the first that is bad or names no one new. So a liar cannot have many checked.
func (c *statusReader) checkConvictions(s *api.StatusResponse) (proofs ledger.Verdict) {
	unproved := slices.Clone(s.GetConvicted())
	for _, encoded := range s.GetProofs() {
		p := new(ledger.Proof)
		if ledger.Unmarshal(encoded, p) != nil || !slices.ContainsFunc(unproved, p.Names) || c.verifier.lineage.CheckProof(p) != nil {
			break
		}
		proofs = append(proofs, p)
		unproved = slices.DeleteFunc(unproved, p.Names)
	}
	return proofs
}

// askProofOfFork requires two commits that conflict, both in the given era or a later one.
func (c *statusReader) askProofOfFork(ctx context.Context, n *node, era uint64) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	lineage := c.verifier.lineage.Branch()
	res, err := n.link().Head(ctx, &api.HeadRequest{Seen: [][]byte{ledger.Marshal(new(lineage.Start().Header))}})
	if err != nil {
		return err
	}
	commits, err := audit.ReadExhibit(lineage, res.GetExhibit())
	if errors.Is(err, ledger.ErrUnknownCharter) {
		return &lackError{err, lackedBlocks(lineage, res.GetExhibit())}
	}
	commits = slices.DeleteFunc(commits, func(c *ledger.Commit) bool { return audit.Era(c) < era }) // any that a recovery gave up conflicts with the log
	if err == nil && audit.FindConflict(lineage, commits, commits, era) == nil {
		err = errors.New("it shows no conflict")
	}
	return err
}

// A lackError says that an exhibit rests on charters that the client lacks.
type lackError struct {
	error
	blocks []ledger.Header // unverified
}

// lackedBlocks returns the last blocks of an exhibit's two sides, if the lineage lacks their charters.
func lackedBlocks(lineage *ledger.Lineage, exhibit []byte) (blocks []ledger.Header) {
	_, _ = audit.ReadBundle(bytes.NewReader(exhibit), func(r audit.Record) { // they are only hints
		if r.Commit == nil || len(r.Commit.Proposals) == 0 || len(blocks) == len(audit.Conflict{}) {
			return
		}
		if last := r.Commit.Proposals[len(r.Commit.Proposals)-1].Header; lineage.Charter(last.Charter) == nil {
			blocks = append(blocks, last)
		}
	})
	return blocks
}

// namedStatus returns the status of the node that the caller has named. That is its word, unless it only repeats an acceptor's cry of a fork.
func (c *statusReader) namedStatus(ctx context.Context) (*health.Verdict, error) {
	views, err := c.views(ctx)
	if err != nil {
		return nil, err
	}
	s := views[0].value
	if n := views[0].node; s.GetFork() && relayed(n.view.Load()) && c.askProofOfFork(ctx, n, 0) != nil {
		s = &api.StatusResponse{Node: s.GetNode(), Problems: []string{"an acceptor has told " + s.GetNode() + " of a fork, and has shown no proof"}}
	}
	return health.OneWord(s), nil
}

// vetStatus gives a status the name in its node's certificate, and takes out whatever could steer a terminal.
func vetStatus(s *api.StatusResponse, n *node) {
	s.Node = cmp.Or(n.info.Enrolment.Name, s.GetNode())
	health.MakePrintable(s.ProtoReflect())
}
