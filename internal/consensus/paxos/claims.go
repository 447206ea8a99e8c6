package paxos

import (
	"bytes"
	"slices"

	"example.com/kestrel/ledger"
)

// Every heartbeat claims what its sender's disk holds. A claim is only its sender's word, and decides nothing here.
// It lets the status warn against a vouch that would lose entries.

const (
	// A claim to a booking or to a block that may never have been committed ends once its sender has sent
	// nothing for goneAfter. A dead leader usually leaves such a block, and it is no cause for a warning.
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

// beyond reports whether h has a commit or a block that other lacks.
func (h holding) beyond(other holding) bool {
	return h.Committed > max(other.Committed, other.Tip.Height) || h.Tip.Above(other.Tip)
}

// merge returns the further of two holdings in each respect. Hashes break ties, so the order of merging does not matter.
func (h holding) merge(other holding) holding {
	h.Committed = max(h.Committed, other.Committed)
	if !h.Tip.Above(other.Tip) && (other.Tip.Above(h.Tip) || bytes.Compare(other.Tip.Hash[:], h.Tip.Hash[:]) > 0) {
		h.Tip = other.Tip
	}
	return h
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

// claimCounts reports whether a peer's word on its disk counts. A node that took its seat
// after the backups is no member to the old disks, so the right to a seat is enough.
func (v *view) claimCounts(node ledger.Key, p *peer) bool {
	sameEra := p.Claim.Era == v.membership().Generation.Era()
	return node != v.seat.Node && sameEra && (v.seated(node) || !v.released(node) && v.seatable(p))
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
	for node, p := range v.peers {
		// Few peers add anything, and only those are looked up in the membership.
		if merged := most.merge(v.holdingOf(p)); merged != most && v.claimCounts(node, p) {
			most = merged
		}
	}
	return most
}

// claimsBeyond returns the other nodes that claim more than this node's disk and those of the given nodes.
// If this node hears no such claim itself, it returns the nodes that say they have heard one.
func (v *view) claimsBeyond(answered []ledger.Key) []ledger.Key {
	known := holding{v.chain.Height(), v.chain.Committed().Tip()}.merge(holding{Tip: v.diskClaim().Tip})
	for _, node := range answered {
		if p := v.peers[node]; p != nil {
			known = known.merge(holding{p.Committed, p.Claim.Tip})
		}
	}
	var holders, hearers []ledger.Key
	for node, p := range v.peers {
		switch {
		case v.holdingOf(p).beyond(known) && v.claimCounts(node, p):
			holders = append(holders, node)
		case !v.gone(p) && p.Claim.Heard.beyond(known) && v.claimCounts(node, p):
			hearers = append(hearers, node)
		}
	}
	if len(holders) == 0 {
		holders = hearers
	}
	slices.SortFunc(holders, ledger.Key.Compare)
	return holders
}
