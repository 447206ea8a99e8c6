package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// Operators stop and erase machines by the status, so it is no one node's word. The client asks every member with a seat, and believes
//
//   - that there is a quorum from most acceptors, of two hospitals, or from a block that follows its own nonce;
//   - that the log has forked only from a proof; and who is convicted only from a proof that two hospitals say is still to be dealt with;
//   - that a node leads only if another hospital's node names it, with the same groups, and its acceptors are the charter's;
//   - that the cluster is healthy from such a leader or from two hospitals, and only if two are fresh and every seated member has answered for itself.
//
// Followers repeat their leader's verdict, so only their own answers can check it. Those also bound how many more failures it can take.
//
// The client's charter may be old, and seat keys that have since been thrown out with their machines. So before it says that all is well,
// or that anyone is convicted, it waits for all that charter's acceptors. Any honest one among them names a later charter.

// A report is one node's status, with what the client has checked of it.
type report struct {
	view
	took         time.Duration
	provedFork   bool            // in the latest era that the client knows
	showedFork   bool            // in any era
	lacked       []ledger.Header // blocks of its proof of a fork, which cannot be checked without their charters
	proofs       ledger.Verdict
	provedFresh  bool
	provedHeight *bool // nil until it matters
	liveFork     bool  // its proof holds in the era that has just committed a nonce, so that commit is on a branch
}

// reports are the answers to one call for the status.
type reports struct {
	client   *Client
	answered func() // is called at each
	all      []*report
}

// gatherStatus returns the best view, less whatever the others do not bear out.
func (c *Client) gatherStatus(ctx context.Context, answered func()) (*api.StatusResponse, error) {
	rs := &reports{client: c, answered: answered}
	if err := rs.gather(ctx); err != nil {
		return nil, err
	}
	if copied := rs.copyForkedLines(ctx) || rs.proveFresh(ctx); copied {
		rs = &reports{client: c, answered: answered} // the answers have grown old meanwhile
		if err := rs.gather(ctx); err != nil {
			return nil, err
		}
		rs.proveFresh(ctx)
	}
	rs.checkForks(ctx)
	status, _ := rs.judge()
	return status, nil
}

// copyForkedLines fetches the charters that a proof of a fork leaves out, if they are many. It reports whether it got any.
func (rs *reports) copyForkedLines(ctx context.Context) (copied bool) {
	if slices.ContainsFunc(rs.all, func(r *report) bool { return r.provedFork }) {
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
	forked := slices.ContainsFunc(rs.all, func(r *report) bool { return r.provedFork })
	copies, _ := c.verifier.fetcher.copyState()
	failed := false
	for _, r := range rs.all {
		if !r.value.GetFresh() || rs.fresh(r) && c.nodes.areAcceptors(r.value.GetAcceptors()) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, max(asideTimeout, 2*r.took))
		_, err := c.verifier.end(asking, r.node.link(), true)
		cancel()
		r.provedFresh = err == nil
		failed = failed || err != nil
	}
	return failed && !forked && c.verifier.fetcher.awaitCopy(ctx, copies)
}

// checkForks tells a fork of which one branch goes on from one that a recovery has ended. A fresh head shows the present era.
func (rs *reports) checkForks(ctx context.Context) {
	c := rs.client
	commits := func(r *report) bool {
		if r.provedFresh || !r.value.GetFresh() {
			return r.provedFresh
		}
		asking, cancel := context.WithTimeout(ctx, max(asideTimeout, 2*r.took))
		defer cancel()
		_, err := c.verifier.end(asking, r.node.link(), true)
		return err == nil || errors.Is(err, ErrForked) // a client that has met a fork takes no head, so the proof must stand
	}
	if !slices.ContainsFunc(rs.all, func(r *report) bool { return r.provedFork }) || !slices.ContainsFunc(rs.all, commits) {
		return
	}
	for _, r := range rs.all {
		r.liveFork = r.provedFork && c.askProofOfFork(ctx, r.node, c.verifier.lineage.Latest()) == nil
	}
}

func (c *Client) newReport(ctx context.Context, v view) *report {
	r := &report{view: v}
	var head ledger.Commit
	if v.err == nil && !c.nodes.areAcceptors(v.value.GetAcceptors()) && ledger.Unmarshal(v.value.GetCommit(), &head) == nil && len(head.Proposals) > 0 {
		c.learnCharter(ctx, v.node.link(), head.Proposals[len(head.Proposals)-1].Charter)
	}
	if v.err == nil && v.value.GetFork() {
		v.value.Fresh = false // a halted node commits nothing
		era := c.verifier.lineage.Latest()
		err := c.askProofOfFork(ctx, v.node, era)
		if lack, ok := errors.AsType[*lackError](err); ok {
			r.lacked = lack.blocks
		}
		r.provedFork = err == nil
		r.showedFork = r.provedFork || era > 0 && c.askProofOfFork(ctx, v.node, 0) == nil
	}
	r.proofs = c.checkConvictions(v.value)
	return r
}

// checkConvictions returns a status's proofs, up to the first that is bad or names no one new. So a liar cannot have many checked.
func (c *Client) checkConvictions(s *api.StatusResponse) (proofs ledger.Verdict) {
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
func (c *Client) askProofOfFork(ctx context.Context, n *node, era uint64) error {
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

// agreed reports whether nodes of enough hospitals say so. Only those that a verified charter seats count:
// a node that is relayed to only repeats an acceptor, and a liar may list a discarded key as a member.
func (rs *reports) agreed(says func(*api.StatusResponse) bool) bool {
	return rs.client.nodes.acceptorHospitals(rs.sayers(says)) >= rs.client.nodes.enoughHospitals()
}

// sayers lists the nodes that say so. It goes by key, since a node at an alias has no view.
func (rs *reports) sayers(says func(*api.StatusResponse) bool) (sayers []*enrol.Identity) {
	for _, r := range rs.all {
		if e := &r.node.info.Enrolment; says(r.value) {
			sayers = append(sayers, &enrol.Identity{Key: e.Key, Hospital: e.Hospital})
		}
	}
	return sayers
}

// fresh takes the word of no fewer keys than could certify a nonce.
func (rs *reports) fresh(r *report) bool {
	says := (*api.StatusResponse).GetFresh
	return r.value.GetFresh() && (r.provedFresh || rs.agreed(says) && rs.client.nodes.mostAcceptors(rs.sayers(says)))
}

// forked takes the proof of an earlier era's fork only if two hospitals are still halted.
func (rs *reports) forked(r *report) bool {
	shown := slices.ContainsFunc(rs.all, func(r *report) bool { return r.showedFork })
	return r.value.GetFork() && (r.provedFork || shown && rs.agreed((*api.StatusResponse).GetFork))
}

// convicted takes two hospitals beside the proof, which outlives the revocation of its culprit.
func (rs *reports) convicted(name string) bool {
	proves := func(r *report) bool {
		return slices.ContainsFunc(r.proofs, func(p *ledger.Proof) bool { return p.Names(name) })
	}
	return slices.ContainsFunc(rs.all, proves) && rs.agreed(func(s *api.StatusResponse) bool { return slices.Contains(s.GetConvicted(), name) })
}

// backed reports whether another hospital has the same leader and groups as a report, and the charter has the same acceptors.
func (rs *reports) backed(r *report) bool {
	return rs.client.nodes.areAcceptors(r.value.GetAcceptors()) && rs.agreed(func(s *api.StatusResponse) bool {
		return s.GetLeader() == r.value.GetLeader() && slices.Equal(s.GetAcceptors(), r.value.GetAcceptors()) && slices.Equal(s.GetMatchmakers(), r.value.GetMatchmakers())
	})
}

// merit is that of a view, after what is borne out. A claim that is not counts against its node.
func (rs *reports) merit(r *report) []uint64 {
	score := map[bool]uint64{true: 1}
	s := r.value
	boasts := s.GetFresh() != rs.fresh(r) || s.GetFork() != rs.forked(r)
	backed := rs.fresh(r) && rs.backed(r)
	return append([]uint64{score[r.liveFork], score[rs.fresh(r)], score[rs.forked(r)], score[!boasts], score[backed]}, merit(s)...)
}

// judge returns the best report, less what is not borne out. It is settled if that is a leader's, convicts no one, and all of it stands.
func (rs *reports) judge() (_ *api.StatusResponse, settled bool) {
	best := slices.MaxFunc(rs.all, func(a, b *report) int { return slices.Compare(rs.merit(a), rs.merit(b)) })
	s := proto.CloneOf(best.value)
	s.Fresh = rs.fresh(best)
	s.Fork = rs.forked(best)
	if s.Fork != best.value.GetFork() {
		s.Problems = nil // they accuse whom it likes
	}
	s.Convicted = slices.DeleteFunc(s.Convicted, func(name string) bool { return !rs.convicted(name) })
	leader := s.Fresh && leads(s) && rs.backed(best)
	witnessed := rs.agreed((*api.StatusResponse).GetFresh) // or no height but the leader's could show that a member is behind
	s.Healthy = s.Healthy && s.Fresh && witnessed && rs.backed(best) && (leader || rs.agreed((*api.StatusResponse).GetHealthy))
	if !leader {
		s.Tolerates = nil
		s.Routine = false
	}
	if s.Fresh != best.value.GetFresh() || s.Healthy != best.value.GetHealthy() || len(s.Convicted) < len(best.value.GetConvicted()) {
		s.Problems = append(s.Problems, fmt.Sprintf("no second hospital bears out all that %s says", s.Node))
	}
	rs.countAnswers(s)
	settled = leader && len(s.Convicted) == 0 && proto.Equal(s, best.value)
	for _, r := range rs.all {
		if r.value.GetFork() && !rs.forked(r) {
			s.Problems = append(s.Problems, r.node.name()+" says that the log has forked, and has shown no proof of that in this era")
		}
	}
	return s, settled
}

// canVote reports whether a node, by its own word, has neither halted nor restarted since it got its seats, and is not cut off from the leader.
// One that has other acceptors than the verdict does is not speaking of the same seat.
func canVote(s, verdict *api.StatusResponse) bool {
	restarted := func(p *api.Peer) bool { return p.GetName() == s.GetNode() && p.GetAlive() && !p.GetCurrent() }
	inTouch := s.GetFresh() || s.GetLeader() == verdict.GetLeader()
	return inTouch && slices.Equal(s.GetAcceptors(), verdict.GetAcceptors()) && !s.GetFork() && !slices.ContainsFunc(s.GetPeers(), restarted)
}

// countAnswers has a status count on no seat whose node has not told this client that it can vote.
func (rs *reports) countAnswers(s *api.StatusResponse) {
	var silent []string
	claimed := s.GetTolerates()
	for _, group := range [][]string{s.GetAcceptors(), s.GetMatchmakers()} {
		spare := len(group) - (len(group)/2 + 1)
		for _, name := range group {
			if slices.ContainsFunc(rs.all, func(r *report) bool { return r.node.name() == name && canVote(r.value, s) }) {
				continue
			}
			spare--
			if !slices.Contains(silent, name) {
				silent = append(silent, name)
			}
		}
		if s.Tolerates != nil {
			s.Tolerates = new(min(s.GetTolerates(), uint32(max(spare, 0))))
		}
	}
	if len(silent) > 0 && (s.Healthy || s.GetTolerates() < claimed) {
		s.Healthy = false
		s.Routine = false
		s.Problems = append(s.Problems, fmt.Sprintf("%s counts on %s, which did not tell this client that it can vote: look at each, and at the way to its client port", s.Node, strings.Join(silent, ", ")))
	}
	rs.checkCopies(s)
}

// checkCopies has a status call no cluster healthy while an acceptor says that its own copy is short.
func (rs *reports) checkCopies(s *api.StatusResponse) {
	if !s.Healthy {
		return
	}
	for _, name := range s.GetAcceptors() {
		for _, r := range rs.all {
			if r.node.name() != name {
				continue
			}
			if problem := rs.shortCopy(r.value, s.Node); problem != "" {
				s.Healthy = false
				s.Routine = false
				s.Problems = append(s.Problems, problem)
				break
			}
		}
	}
}

// shortCopy says so if a node, by its own word, is not whole, or could not catch up with the others in the time of a status.
// It takes a commit or two hospitals to show that the others are ahead. One node's word still keeps the status from saying that all is well.
func (rs *reports) shortCopy(s *api.StatusResponse, judge string) string {
	short := func(p *api.Peer) bool { return p.GetName() == s.GetNode() && p.GetAlive() && !p.GetWhole() }
	ahead := func(o *api.StatusResponse) bool {
		return !s.GetFresh() && o.GetFresh() && o.GetHeight() > s.GetHeight()
	}
	proves := func(r *report) bool { return ahead(r.value) && rs.provesHeight(r) }
	claimant := slices.IndexFunc(rs.all, func(r *report) bool { return ahead(r.value) })
	switch {
	case slices.ContainsFunc(s.GetPeers(), short), claimant >= 0 && (rs.agreed(ahead) || slices.ContainsFunc(rs.all, proves)):
		return fmt.Sprintf("%s says that it lacks some history, though %s finds no fault: erase no disk while it says so", s.GetNode(), judge)
	case claimant >= 0:
		r := rs.all[claimant]
		return fmt.Sprintf("%s alone says that the log has reached block %d, and this client could not verify that: ask again before you erase a disk", r.node.name(), r.value.GetHeight())
	}
	return ""
}

// provesHeight reports whether a status has a valid commit of the height that it gives.
func (rs *reports) provesHeight(r *report) bool {
	if r.provedHeight == nil {
		var head ledger.Commit
		sound := ledger.Unmarshal(r.value.GetCommit(), &head) == nil && len(head.Proposals) <= audit.MaxCommitBlocks && rs.client.verifier.lineage.JudgeCommit(&head) == nil
		r.provedHeight = new(sound && uint64(head.Certificate.Tip.Height) == r.value.GetHeight())
	}
	return *r.provedHeight
}

// namedStatus returns the status of the node that the caller has named. That is its word, unless it only repeats an acceptor's cry of a fork.
func (c *Client) namedStatus(ctx context.Context) (*api.StatusResponse, error) {
	views, err := c.views(ctx)
	if err != nil {
		return nil, err
	}
	s := views[0].value
	if n := views[0].node; s.GetFork() && relayed(n.view.Load()) && c.askProofOfFork(ctx, n, 0) != nil {
		return &api.StatusResponse{Node: s.GetNode(), Problems: []string{"an acceptor has told " + s.GetNode() + " of a fork, and has shown no proof"}}, nil
	}
	return s, nil
}

// vetStatus gives a status the name in its node's certificate, and takes out whatever could steer a terminal.
func vetStatus(s *api.StatusResponse, n *node) {
	s.Node = cmp.Or(n.info.Enrolment.Name, s.GetNode())
	makePrintable(s.ProtoReflect())
}

func makePrintable(m protoreflect.Message) {
	clean := func(field protoreflect.FieldDescriptor, v protoreflect.Value) protoreflect.Value {
		if field.Message() != nil {
			makePrintable(v.Message())
		} else if field.Kind() == protoreflect.StringKind {
			return protoreflect.ValueOfString(strings.Map(printable, v.String()))
		}
		return v
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		if !field.IsList() {
			m.Set(field, clean(field, v))
			return true
		}
		for i := range v.List().Len() {
			v.List().Set(i, clean(field, v.List().Get(i)))
		}
		return true
	})
}

func printable(r rune) rune {
	if unicode.IsPrint(r) {
		return r
	}
	return ' '
}
