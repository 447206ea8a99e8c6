package archiver

import (
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// The replicas that archive are the first few in the membership, and few are of any one hospital.
	maxReplicas           = 32
	maxReplicasOfHospital = 2
	// With fewer replicas than this the acceptors share the work, for each replica's share would fill its link.
	enoughReplicas = 4
)

// The archivers are the nodes that archive, and whose signatures count. They are a function of the committed log.
type archivers struct {
	membership *state.Membership
	leader     ledger.Key

	first     []ledger.Key // take the segments in turn
	reserves  []ledger.Key // stand in after all of those
	acceptors []ledger.Key
	hospitals map[ledger.Key]string // of them all, and of leavers
	sole      string                // the hospital of every acceptor, if there is one
	enough    bool                  // those who take turns are of enoughHospitals
}

func newArchivers(status *paxos.Status) *archivers {
	c := &archivers{membership: status.Membership, leader: status.Committed.Round.Leader.Node, hospitals: map[ledger.Key]string{}}
	replicas, seats := map[string]int{}, map[string]int{}
	var followers []ledger.Key
	for i := range c.membership.Members {
		m := &c.membership.Members[i]
		switch key, hospital := m.Key(), m.Enrolment.Hospital; {
		case !m.Seated() && (!m.Relayed() || m.GatewayOnly), len(c.first) == maxReplicas && !m.Seated(), c.membership.IsRevoked(key):
			continue
		case m.Acceptor && key == c.leader:
			c.reserves = append(c.reserves, key)
		case m.Acceptor:
			followers = append(followers, key)
		case m.IsLeaver(): // what it signed still counts, and until the next round it still witnesses
		case m.Relayed() && m.HasArchive && replicas[hospital] < maxReplicasOfHospital:
			replicas[hospital]++
			c.first = append(c.first, key)
		default:
			continue
		}
		c.hospitals[m.Key()] = m.Enrolment.Hospital
		if m.Acceptor || m.IsLeaver() {
			c.acceptors = append(c.acceptors, m.Key())
		}
	}
	for _, m := range c.membership.Acceptors() { // revoked ones too, so that no revocation weakens the rule
		seats[m.Enrolment.Hospital]++
		c.sole = m.Enrolment.Hospital
	}
	if len(seats) > 1 {
		c.sole = ""
	}
	if len(c.first) < enoughReplicas {
		c.first = append(c.first, followers...)
	} else {
		c.reserves = append(followers, c.reserves...)
	}
	working := map[string]bool{}
	for _, node := range c.order(0) {
		working[c.hospitals[node]] = true
	}
	c.enough = len(working) >= enoughHospitals
	return c
}

// suits reports whether the archivers are still those of the status. A trim alone makes a new membership with the same members.
func (c *archivers) suits(status *paxos.Status) bool {
	old, now := c.membership, status.Membership
	same := old == now || len(old.Members) == len(now.Members) && &old.Members[0] == &now.Members[0] && len(old.Revoked) == len(now.Revoked)
	return same && c.leader == status.Committed.Round.Leader.Node
}

func (c *archivers) has(node ledger.Key) bool {
	_, ok := c.hospitals[node]
	return ok
}

// pairs reports whether two nodes' signatures together are enough. They must be of different hospitals,
// unless one hospital has all the acceptors, and so can drop what it likes in any case.
func (c *archivers) pairs(a, b ledger.Key) bool {
	switch {
	case !c.has(a) || !c.has(b):
		return false
	case a == b:
		return len(c.acceptors) == 1 && c.acceptors[0] == a && c.sole != ""
	default:
		return c.hospitals[a] != c.hospitals[b] || c.sole != "" && c.hospitals[a] == c.sole
	}
}

// order returns the archivers in the order in which they should take on a turn's work. The
// stand-ins of one node differ from turn to turn, so that all the others share a dead node's work.
func (c *archivers) order(turn uint64) []ledger.Key {
	order := rotated(c.first, turn)
	n := max(1, uint64(len(c.first)))
	if len(order) > 0 {
		copy(order[1:], rotated(order[1:], turn/n))
	}
	return append(order, rotated(c.reserves, turn)...)
}

// checkers is order for the check of an upload. It begins half a rotation away, so that a node's uploads and checks alternate.
func (c *archivers) checkers(turn uint64, uploader ledger.Key) []ledger.Key {
	return slices.DeleteFunc(c.order(turn+uint64(len(c.first))/2), func(node ledger.Key) bool { return node == uploader || !c.pairs(uploader, node) })
}

func rotated(nodes []ledger.Key, by uint64) []ledger.Key {
	by %= max(1, uint64(len(nodes)))
	return slices.Concat(nodes[by:], nodes[:by])
}

// caveat says what a small cluster lacks.
func (c *archivers) caveat() string {
	hospitals := map[string]bool{}
	for _, hospital := range c.hospitals {
		hospitals[hospital] = true
	}
	switch {
	case c.sole != "":
		return fmt.Sprintf("every acceptor is of %s, so no second hospital need check the archive: that one alone can have entries dropped", c.sole)
	case len(hospitals) == 2:
		return "only two hospitals have nodes, so either can stop the archive"
	}
	return ""
}

// awaitsAddresses reports whether the log is being given its first archive, and too few acceptors have the address for it to take any block.
func awaitsAddresses(status *paxos.Status) bool {
	acceptors := status.Membership.Acceptors()
	addressed := 0
	for _, m := range acceptors {
		if m.HasArchive {
			addressed++
		}
	}
	return !status.Membership.HasArchive() && addressed > 0 && addressed <= len(acceptors)/2
}
