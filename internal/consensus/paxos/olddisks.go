package paxos

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A quorum with recalled answers is safe against as many old disks as the margin. With more, the only true
// disk may be that of a member which is slow to answer, or to send its blocks. So every heartbeat says what its sender's
// disk would add, and a candidate uses no such quorum while it knows of a member that holds more, however long that takes.
// A claim is only its sender's word. A liar's costs a vouch, and only when two or more of a group have restarted.

const (
	// A claim to a booking or to a block that may never have been committed ends once its sender has sent
	// nothing for goneAfter. A dead leader usually leaves such a block, and must not be waited for.
	goneAfter = 3 * grace

	maxClaimedBookings = 16
)

// A Claim is what a member's answers would tell a candidate.
type Claim struct {
	Era    uint64
	Tip    ledger.Tip     // the highest block that it can send, if its disk records a seat among the acceptors
	Booked []ledger.Round // its first bookings, from its committed round up
	Heard  holding        // the most that others have claimed to it, since the candidate may have no link to them
}

// A holding is how far some disks go.
type holding struct {
	Committed ledger.Height
	Tip       ledger.Tip
}

func (h holding) beyond(base *ledger.Proposal) bool {
	return h.Committed > base.Height || h.Tip.Above(base.Tip())
}

func (m *Claim) Code(c *ledger.Codec) {
	ledger.Uint64(c, &m.Era)
	m.Tip.Code(c)
	ledger.Each(c, &m.Booked, func(round *ledger.Round) {
		if c.Decoding() && len(m.Booked) > maxClaimedBookings {
			c.Reject("too many bookings")
		}
		round.Code(c)
	})
	ledger.Uint64(c, &m.Heard.Committed)
	m.Heard.Tip.Code(c)
}

// diskClaim returns this node's own.
func (e *env) diskClaim() (claim Claim) {
	claim.Era = e.membership().Generation.Era()
	_, certified := e.signed.SeatIn(e.chain.Charter().Acceptors)
	_, newest := e.signed.SeatIn(e.chain.NewestCharter().Acceptors)
	if certified || newest {
		claim.Tip = new(e.signed.Tip()).Tip()
		if !e.chain.Holds(claim.Tip.Hash) { // the block did not survive on its disk
			claim.Tip = e.chain.Committed().Tip()
		}
	}
	for _, b := range e.signed.Bookings() {
		if !b.Round.Less(e.chain.Committed().Round) && len(claim.Booked) < maxClaimedBookings {
			claim.Booked = append(claim.Booked, b.Round)
		}
	}
	return claim
}

// claimants returns the peers whose word on their disks counts. A node that took its seat
// after the backups is no member to the old disks, so the right to a seat is enough.
func (v *view) claimants() (nodes []ledger.Key) {
	for node, p := range v.peers {
		if p.Claim.Era == v.membership().Generation.Era() && (v.seated(node) || !v.released(node) && v.seatable(p)) {
			nodes = append(nodes, node)
		}
	}
	return v.others(nodes)
}

// seatable reports whether the enrolment in a peer's heartbeat is genuine, and has the right to a seat.
func (v *view) seatable(p *peer) bool {
	if e := p.NodeInfo.Enrolment; e != p.checked {
		p.checked = e
		p.seatable = e.Seatable && v.Lineage.CheckNode(&e) == nil
	}
	return p.seatable
}

func (v *view) gone(p *peer) bool { return v.now >= p.aliveUntil+goneAfter }

// holdingOf returns what a peer has said of its own disk. Word of a commit never ends: if it is true, going on would lose acknowledged entries.
func (v *view) holdingOf(p *peer) holding {
	if v.gone(p) {
		return holding{Committed: p.Committed}
	}
	return holding{p.Committed, p.Claim.Tip}
}

// hearsay returns the most that this node has been told at first hand. Under a trusted leader no one needs it.
func (v *view) hearsay() (most holding) {
	if v.leads() || v.trustedLeaderAlive() {
		return most
	}
	for _, node := range v.claimants() {
		h := v.holdingOf(v.peers[node])
		most.Committed = max(most.Committed, h.Committed)
		if h.Tip.Above(most.Tip) {
			most.Tip = h.Tip
		}
	}
	return most
}

// doubtful reports whether q would be no quorum if any minority of its group had old disks.
func (b *campaign) doubtful(q *ledger.Quorum) bool {
	return !q.Holds(uint8(len(q.Of)-q.Of.Majority()), b.vouches)
}

// lastHeard returns a node's last heartbeat, however old, unless that is of an era which a recovery has ended.
func (c *candidate) lastHeard(node ledger.Key) *peer {
	if p := c.view.peers[node]; p != nil && p.Claim.Era == c.campaign.round.Generation.Era() {
		return p
	}
	return nil
}

// leavesOut reports whether a doubtful quorum lacks the answer of a live seat that has more to tell.
func (c *candidate) leavesOut(q *ledger.Quorum) bool {
	b := c.campaign
	if !b.doubtful(q) {
		return false
	}
	holders := slices.DeleteFunc(q.Of.Nodes(), func(node ledger.Key) bool {
		answered := slices.ContainsFunc(q.Statements, func(s ledger.Statement) bool { return s.By.Node == node })
		p := c.lastHeard(node)
		return answered || p == nil || c.view.gone(p) || !c.addsTo(q, &p.Claim)
	})
	b.holders = append(b.holders, holders...)
	return len(holders) > 0
}

// addsTo reports whether a claim has a block above the base, if q is promises, or else a prior round that q does not list.
func (c *candidate) addsTo(q *ledger.Quorum, claim *Claim) bool {
	first := &q.Statements[0]
	if first.Kind == ledger.KindPromise {
		base, _ := c.bestTip()
		return claim.Tip.Above(base.Tip())
	}
	return slices.ContainsFunc(claim.Booked, func(round ledger.Round) bool {
		prior := round.Generation == first.Round.Generation && c.chain.Committed().Round.Less(round) && round.Less(c.campaign.round)
		listed := slices.ContainsFunc(q.Statements, func(s ledger.Statement) bool {
			return slices.ContainsFunc(s.Listed, func(l ledger.Booking) bool { return l.Round == round })
		})
		return prior && !listed
	})
}

// dropsCommits reports whether the charter rests on a doubtful quorum, though a node is said to hold more than its base.
func (c *candidate) dropsCommits(charter *ledger.Charter) bool {
	b := c.campaign
	doubtful := slices.DeleteFunc(charter.Quorums(), func(q ledger.Quorum) bool { return !b.doubtful(&q) })
	if len(doubtful) == 0 {
		return false
	}
	var holders, hearers []ledger.Key
	for _, node := range c.view.claimants() {
		switch p := c.view.peers[node]; {
		case c.view.holdingOf(p).beyond(&charter.Base):
			holders = append(holders, node)
		case !c.view.gone(p) && p.Claim.Heard.beyond(&charter.Base):
			hearers = append(hearers, node)
		}
	}
	if len(holders) == 0 {
		holders = hearers
	}
	if len(holders) == 0 {
		return false
	}
	b.holders = append(b.holders, holders...)
	for i := range doubtful {
		b.short = append(b.short, &doubtful[i])
	}
	return true
}

// seatsAbove returns the seats, this node's among them, whose nodes claim a block above the base. Each is asked for a promise,
// even if it has given one. A node still takes blocks after it has promised, and only a promise can raise the base to its claim.
func (c *candidate) seatsAbove(base *ledger.Proposal) []ledger.Seat {
	return slices.DeleteFunc(slices.Concat(c.campaign.asked, c.chain.Charter().Acceptors), func(seat ledger.Seat) bool {
		if seat.Node == c.seat.Node {
			return !c.diskClaim().Tip.Above(base.Tip())
		}
		p := c.lastHeard(seat.Node)
		return p == nil || !c.view.holdingOf(p).Tip.Above(base.Tip())
	})
}

// askForClaims has a successor hear from the members. Under a live leader it otherwise hears from none.
func (c *candidate) askForClaims() {
	if !c.view.leads() && c.due(&c.campaign.claimsAt) {
		c.send(c.view.ownHeartbeat(), c.view.searchParty()...)
	}
}
