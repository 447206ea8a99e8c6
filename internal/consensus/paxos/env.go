package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// An env is what every part of the core may use: the node's settings, its clock, its chain and its outbox.
// It has no key. A part can sign only if it has been given the signer.
type env struct {
	Config
	seat    ledger.Seat
	chain   *chain.Chain
	signed  signed
	mempool *mempool.Mempool
	out     Effects
	claim   claim

	wall        time.Time     // the caller's clock at the last tick
	ran         time.Duration // since the start, less any pauses; it paces what the node sends
	now         time.Duration // the clock of the timeouts, which is slower than ran by the stretch
	stretch     int           // 1 unless most acceptors are far away, or the node is starved (stretch.go)
	agreedClock uint64        // the latest time that most acceptors' clocks have shown this process at once
	committedAt time.Duration // when the chain last committed

	// What the caller has said of the node.
	holding    Holding
	congested  bool          // the disk lags or has no room, so the node takes no blocks for now
	hung       bool          // the disk has been at one sync for seconds
	syncAge    time.Duration // how long it has been at that sync
	retiring   bool          // the process is stopping
	unready    bool          // clients should not be sent to the node
	signsFeeds bool          // it can sign the feeds' roots
	complaints []string
	unanswered []ledger.Key // see links.go
	findings   state.Findings
	recall     recall
	// complainsOfArchive may outlast holding.ArchiveFault, since the complaints are renewed less often.
	complainsOfArchive bool
}

// signed tells what the signer has signed, and cannot make it sign more.
type signed interface {
	Tip() ledger.Proposal
	Proposed() *ledger.Proposal
	Yielded(ledger.Round) bool
	SeatIn(ledger.Group) (ledger.Seat, bool)
	Bookings() []safety.Booking
}

func (e *env) send(m Message, to ...ledger.Key) {
	if len(to) > 0 {
		e.out.Send = append(e.out.Send, Envelope{to, m})
	}
}

// afterSync has the pledge signed and sent, in the answer, once the writes so far are synced.
func (e *env) afterSync(pledge safety.Pledge, answer Answer, to ...ledger.Key) {
	e.out.AfterSync = append(e.out.AfterSync, Pledge{to, answer, pledge})
}

// membership returns the committed membership.
func (e *env) membership() *state.Membership { return e.chain.State().Membership }

// proposedMembership returns the membership as of the leader's last proposal.
func (e *env) proposedMembership() *state.Membership {
	if !e.chain.Holds(e.signed.Proposed().Hash()) {
		return e.membership()
	}
	return e.chain.StateAfter(e.signed.Proposed().Hash()).Membership
}

// place stands for the block after the committed one, in the certified round.
func (e *env) place() state.Place {
	return state.Place{Lineage: e.Lineage, Charter: e.chain.Charter(), Height: e.chain.Height() + 1}
}

// seated reports whether a node has a role, or still holds a certified seat.
func (e *env) seated(node ledger.Key) bool {
	if m := e.membership().Member(node); m != nil && m.Seated() {
		return true
	}
	certified := e.chain.Charter() // a recovery's seats are not in the membership yet
	return slices.Contains(certified.Acceptors.Nodes(), node)
}

func (e *env) released(node ledger.Key) bool { return e.membership().Released(node) }

// stays reports whether the committed membership wants a node as an acceptor.
func (e *env) stays(node ledger.Key) bool {
	m := e.membership().Member(node)
	return m != nil && m.Acceptor
}

// isLearner reports whether a member is sent every proposal: it is an acceptor, is about to be, or was until just now.
func isLearner(m *state.Member) bool { return m.Acceptor || m.IsLeaver() }

// learners lists the other nodes that are sent each proposal of a round.
func (e *env) learners(charter *ledger.Charter) []ledger.Key {
	return e.others(charter.Acceptors.Nodes(), e.membership().Keys(isLearner))
}

// others merges lists of nodes, leaving out this one.
func (e *env) others(lists ...[]ledger.Key) []ledger.Key {
	nodes := slices.Concat(lists...)
	slices.SortFunc(nodes, ledger.Key.Compare)
	return slices.DeleteFunc(slices.Compact(nodes), func(node ledger.Key) bool { return node == e.seat.Node })
}

// due reports whether it is time to ask, and if so sets the time to ask again.
func (e *env) due(at *time.Duration) bool {
	if e.now < *at {
		return false
	}
	*at = e.now + retryEvery
	return true
}
