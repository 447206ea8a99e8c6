package paxos

import (
	"slices"
	"strings"
	"time"

	"example.com/kestrel/ledger"
)

// A leader needs only its own links, but the next one will need the others. So an acceptor names, among its own problems,
// the seated members that do not answer its pings. If the leader hears both ends, the link between them is cut.
// That bears on nothing but the status.

// CutAfter is how long a member must leave pings unanswered, while the leader hears it, before the link is taken for cut.
const CutAfter = 6 * time.Second

// unansweredBy begins that problem. The leader reads it, so it must not be reworded.
const unansweredBy = "its pings are not answered by"

// ObserveUnanswered tells the core which members have left this node's pings unanswered for [CutAfter].
func (c *Core) ObserveUnanswered(nodes []ledger.Key) {
	c.unanswered = ""
	for _, node := range nodes {
		if name := listed(c.membership().NameOf(node)); len(unansweredBy+c.unanswered+name) <= ledger.MaxStringBytes {
			c.unanswered += name
		}
	}
}

func listed(name string) string { return " " + name + ";" }

// splitProblems parts a member's list of those that do not answer it from its other problems.
func splitProblems(problems []string) (unanswered string, others []string) {
	if len(problems) > 0 {
		if names, ok := strings.CutPrefix(problems[0], unansweredBy); ok {
			return names, problems[1:]
		}
	}
	return "", problems
}

// heardThroughout reports whether a node has been heard for so long that the others' pings should have reached it.
func (v *view) heardThroughout(node ledger.Key) bool {
	return node == v.seat.Node || v.alive(node) && v.now >= v.peers[node].heardSince+CutAfter
}

// misses reports whether a live node says that another does not answer its pings.
func (v *view) misses(from, to ledger.Key) bool {
	unanswered, _ := splitProblems(v.peer(from).Problems)
	return unanswered != "" && strings.Contains(unanswered, listed(v.membership().NameOf(to)))
}

// reviewLinks is the leader's verdict on the links between the seated members. A ping needs
// both directions, so between acceptors it takes the word of both ends. The other matchmakers send no pings.
func (rv *reviewer) reviewLinks(r *report) {
	certified := rv.chain.Charter()
	for _, from := range certified.Acceptors.Nodes() {
		p, known := r.peers[from]
		if !known || !rv.view.heardThroughout(from) {
			continue
		}
		if unanswered, _ := splitProblems(rv.view.peer(from).Problems); unanswered == "" {
			continue
		}
		var names []string
		for _, to := range slices.Concat(certified.Acceptors.Nodes(), certified.Matchmakers().Nodes()) {
			if to == from || slices.Contains(p.CutFrom, to) || !rv.view.heardThroughout(to) || !rv.view.misses(from, to) {
				continue
			}
			if _, pings := certified.Acceptors.SeatOf(to); !pings || rv.view.misses(to, from) {
				p.CutFrom = append(p.CutFrom, to)
				names = append(names, rv.membership().NameOf(to))
			}
		}
		r.peers[from] = p
		if len(names) > 0 {
			r.say("%s says that it cannot reach %s, though the leader can: see to the network between them, which the next election may need",
				rv.membership().NameOf(from), strings.Join(names, ", "))
		}
	}
}
