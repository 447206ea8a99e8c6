package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
)

// Only the leader hears every member, and it may lie. So its word against a member is a claim, which the status shows and does not act on.
// The claim is borne out if the member admits to a fault, or if acceptors of two other hospitals have found it silent themselves.

// A Verdict is the status that the client believes.
type Verdict struct {
	*api.StatusResponse
	answeredAt map[string]time.Time // by the name of each member that has answered for itself
	faulty     map[string]bool      // the members against which the leader's claim is borne out
	unserved   []string             // the hospitals that have no node

	// AwaitsWitness says that a member is said to be down, has not answered, and is not yet missed by a second hospital.
	AwaitsWitness bool
}

func newVerdict(s *api.StatusResponse) *Verdict {
	return &Verdict{StatusResponse: s, answeredAt: map[string]time.Time{}, faulty: map[string]bool{}}
}

// OneWord returns the verdict of a client that has asked only one node. It bears out nothing against another.
func OneWord(s *api.StatusResponse) *Verdict {
	v := newVerdict(s)
	v.answeredAt[s.GetNode()] = time.Now()
	v.faulty[s.GetNode()] = true
	return v
}

// A claim is what a status holds against a member that should have a role.
type claim int

const (
	noClaim claim = iota
	claimBarred
	claimDown
	claimStuck
)

func peerNamed(s *api.StatusResponse, name string) *api.Peer {
	if i := slices.IndexFunc(s.GetPeers(), func(p *api.Peer) bool { return p.GetName() == name }); i >= 0 {
		return s.GetPeers()[i]
	}
	return nil
}

func claimAgainst(m *api.Member, s *api.StatusResponse) claim {
	if !m.GetAcceptor() && !m.GetMatchmaker() || m.GetDrainedUntilMs() > 0 && !m.GetBarred() {
		return noClaim
	}
	switch p := peerNamed(s, m.GetName()); {
	case m.GetBarred():
		return claimBarred
	case !p.GetAlive() && m.GetName() != s.GetNode():
		return claimDown
	case p.GetStuck():
		return claimStuck
	}
	return noClaim
}

func (rs *Reports) from(name string) *Report {
	if i := slices.IndexFunc(rs.All, func(r *Report) bool { return r.Name == name }); i >= 0 {
		return rs.All[i]
	}
	return nil
}

// judgeClaims checks what the leader holds against each member. It reports whether an answer that is still to come could bear on that.
func (rs *Reports) judgeClaims(v *Verdict) (open bool) {
	if !v.GetFresh() || !Leads(v.StatusResponse) {
		return false
	}
	for _, m := range v.GetMembers() {
		name, claim := m.GetName(), claimAgainst(m, v.StatusResponse)
		if claim == noClaim {
			continue
		}
		own := rs.from(name)
		switch {
		case claim == claimBarred:
			v.faulty[name] = rs.Agreed(func(s *api.StatusResponse) bool { return callsBarred(s, name) })
			open = open || !v.faulty[name]
		case own != nil:
			v.faulty[name] = admitsFault(own.Status, v.StatusResponse)
		default:
			v.faulty[name] = claim == claimDown && rs.foundSilent(m, v.StatusResponse)
			v.AwaitsWitness = v.AwaitsWitness || claim == claimDown && !v.faulty[name]
			open = open || !v.faulty[name]
		}
		if own != nil && !v.faulty[name] {
			v.Problems = append(v.Problems, fmt.Sprintf("only %s finds fault with %s, which tells this client that it is sound", v.GetNode(), name))
		}
	}
	return open
}

func callsBarred(s *api.StatusResponse, name string) bool {
	return slices.ContainsFunc(s.GetMembers(), func(m *api.Member) bool { return m.GetName() == name && m.GetBarred() })
}

// admitsFault reports whether a member, by its own word, cannot do its part or has a problem.
func admitsFault(own, verdict *api.StatusResponse) bool {
	self := peerNamed(own, own.GetNode())
	short := self.GetAlive() && !self.GetWhole() && slices.Contains(own.GetAcceptors(), own.GetNode())
	seated := slices.Contains(own.GetAcceptors(), own.GetNode()) || slices.Contains(own.GetMatchmakers(), own.GetNode())
	return !own.GetFresh() || !seated || short || !canVote(own, verdict) || self.GetStuck() || len(ownLines(own.GetProblems(), own.GetNode())) > 0
}

// foundSilent reports whether enough hospitals have themselves found silent a member that has not answered this client.
// Acceptors ping only the seated members. For a newcomer, this client's own failure to reach it is the second witness.
func (rs *Reports) foundSilent(m *api.Member, leader *api.StatusResponse) bool {
	name := m.GetName()
	if !slices.Contains(leader.GetAcceptors(), name) && !slices.Contains(leader.GetMatchmakers(), name) {
		return rs.Unreached[name] && rs.AreAcceptors(leader.GetAcceptors())
	}
	var witnesses, others []*enrol.Identity
	for _, r := range rs.All {
		others = append(others, r.From)
		if r.Name == leader.GetNode() || slices.Contains(r.Status.GetUnanswered(), name) {
			witnesses = append(witnesses, r.From)
		}
	}
	needed := rs.EnoughHospitals()
	if rs.MostAcceptors(others) && rs.AcceptorHospitals(others) == 1 { // that hospital is a quorum by itself
		needed = 1
	}
	return rs.AcceptorHospitals(witnesses) >= needed
}

// ownLines returns the problems that stand under a member's name.
func ownLines(problems []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(problems), func(problem string) bool { return !strings.HasPrefix(problem, name+": ") })
}

// takeOwnWords puts each member's own account of itself in the place of what another node has relayed.
// A member can so refute a lag, and admit to a restart or a short copy. It cannot make the leader count on it.
func (rs *Reports) takeOwnWords(v *Verdict) {
	for _, r := range rs.All {
		v.answeredAt[r.Name] = r.At
		if r.Name == v.GetNode() || v.GetFork() || r.Status.GetFork() {
			continue
		}
		v.Problems = slices.DeleteFunc(v.Problems, func(problem string) bool { return strings.HasPrefix(problem, r.Name+": ") })
		own := ownLines(r.Status.GetProblems(), r.Name)
		v.Problems = append(v.Problems, own[:min(len(own), maxOwnLines)]...)
		relayed, self := peerNamed(v.StatusResponse, r.Name), peerNamed(r.Status, r.Name)
		if !relayed.GetAlive() || !self.GetAlive() || !r.Status.GetFresh() {
			continue
		}
		relayed.Committed = max(relayed.GetCommitted(), self.GetCommitted())
		relayed.HoldsFrom, relayed.HoldsThrough = self.GetHoldsFrom(), self.GetHoldsThrough()
		relayed.Current = relayed.GetCurrent() && self.GetCurrent()
		relayed.Whole = relayed.GetWhole() && self.GetWhole()
	}
}

// maxOwnLines bounds what one member can add to the problems.
const maxOwnLines = 4

// addTroubles keeps a leader from hiding a trouble that its node has told two hospitals of.
func (rs *Reports) addTroubles(v *Verdict) {
	tellers := map[string][]*enrol.Identity{}
	for _, r := range rs.All {
		for _, t := range r.Status.GetTroubles() {
			tellers[t.GetName()] = append(tellers[t.GetName()], r.From)
			if rs.AcceptorHospitals(tellers[t.GetName()]) >= rs.EnoughHospitals() {
				v.AddTrouble(proto.CloneOf(t))
			}
		}
	}
}

// TakeAnswer adds the answer of a member with no seat, which has been asked only about itself.
func (v *Verdict) TakeAnswer(name string, own *api.StatusResponse, at time.Time) {
	v.answeredAt[name] = at
	for _, t := range own.GetTroubles() {
		if t.GetName() == name {
			v.AddTrouble(t)
		}
	}
}
