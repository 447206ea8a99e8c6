// Package health judges a cluster by its nodes' statuses, and advises its operators. It makes no calls.
//
// Operators stop and erase machines by the status, so it is no one node's word. The client asks every member with a seat, and believes
//
//   - that there is a quorum from most acceptors, of two hospitals, or from a block that follows its own nonce;
//   - that the log has forked only from a proof; and who is convicted only from a proof that two hospitals say is still to be dealt with;
//   - that a node leads only if another hospital's node names it, with the same groups, and its acceptors are the charter's;
//   - that the cluster is healthy from such a leader or from two hospitals, and only if two are fresh and every seated member has answered for itself;
//   - that a member should be replaced only from that member, or from two hospitals that have seen its fault themselves (members.go).
//
// Followers repeat their leader's verdict, so only their own answers can check it. Those also bound how many more failures it can take.
//
// The client's charter may be old, and seat keys that have since been thrown out with their machines. So before it says that all is well,
// or that anyone is convicted, it waits for all that charter's acceptors. Any honest one among them names a later charter.
package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// A Report is one node's status, with what the client has checked of it.
type Report struct {
	Name   string
	From   *enrol.Identity
	Status *api.StatusResponse
	Proofs ledger.Verdict
	At     time.Time // when it came

	ProvedFresh bool
	ProvedFork  bool // in the latest era that the client knows
	ShowedFork  bool // in any era
	LiveFork    bool // its proof holds in the era that has just committed a nonce, so that commit is on a branch

	provedHeight *bool // nil until it matters
}

// Reports are the answers to one call for the status, and what the client's latest charter says of who gave them.
type Reports struct {
	All       []*Report
	Lineage   *ledger.Lineage
	Unreached map[string]bool // the names of those that the client has asked, and that have not answered

	EnoughHospitals   func() int                   // that must agree
	AcceptorHospitals func([]*enrol.Identity) int  // counts the hospitals of the acceptors among the nodes
	MostAcceptors     func([]*enrol.Identity) bool // the nodes include a majority
	AreAcceptors      func(names []string) bool    // all of them, and no others
}

// Agreed reports whether nodes of enough hospitals say so. Only those that a verified charter seats count:
// a node that is relayed to only repeats an acceptor, and a liar may list a discarded key as a member.
func (rs *Reports) Agreed(says func(*api.StatusResponse) bool) bool {
	return rs.AcceptorHospitals(rs.sayers(says)) >= rs.EnoughHospitals()
}

// sayers lists the nodes that say so. It goes by key, since a node at an alias has no view.
func (rs *Reports) sayers(says func(*api.StatusResponse) bool) (sayers []*enrol.Identity) {
	for _, r := range rs.All {
		if says(r.Status) {
			sayers = append(sayers, r.From)
		}
	}
	return sayers
}

// Fresh takes the word of no fewer keys than could certify a nonce.
func (rs *Reports) Fresh(r *Report) bool {
	says := (*api.StatusResponse).GetFresh
	return r.Status.GetFresh() && (r.ProvedFresh || rs.Agreed(says) && rs.MostAcceptors(rs.sayers(says)))
}

// forked takes the proof of an earlier era's fork only if two hospitals are still halted.
func (rs *Reports) forked(r *Report) bool {
	shown := slices.ContainsFunc(rs.All, func(r *Report) bool { return r.ShowedFork })
	return r.Status.GetFork() && (r.ProvedFork || shown && (rs.Agreed((*api.StatusResponse).GetFork) || rs.onlyHaltedAnswer()))
}

// onlyHaltedAnswer reports whether nodes of enough hospitals show a fork, and no acceptor of the latest charter answers unless it has halted too.
// That is what a client sees once it has learnt of an era that a drill began: the true log's acceptors are not in that era's charter.
func (rs *Reports) onlyHaltedAnswer() bool {
	hospitals := map[string]bool{}
	for _, r := range rs.All {
		if r.ShowedFork {
			hospitals[r.From.Hospital] = true
		}
	}
	running := rs.sayers(func(s *api.StatusResponse) bool { return !s.GetFork() })
	return len(hospitals) >= rs.EnoughHospitals() && rs.AcceptorHospitals(running) == 0
}

// convicted takes two hospitals beside the proof, which outlives the revocation of its culprit.
func (rs *Reports) convicted(name string) bool {
	proves := func(r *Report) bool {
		return slices.ContainsFunc(r.Proofs, func(p *ledger.Proof) bool { return p.Names(name) })
	}
	return slices.ContainsFunc(rs.All, proves) && rs.Agreed(func(s *api.StatusResponse) bool { return slices.Contains(s.GetConvicted(), name) })
}

// backed reports whether another hospital has the same leader and groups as a report, and the charter has the same acceptors.
func (rs *Reports) backed(r *Report) bool {
	return rs.AreAcceptors(r.Status.GetAcceptors()) && rs.Agreed(func(s *api.StatusResponse) bool {
		return s.GetLeader() == r.Status.GetLeader() && slices.Equal(s.GetAcceptors(), r.Status.GetAcceptors()) && slices.Equal(s.GetMatchmakers(), r.Status.GetMatchmakers())
	})
}

// merit is that of a view, after what is borne out. A claim that is not counts against its node.
func (rs *Reports) merit(r *Report) []uint64 {
	score := map[bool]uint64{true: 1}
	s := r.Status
	boasts := s.GetFresh() != rs.Fresh(r) || s.GetFork() != rs.forked(r)
	backed := rs.Fresh(r) && rs.backed(r)
	return append([]uint64{score[r.LiveFork], score[rs.Fresh(r)], score[rs.forked(r)], score[!boasts], score[backed]}, Merit(s)...)
}

// Judge returns the best report, less what is not borne out. It is settled if that is a leader's, convicts no one, and all of it stands.
func (rs *Reports) Judge() (_ *Verdict, settled bool) {
	best := slices.MaxFunc(rs.All, func(a, b *Report) int { return slices.Compare(rs.merit(a), rs.merit(b)) })
	s := proto.CloneOf(best.Status)
	s.Fresh = rs.Fresh(best)
	s.Fork = rs.forked(best)
	if s.Fork != best.Status.GetFork() {
		s.Problems = nil // they accuse whom it likes
	}
	s.Convicted = slices.DeleteFunc(s.Convicted, func(name string) bool { return !rs.convicted(name) })
	leader := s.Fresh && Leads(s) && rs.backed(best)
	witnessed := rs.Agreed((*api.StatusResponse).GetFresh) // or no height but the leader's could show that a member is behind
	s.Healthy = s.Healthy && s.Fresh && witnessed && rs.backed(best) && (leader || rs.Agreed((*api.StatusResponse).GetHealthy))
	if !leader {
		s.Tolerates = nil
		s.Routine = false
	}
	if s.Fresh != best.Status.GetFresh() || s.Healthy != best.Status.GetHealthy() || len(s.Convicted) < len(best.Status.GetConvicted()) {
		s.Problems = append(s.Problems, fmt.Sprintf("no second hospital bears out all that %s says", s.Node))
	}
	rs.countAnswers(s)
	settled = leader && len(s.Convicted) == 0 && proto.Equal(s, best.Status)
	for _, r := range rs.All {
		if r.Status.GetFork() && !rs.forked(r) {
			s.Problems = append(s.Problems, r.Name+" says that the log has forked, and has shown no proof of that in this era")
		}
	}
	verdict := newVerdict(s)
	open := rs.judgeClaims(verdict)
	rs.takeOwnWords(verdict)
	rs.addTroubles(verdict)
	rs.markLight(verdict)
	return verdict, settled && !open
}

// canVote reports whether a node, by its own word, has neither halted nor restarted since it got its seats, and is not cut off from the leader.
// One that has other acceptors than the verdict does is not speaking of the same seat.
func canVote(s, verdict *api.StatusResponse) bool {
	restarted := func(p *api.Peer) bool { return p.GetName() == s.GetNode() && p.GetAlive() && !p.GetCurrent() }
	inTouch := s.GetFresh() || s.GetLeader() == verdict.GetLeader()
	return inTouch && slices.Equal(s.GetAcceptors(), verdict.GetAcceptors()) && !s.GetFork() && !slices.ContainsFunc(s.GetPeers(), restarted)
}

// countAnswers has a status count on no seat whose node has not told this client that it can vote.
func (rs *Reports) countAnswers(s *api.StatusResponse) {
	var silent []string
	claimed := s.GetTolerates()
	for _, group := range [][]string{s.GetAcceptors(), s.GetMatchmakers()} {
		spare := len(group) - (len(group)/2 + 1)
		for _, name := range group {
			if slices.ContainsFunc(rs.All, func(r *Report) bool { return r.Name == name && canVote(r.Status, s) }) {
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
func (rs *Reports) checkCopies(s *api.StatusResponse) {
	if !s.Healthy {
		return
	}
	for _, name := range s.GetAcceptors() {
		for _, r := range rs.All {
			if r.Name != name {
				continue
			}
			if problem := rs.shortCopy(r.Status, s.Node); problem != "" {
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
func (rs *Reports) shortCopy(s *api.StatusResponse, judge string) string {
	short := func(p *api.Peer) bool { return p.GetName() == s.GetNode() && p.GetAlive() && !p.GetWhole() }
	ahead := func(o *api.StatusResponse) bool {
		return !s.GetFresh() && o.GetFresh() && o.GetHeight() > s.GetHeight()
	}
	proves := func(r *Report) bool { return ahead(r.Status) && rs.provesHeight(r) }
	claimant := slices.IndexFunc(rs.All, func(r *Report) bool { return ahead(r.Status) })
	switch {
	case slices.ContainsFunc(s.GetPeers(), short), claimant >= 0 && (rs.Agreed(ahead) || slices.ContainsFunc(rs.All, proves)):
		return fmt.Sprintf("%s says that it lacks some history, though %s finds no fault: erase no disk while it says so", s.GetNode(), judge)
	case claimant >= 0:
		r := rs.All[claimant]
		return fmt.Sprintf("%s alone says that the log has reached block %d, and this client could not verify that: ask again before you erase a disk", r.Name, r.Status.GetHeight())
	}
	return ""
}

// provesHeight reports whether a status has a valid commit of the height that it gives.
func (rs *Reports) provesHeight(r *Report) bool {
	if r.provedHeight == nil {
		var head ledger.Commit
		sound := ledger.Unmarshal(r.Status.GetCommit(), &head) == nil && len(head.Proposals) <= audit.MaxCommitBlocks && rs.Lineage.JudgeCommit(&head) == nil
		r.provedHeight = new(sound && uint64(head.Certificate.Tip.Height) == r.Status.GetHeight())
	}
	return *r.provedHeight
}

// MostAnswered reports whether most acceptors have given a report.
func (rs *Reports) MostAnswered() bool {
	return rs.MostAcceptors(rs.sayers(func(*api.StatusResponse) bool { return true }))
}

// Leads reports whether a node says that it leads.
func Leads(s *api.StatusResponse) bool { return s.GetLeader() == s.GetNode() }

// Merit lists what makes one view better than another, the weightiest first.
func Merit(s *api.StatusResponse) []uint64 {
	score := map[bool]uint64{true: 1}
	return []uint64{score[s.GetFresh()], score[s.GetFork()], score[s.GetCampaign() != nil], score[Leads(s)], s.GetHeight(), uint64(len(s.GetProblems()))}
}
