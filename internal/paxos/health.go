package paxos

import "example.com/kestrel/ledger"

// maxOwnProblems bounds what one member may say of itself in a pulse.
const maxOwnProblems = 4

// Complain sets what the node tells the leader of its own troubles, in sentences.
// They are for operators, and decide nothing.
func (c *Core) Complain(problems []string) {
	var own report
	for _, problem := range problems[:min(len(problems), maxOwnProblems)] {
		own.say("%s", problem)
	}
	c.complaints = own.problems
}

// Leads reports whether the node is the leader, which alone hears from every member with a part.
func (s *Status) Leads() bool { return s.Leader == s.Seat }

// Current reports whether a member is alive, and every certified seat that it
// has is its present one. One that has restarted is alive, but cannot vote yet.
func (s *Status) Current(node ledger.Key) bool {
	p := s.Peers[node]
	for _, group := range []ledger.Group{s.Charter.Acceptors, s.Charter.Matchmakers()} {
		if seat, seated := group.SeatOf(node); seated && seat != p.Seat {
			return false
		}
	}
	return p.Alive
}

// Tolerates is how many more members may fail before a group lacks a majority of current seats.
func (s *Status) Tolerates() int {
	slack := func(group ledger.Group) int {
		current := 0
		for _, seat := range group {
			if p := s.Peers[seat.Node]; p.Alive && p.Seat == seat {
				current++
			}
		}
		return max(0, current-group.Majority())
	}
	return min(slack(s.Charter.Acceptors), slack(s.Charter.Matchmakers()))
}

// Whole reports whether a member is alive, and holds all the history that it should.
func (s *Status) Whole(node ledger.Key) bool {
	return s.Peers[node].Alive && s.Peers[node].Holding.Covers(s.Roster, 0)
}
