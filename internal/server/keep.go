package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// A receipt does not wait for this node's own chain, and a corrupt leader can have a block certified and then drop it.
// So every commit that the node has from another passes through keep, before the node acts on it or passes it on. The
// node then holds the commit, as the Go client does, until its own chain or those of two hospitals have the block.
// If they have another, the log has forked: the node saves both commits and raises the alarm.
//
// An acceptor's own chain is no exception. It tells the node's packer of a commit before it has synced the certificate, and after
// a crash that would leave a recovery no proof of what was acknowledged. So the packer's commits are held too (acceptors.go).

// settleEvery is how often the kept commits are compared with the node's own chain.
// It is short enough that other nodes seldom have to be asked about them.
const settleEvery = kept.ConfirmEvery / 4

var errNotInLog = errors.New("it sent a certified block that cannot be in this node's log")

// A commitKeeper verifies and keeps each commit that the node passes on, until the log is known to have that commit.
type commitKeeper struct {
	*host
	activity *activity
	cover    *coverer

	kept       *kept.Set
	earlier    kept.Ancestors
	keptFolder *kept.Folder
}

// keepFrom is keep for a commit that may name charters which the node lacks. It asks the commit's sender for them.
func (s *commitKeeper) keepFrom(ctx context.Context, from api.LogClient, commit *ledger.Commit) error {
	return s.synced(ctx, s.holdFrom(ctx, from, commit))
}

// holdFrom is keepFrom, but leaves the sync to its caller.
func (s *commitKeeper) holdFrom(ctx context.Context, from api.LogClient, commit *ledger.Commit) error {
	if err := s.fetchLineage(ctx, from, commit); err != nil {
		return err
	}
	if err := s.proveKept(ctx, from, commit); err != nil {
		return err
	}
	return s.hold(commit)
}

// proveKept requires that the latest era descend from each commit of an earlier one. Its sender must show that, unless this node's chain does.
func (s *commitKeeper) proveKept(ctx context.Context, from api.LogClient, commits ...*ledger.Commit) error {
	var blocks []*ledger.Header
	for _, c := range commits {
		if len(c.Proposals) == 0 {
			continue
		}
		last := &c.Proposals[len(c.Proposals)-1].Header
		if last.Round.Generation.Era() < s.lineage.Latest() && (s.gatewayOnly || !s.forkDetector.Holds(last)) {
			blocks = append(blocks, last)
		}
	}
	judge := func(head *ledger.Commit) error {
		if err := s.fetchLineage(ctx, from, head); err != nil {
			return err
		}
		return s.lineage.JudgeCommit(head)
	}
	return s.earlier.Prove(ctx, s.lineage, kept.Prover{LogClient: from, Judge: judge}, blocks...)
}

// keep judges another node's commit, and holds it if it may be acted on. It waits until the commit is synced.
func (s *commitKeeper) keep(ctx context.Context, commit *ledger.Commit) error {
	return s.synced(ctx, s.hold(commit))
}

// synced returns an error of holding commits, if there was one, and otherwise waits until they may be acted on.
func (s *commitKeeper) synced(ctx context.Context, held error) error {
	if held != nil {
		return held
	}
	return s.keptFolder.Append(ctx)
}

// hold is keep, but leaves the sync to its caller.
func (s *commitKeeper) hold(commit *ledger.Commit) error {
	if s.halted() {
		return errForked
	}
	if len(commit.Proposals) > audit.MaxCommitBlocks {
		return errors.New("it sent a commit that is too long to serve as evidence")
	}
	if err := s.lineage.JudgeCommit(commit); err != nil {
		return err
	}
	s.roster.seat(lastOf(commit))
	return s.holdJudged(commit)
}

// holdJudged is hold for a commit that needs no check.
func (s *commitKeeper) holdJudged(commit *ledger.Commit) error {
	if s.contradicts(kept.Last(commit)) {
		return errNotInLog
	}
	conflict := s.kept.Conflict(s.lineage, commit)
	era := s.lineage.Latest()
	if conflict != nil && conflict.Era() < era && audit.Era(commit) == era {
		s.setAside(era)
		conflict = s.kept.Conflict(s.lineage, commit)
	}
	if conflict != nil {
		s.raiseAlarm(conflict[:]...)
		return errNotInLog
	}
	return s.kept.Add(s.lineage, new(*commit)) // a copy, so as not to keep whatever the commit is a part of
}

// contradicts reports whether the node's own chain rules out a commit of one block. If so, it raises the alarm.
func (s *commitKeeper) contradicts(commit *ledger.Commit) bool {
	if s.gatewayOnly || s.forkDetector.Compare([]ledger.Header{commit.Proposals[0].Header}) == nil {
		return false
	}
	s.raiseAlarm(commit)
	return true
}

// raiseAlarm gives the fork detector commits that conflict with each other, or with the node's chain.
// The detector saves them and halts the node. A conflict in an earlier era is no news, since a recovery has dealt with it.
func (s *commitKeeper) raiseAlarm(commits ...*ledger.Commit) {
	lineage := s.keptLineage()
	if slices.ContainsFunc(commits, func(c *ledger.Commit) bool { return audit.Era(c) < lineage.Latest() }) {
		return
	}
	if err := s.forkDetector.Report(audit.Exhibit(lineage, commits...), nil); err != nil {
		s.logs.Do(func() { s.logger.Error("a commit conflicts with the log, and its evidence was refused", "err", err) })
	}
}

// keptLineage returns the node's lineage with the kept charters, which a crash may have taken from its store.
func (s *commitKeeper) keptLineage() *ledger.Lineage {
	lineage := s.lineage.Branch()
	s.kept.Teach(lineage)
	return lineage
}

// setAside moves the kept commits of the eras before the given one to a file that stays, for an audit.
func (s *commitKeeper) setAside(era uint64) {
	isOld := func(c *ledger.Commit) bool { return c != nil && audit.Era(c) < era }
	records := slices.DeleteFunc(s.kept.All(), func(r audit.Record) bool { return r.Commit != nil && !isOld(r.Commit) })
	if !slices.ContainsFunc(records, func(r audit.Record) bool { return isOld(r.Commit) }) {
		return
	}
	file, err := s.keptFolder.Save(fmt.Sprintf("before-era-%d", era), kept.Bundle(records))
	s.logs.Do(func() {
		s.logger.Warn("a recovery has given up blocks that this node passed on", "era", era, "evidence", file, "err", err)
	})
	s.kept.Forget(isOld)
}

// fetchLineage adds the charters that a commit needs. An anchor may lie between any two of its blocks.
func (s *commitKeeper) fetchLineage(ctx context.Context, from api.LogClient, commit *ledger.Commit) error {
	if len(commit.Proposals) == 0 {
		return errors.New("it sent a commit with no block")
	}
	for _, p := range slices.Backward(commit.Proposals) {
		if s.lineage.Charter(p.Charter) != nil {
			continue
		}
		err := s.fetchCharters(ctx, from, p, s.lineage.Before(p.Round))
		if errors.Is(err, ledger.ErrUnknownCharter) { // the latest charter here is of a round that was never built on
			err = s.fetchCharters(ctx, from, p, s.node.Status().Charter.Round)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchCharters adds the charters that lead to a proposal's, and are of rounds above after.
func (s *commitKeeper) fetchCharters(ctx context.Context, from api.LogClient, to ledger.Proposal, after ledger.Round) error {
	var charters []*ledger.Charter
	for more := true; more; {
		page, err := from.Lineage(ctx, &api.LineageRequest{Charter: to.Charter[:], After: ledger.Marshal(&after)})
		if err != nil {
			return fmt.Errorf("fetching the lineage: %v", err) //nolint:errorlint // its code is not the outcome of the caller's call
		}
		// A charter is kept only once a later one or the proposal names it, so the last of a page waits for the next.
		charters = charters[max(0, len(charters)-1):]
		for _, encoded := range page.GetCharters() {
			c := new(ledger.Charter)
			if ledger.Unmarshal(encoded, c) != nil || !after.Less(c.Round) {
				return errors.New("it sent a bad lineage")
			}
			charters = append(charters, c)
			after = c.Round
		}
		if err := s.node.Learn(ctx, charters, []ledger.Proposal{to}); err != nil {
			return err
		}
		more = page.GetMore() && len(page.GetCharters()) > 0
	}
	return nil
}

// keepSettling compares the kept commits with the node's own chain, until ctx ends.
func (s *commitKeeper) keepSettling(ctx context.Context) {
	ticker := time.NewTicker(settleEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			s.settle()
		}
	}
}

func (s *commitKeeper) settle() {
	waiting := s.kept.Waiting()
	era := s.lineage.Latest()
	if len(waiting) == 0 || s.halted() {
		return
	}
	s.node.Wake() // an idle spare would never reach them
	if rivals := s.kept.Rivals(); rivals != nil {
		s.raiseAlarm(rivals[:]...)
	}
	var held []*ledger.Commit
	for _, c := range waiting {
		block := &c.Proposals[0].Header
		switch {
		case s.forkDetector.Holds(block):
			held = append(held, c)
		case s.lineage.Overrider(block) != nil, s.contradicts(c) && audit.Era(c) < era:
			s.setAside(era)
		}
	}
	s.kept.Release(held)
}

// ownCall returns a context for calls that the node makes in its own name.
func (s *host) ownCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, callKey{}, &call{caller: s.credentials.Identity, sender: s.credentials.Identity})
}

// keepConfirming asks the acceptors in turn about commits that the node's own chain has not settled, until ctx ends.
// The node may hold no log, be behind, or lack those heights. Or the blocks may be above the end of an idle log.
func (s *commitKeeper) keepConfirming(ctx context.Context) {
	ctx = s.ownCall(ctx)
	ticker := time.NewTicker(kept.ConfirmEvery)
	defer ticker.Stop()
	timeout := await.NewTimeout(kept.ConfirmTimeout, kept.MaxConfirmTimeout)
	for turn := 0; ; time.Sleep(kept.ConfirmPause) {
		crowded := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.kept.Crowded():
			crowded = true
		}
		_, waited := s.kept.Backlog()
		acceptors := s.node.Acceptors()
		if waited < kept.ConfirmEvery && !crowded || len(acceptors) == 0 || s.halted() {
			continue
		}
		turn++
		to := s.upstream.reach(dealt(acceptors, s.upstream.rank(), turn/2)) // twice each, since only every other question is fresh
		asking, cancel := context.WithCancel(ctx)
		finish := timeout.Start(cancel)
		err := finish(s.confirmAt(asking, to, kept.Ask(turn, waited, crowded)))
		cancel()
		if err != nil {
			s.logger.Debug("kept commits were not confirmed", "acceptor", to.ClientAddress, "err", err)
		}
	}
}

func (s *commitKeeper) confirmAt(ctx context.Context, to api.LogClient, q kept.Question) error {
	sample := s.kept.Sample(q)
	request := &api.HeadRequest{Seen: sample.Seen(s.lineage), Confirm: q.Confirm}
	if q.Fresh {
		request.Nonce = make([]byte, len(ledger.Nonce{}))
		rand.Read(request.Nonce)
	}
	res, err := to.Head(ctx, request)
	if err != nil {
		return err
	}
	if len(res.GetExhibit()) > 0 {
		return s.judgeExhibit(ctx, to, res.GetExhibit(), sample.Commits)
	}
	var head ledger.Commit // it is not believed: only its headers are used, as links
	if err := cmp.Or(ledger.Unmarshal(res.GetCommit(), &head), sample.Link(&head, res.GetDescent())); err != nil {
		return err
	}
	witnesses := kept.Witnesses{Lineage: s.lineage, Barred: s.upstream.barred, Enough: 2}
	if s.oneHospitalVotes() {
		witnesses.Enough = 1
	}
	s.kept.Credit(sample, res.GetHeads(), witnesses)
	return nil
}

// judgeExhibit acts on the commits that another node has sent against the kept ones.
func (s *commitKeeper) judgeExhibit(ctx context.Context, from api.LogClient, exhibit []byte, ours []*ledger.Commit) error {
	lineage := s.keptLineage()
	theirs, err := kept.ReadExhibit(lineage, exhibit, func(c *ledger.Commit) error { return s.fetchLineage(ctx, from, c) })
	if err != nil {
		return err
	}
	era := lineage.Latest()
	conflict := cmp.Or(audit.FindConflict(lineage, ours, theirs, 0), audit.FindConflict(lineage, theirs, theirs, era))
	switch {
	case conflict == nil:
		return errors.New("it sent an exhibit that shows no conflict")
	case conflict.Era() >= era:
		return s.forkDetector.Report(audit.Exhibit(lineage, conflict[:]...), nil)
	}
	s.setAside(era)
	for _, c := range theirs { // so that a node with no log learns of the recovery
		err = cmp.Or(err, s.fetchLineage(ctx, from, c))
	}
	return err
}

func (s *commitKeeper) warnUnsaved(err error) {
	s.logger.Warn("the commits that this node passes on are not being saved, so a crash would lose them", "err", err)
}

func (s *commitKeeper) closeKept() {
	if _, err := s.keptFolder.Close(); err != nil {
		s.warnUnsaved(err)
	}
}
