package paxos

import (
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A quiet log takes two short cuts, each of which saves an append one hop:
//
//   - the leader orders a small batch without waiting to hear that a majority has it;
//   - acceptors send their votes to its gateway too, which makes a certificate for itself.
//
// Neither bears on safety, for a certificate is good whoever gathers its votes.
// A busy log takes neither: its links may be full, and it pays for every message.

const (
	maxQuietBytes   = 16 << 10 // second copies of such batches cannot fill the leader's link
	maxQuietEntries = 16
)

// trust lets the leader order a batch that has just come, if the log is quiet. A gateway is not
// trusted again until a majority has said that it has its last, so a slow one seldom delays others.
// One with no seat is never trusted, since it could pass for a new gateway with each batch.
func (c *Core) trust(id BatchID) {
	b := c.mempool.find(id)
	if b == nil || b.bytes > maxQuietBytes || c.lead == nil || c.now < c.lead.proposeAt+minPace || !c.seated(id.Gateway.Node) {
		return
	}
	if q := c.mempool.queue(id.Gateway.Node); id.Number == q.disseminated+1 || len(q.batches) == 1 {
		q.trusted = id.Number
	}
}

// A loneBlock is a small block for which only one gateway waits.
type loneBlock struct {
	hash    ledger.Hash
	gateway ledger.Seat
}

// noteIfLone must be called before the node votes for the block.
func (c *Core) noteIfLone(b *state.Block, batches []BatchID) {
	var gateways []ledger.Seat
	for _, id := range batches {
		gateways = append(gateways, id.Gateway)
	}
	for _, barrier := range b.Barriers {
		gateways = append(gateways, barrier.Gateway)
	}
	if b.Count <= maxQuietEntries && len(slices.Compact(gateways)) == 1 {
		c.lone = loneBlock{b.Hash(), gateways[0]}
	}
}

// counters lists the nodes that should count the last vote.
func (c *Core) counters() []ledger.Key {
	leader, gateway := c.signer.Voted().Round.Leader, c.lone.gateway
	if c.lone.hash == c.signer.Voted().Hash && gateway != leader && c.chain.charter().Acceptors.Has(gateway) {
		return []ledger.Key{gateway.Node, leader.Node}
	}
	return []ledger.Key{leader.Node}
}
