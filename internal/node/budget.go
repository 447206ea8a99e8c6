package node

import (
	"cmp"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// What a key without a seat may ask of this node, besides the rates that are settings.
const (
	// An unseated node that is further than this over its rate gets no answers, so that its debt stays bounded.
	maxUnseatedDebt = 500 * time.Millisecond

	// A parent answers a child at most a thousand times a second, and each of two replicas may be the other's child.
	unseatedRelayFramesPerSecond = 4000

	// An unseated node's frames above smallFrameBytes are read at this rate, unless they are bodies, which the
	// body fetcher accounts for. An honest unseated node sends them only as outlines, as history or as evidence.
	smallFrameBytes             = 16 << 10
	unseatedLargeBytesPerSecond = 64 << 20

	// A frame can take forty times its size once decoded. So the core is given only one above this size at a time from each node.
	swellingFrameBytes = 256 << 10
	// stepWithin ends the wait for such a frame, since a halted loop drops what it is given.
	stepWithin = 5 * time.Second

	// leftFor is how long after its release a node may still be working through what it was sent.
	leftFor = 10 * time.Second

	// askedFor is how long after a fetch an unseated node's blocks are decoded.
	askedFor = time.Minute
	// maxOwed is how many fetches an unseated node may save up. Each has one answer.
	maxOwed = 4
	// An unseated node's answers that bring nothing may take this much of the loop's time in each second.
	unseatedLoopTime = 100 * time.Millisecond
)

// unseatedBudgets bounds what keys without a seat cost the consensus loop and its link.
type unseatedBudgets struct {
	frames, relayFrames, fetchBytes, largeBytes, loopTime *budget.Accounts

	backlogs *budget.Backlogs
	bunches  *budget.Bunches
	asked    *asks
	left     *sync.Map // when each node lost its seat, as far as this one has seen
}

// asks is the fetches that this node has sent. It is safe for concurrent use.
type asks struct {
	mu sync.Mutex
	to map[ledger.Key]ask
}

type ask struct {
	at   time.Time // of the last fetch
	owed int       // answers
}

func (a *asks) note(node ledger.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.to[node] = ask{time.Now(), min(a.to[node].owed+1, maxOwed)}
}

func (a *asks) lately(node ledger.Key) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.to[node].at) < askedFor
}

// answer counts an answer, and reports whether one was owed.
func (a *asks) answer(node ledger.Key) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := a.to[node]
	if last.owed == 0 {
		return false
	}
	last.owed--
	a.to[node] = last
	return true
}

func newUnseatedBudgets(r budget.Rates) unseatedBudgets {
	frames := budget.New(cmp.Or(r.NodeMessages, budget.DefaultRates.NodeMessages))
	return unseatedBudgets{
		frames:      frames,
		backlogs:    budget.NewBacklogs(frames),
		bunches:     budget.NewBunches(frames),
		relayFrames: budget.New(unseatedRelayFramesPerSecond),
		fetchBytes:  budget.New(cmp.Or(r.NodeFetchBytes, budget.DefaultRates.NodeFetchBytes)),
		largeBytes:  budget.New(unseatedLargeBytesPerSecond),
		loopTime:    budget.New(int(unseatedLoopTime)),
		asked:       &asks{to: map[ledger.Key]ask{}},
		left:        new(sync.Map),
	}
}

func (n *node) isUnseated(key ledger.Key) bool {
	status := n.Status()
	if _, votes := status.Charter.Acceptors.SeatOf(key); votes {
		return false // a recovery's seats are not in the membership at first
	}
	m := status.Membership.Member(key)
	return m == nil || !m.Seated()
}

// expects reports whether a topic's messages are worth decoding. An unseated node's packs and proposals never are, and its blocks only if asked for.
func (n *node) expects(from ledger.Key, topic peer.Topic) bool {
	switch {
	case topic != peer.Blocks && topic != peer.Copies && topic != peer.Fetched, !n.isUnseated(from):
		return true
	case topic == peer.Fetched:
		return n.unseated.asked.lately(from)
	}
	return false
}

// wants says whether a frame is worth reading, and holds an unseated node's large ones to their rate.
func (n *node) wants(from ledger.Key, topic peer.Topic, bytes int) bool {
	if bytes <= smallFrameBytes {
		return true
	}
	select {
	case <-n.started:
	case <-n.done:
		return false
	}
	if topic != peer.Bodies && topic != peer.OldBodies && n.isUnseated(from) {
		n.unseated.largeBytes.Charge(from, bytes) // first, or every lane would take a frame at once
		n.unseated.largeBytes.Await(from, n.done)
	}
	expected := n.expects(from, topic)
	if !expected && bytes > ledger.MaxPackBytes { // a smaller one may be from a node that is seated before this one knows
		n.noteNoise(from, "frames that nobody asked for")
	}
	return expected
}

// maySwell reports whether a frame for the core could take much memory to decode. The bounds on a block and a pack see to two kinds.
func maySwell(frame []byte) bool {
	switch paxos.Blank(frame).(type) {
	case *paxos.Propose, *mempool.Copy:
		return false
	}
	return len(frame) > swellingFrameBytes
}

// receiveInTurn is receiveMessage, but decodes nothing until the core has finished with the sender's last such frame.
func (n *node) receiveInTurn(from ledger.Key, topic peer.Topic, frame []byte) error {
	found, _ := n.swelling.LoadOrStore(from, new(sync.Mutex))
	turn := found.(*sync.Mutex)
	turn.Lock()
	defer turn.Unlock()
	n.unseated.loopTime.Await(from, n.done)
	stepped := make(chan struct{})
	if err := n.receiveMessage(from, topic, frame, func() { close(stepped) }); err != nil {
		return err
	}
	select {
	case <-stepped:
	case <-n.done:
	case <-time.After(stepWithin):
	}
	return nil
}

// stepUnseated gives the core an unseated node's blocks, and charges that node for the loop's time if they bring nothing.
// A node that is far behind takes the true acceptors for unseated, and must not be slowed.
func (n *node) stepUnseated(from ledger.Key, m *paxos.Blocks) {
	type progress struct {
		height  ledger.Height
		charter ledger.Hash
		parts   uint64
	}
	look := func() progress {
		return progress{n.core.Status().Committed.Height, n.lineage.Highest().Hash, n.core.Collecting().Gains}
	}
	before := look()
	began := time.Now()
	n.step(from, m)
	if look() == before {
		n.unseated.loopTime.Charge(from, int(time.Since(began)))
	}
}

// isShutOut reports whether an operator's order holds against a node. None holds against one with a seat.
func (n *node) isShutOut(key ledger.Key, hospital string) bool {
	deposed := func(operator ledger.Key) bool { return n.Status().Membership.Deposed(operator) }
	return n.shutOuts.Has(key, hospital, n.config.Credentials.Hospital, deposed) && n.isUnseated(key)
}

// holdBack charges an unseated node for a frame, and holds its connection while it is over its budget.
func (n *node) holdBack(from ledger.Key, topic peer.Topic) {
	if !n.isUnseated(from) {
		return
	}
	n.unseated.backlogs.Heard(from)
	switch topic { //nolint:exhaustive // the rest may ask for blocks
	case peer.Asks, peer.Bodies, peer.OldBodies, peer.Excerpts: // the body fetcher has a budget of its own
	case peer.Relay, peer.FeedRoots:
		n.chargeFrame(n.unseated.relayFrames, from)
	case peer.Gossip, peer.Attestations:
		n.chargeFrame(n.unseated.frames, from)
	default:
		n.chargeFrame(n.unseated.frames, from)
		n.unseated.fetchBytes.Await(from, n.done)
	}
}

func (n *node) chargeFrame(frames *budget.Accounts, from ledger.Key) {
	frames.Charge(from, 1)
	debt := frames.Debt(from)
	bunched := frames == n.unseated.frames && n.unseated.bunches.Count(from, debt)
	if debt > 0 {
		if !bunched && !n.mayHaveSeat(from) && !n.unseated.backlogs.Has(from) {
			n.noteNoise(from, "messages a second")
		}
		frames.Await(from, n.done)
	}
}

// mayHaveSeat reports whether a key that is unseated here may honestly send as much as an acceptor does.
// This node may have yet to commit its seat, or the key's node may have yet to hear of its release.
func (n *node) mayHaveSeat(key ledger.Key) bool {
	status := n.Status()
	behind := !status.Relayed && (status.Leader == ledger.Seat{} || lag(status) > ledger.MaxSpanBlocks)
	left, was := n.unseated.left.Load(key)
	return behind || was && time.Since(left.(time.Time)) < leftFor
}

// noteSeats clears the names of the members that have seats, and notes when others lost theirs.
func (n *node) noteSeats(old, membership *state.Membership) {
	for _, key := range membership.Keys((*state.Member).Seated) {
		if m := old.Member(key); m == nil || !m.Seated() {
			n.noisy.Forget(key)
		}
	}
	for _, key := range old.Keys((*state.Member).Seated) {
		if m := membership.Member(key); m == nil || !m.Seated() {
			n.unseated.left.Store(key, time.Now())
		}
	}
}

// overdrawn reports whether an unseated node has asked for so much at once that its next replies are dropped.
func (n *node) overdrawn(to ledger.Key) bool {
	over := n.unseated.fetchBytes.Debt(to) > maxUnseatedDebt
	if over && !n.unseated.backlogs.Has(to) {
		n.noteNoise(to, "bytes fetched a second")
	}
	return over
}

// hasSeat reports whether the log seats a node. The network may ask before the disk has been read.
func (n *node) hasSeat(key ledger.Key) bool {
	status := n.Status()
	if status == nil {
		return false
	}
	m := status.Membership.Member(key)
	return m != nil && m.Seated()
}

func (n *node) noteNoise(key ledger.Key, limit string) {
	n.noisy.Note(key, "the node "+n.Status().Membership.NameOf(key), limit)
}

// sendFetched sends blocks or history that a node has asked for. An unseated node is charged even for a reply that is dropped.
func (n *node) sendFetched(to ledger.Key, topic peer.Topic, frame []byte) {
	if !n.overdrawn(to) {
		n.network.Send(to, topic, frame)
	}
	if n.isUnseated(to) {
		n.unseated.fetchBytes.Charge(to, len(frame))
	}
}
