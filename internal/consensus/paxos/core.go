package paxos

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/datapath/mempool"
	"example.com/kestrel/ledger"
)

// No timer bears on safety.
const (
	choreEvery = 10 * time.Millisecond
	retryEvery = 50 * time.Millisecond
	restFor    = time.Second // between the ticks of a replica's core, which has few chores

	// maxClockStep makes the core's clock stand still while its process does,
	// so that a node that was starved or paused does not blame the others.
	maxClockStep = 5 * choreEvery

	// maxBacklogBytes is how far the disk may lag before the node stops taking blocks.
	maxBacklogBytes = 96 << 20
)

// Config is what a core needs to know for one incarnation.
type Config struct {
	Lineage     *ledger.Lineage // the core adds to it
	Key         ed25519.PrivateKey
	NodeInfo    state.NodeInfo
	Incarnation ledger.Incarnation // drawn at random for this start

	// CheckpointBytes is how much log may go by between checkpoints; 0 means the most
	// allowed. A disk must keep all that follows the last one, however small its retention.
	CheckpointBytes int
	// InlineBytes is the size up to which a pack may ride in its block; 0 means the most allowed.
	InlineBytes int
	// ReplaceAfter is how long a member may stay dead or behind before a spare
	// takes its place. 0 means for ever.
	ReplaceAfter time.Duration
}

// A Core is one node's consensus state. It is not safe for concurrent use.
type Core struct {
	Config
	seat ledger.Seat
	out  Effects

	wall     time.Time     // the caller's clock at the last tick
	now      time.Duration // since the start, less any pauses
	choresAt time.Duration

	// What the caller has said of the node.
	holding    Holding
	congested  bool // the disk lags, so the node takes no blocks for now
	retiring   bool // the process is stopping
	complaints []string

	signer    *safety.Signer
	chain     *chain.Chain
	tallies   map[ledger.Hash]*tally        // of this seat's own pending blocks
	packWaits map[ledger.Hash]*availability // of the unwritten blocks

	mempool   *mempool.Mempool
	shown     outlook // to the mempool
	view      view
	rationing rationing
	follow    follower
	campaign  *campaign // while it tries to open a round
	lead      *leader   // while it owns one
	report    report

	held      []*held       // operators' requests, oldest first
	passAt    time.Duration // when to pass the oldest on again
	watches   map[ledger.Key]*watch
	suspicion suspicion
}

// New starts an incarnation from what the disk holds. The caller must make the first
// Effects durable before it does anything else, for they record the new seat.
func New(config Config, disk *Disk, now time.Time) *Core {
	if config.CheckpointBytes <= 0 || config.CheckpointBytes > maxCheckpointBytes {
		config.CheckpointBytes = maxCheckpointBytes
	}
	c := &Core{Config: config, seat: ledger.Seat{Node: ledger.KeyOf(config.Key), Incarnation: config.Incarnation}, wall: now}
	c.chain, c.signer = chain.Open(c.Lineage, c.Key, c.Incarnation, disk)
	c.tallies, c.packWaits = map[ledger.Hash]*tally{}, map[ledger.Hash]*availability{}
	c.view = newView()
	c.mempool = mempool.New(c.seat, c.Lineage, c.InlineBytes)
	c.mempool.Commit(c.chain.State(), c.chain.Height(), nil)
	c.watches, c.suspicion.outgoingSince = map[ledger.Key]*watch{}, map[ledger.Key]time.Duration{}
	c.rationing.spent = map[ledger.Key]float64{}
	c.signNodeInfo()
	c.Key = nil // from here on only the signer has it
	c.trustRound(c.signer.Highest())
	c.postponeElection(electionTimeout)
	return c
}

// Step handles a message from an authenticated node. An error means that the
// message was wrong, not merely late, and changed nothing that matters.
func (c *Core) Step(from ledger.Key, message Message) error {
	if !c.heeds(from, message) {
		return nil
	}
	switch m := message.(type) {
	case *mempool.Copy:
		return c.mempool.OnCopy(m)
	case *mempool.Held:
		c.mempool.OnHeld(from, m)
	case *mempool.Offer:
		return c.mempool.OnOffer(from, m)
	case *Propose:
		return c.onPropose(from, m)
	case *Vote:
		return c.onVote(m)
	case *Certify:
		return c.onCertificate(&m.Certificate)
	case *Heartbeat:
		return c.onHeartbeat(from, m)
	case *Fetch:
		c.onFetch(from, m)
	case *Blocks:
		return c.onBlocks(from, m)
	case *Request:
		return c.onRequest(from, m)
	case *Petition:
		c.onPetition(from, m)
	case *Witnessed:
		return c.onWitnessed(m)
	case *Barrier:
		return c.onBarrier(from, m)
	case *Transfer:
		c.onTransfer(from, m)
	case *PreVote:
		c.onPreVote(from, m)
	case *Book:
		return c.onBook(from, m)
	case *Stop:
		c.onStop(from, m)
	case *Prepare:
		return c.onPrepare(from, m)
	case *Answer:
		return c.onAnswer(m)
	default:
		panic(fmt.Sprintf("paxos: unknown message %T", message))
	}
	return nil
}

// Tick tells the core the time. Call it before each batch of steps, and at Deadline.
func (c *Core) Tick(now time.Time) {
	c.now += min(max(now.Sub(c.wall), 0), maxClockStep)
	c.wall = now
	c.mempool.Tick(c.now)
	if c.now < c.choresAt {
		return
	}
	c.choresAt = c.now + choreEvery
	if c.relayed() {
		c.review()
		return
	}
	c.ration()
	c.heartbeat()
	c.passOnRequest()
	c.reconcile()
	c.runForLeader()
	c.pursueCampaign()
	c.showMempool()
	c.wantPacks()
	c.answerPolls()
	c.fetch()
}

// Deadline returns how soon after the last tick the core wants another.
func (c *Core) Deadline() time.Duration {
	if c.relayed() {
		return restFor
	}
	at := c.mempool.Deadline(c.choresAt)
	if c.canPropose() {
		at = min(at, c.lead.proposeAt)
	}
	return at - c.now
}

// Observe tells the core what the disk holds, and how many bytes it has yet to sync.
func (c *Core) Observe(holding Holding, backlogBytes int) {
	c.holding, c.congested = holding, backlogBytes > maxBacklogBytes
}

// Effects hands over the work so far. A leader makes its next block here, so
// that one block takes in everything that was stepped since the last call.
func (c *Core) Effects() Effects {
	waiting := len(c.chain.Unwritten())
	if c.holdAvailable(); len(c.chain.Unwritten()) < waiting {
		c.pursueCampaign() // it may have been waiting for its base
	}
	c.drainChain()
	c.driveMempool()
	for c.lead != nil && c.now >= c.lead.proposeAt && c.canPropose() {
		c.propose()
	}
	c.drainChain()
	c.takeMempoolEffects()
	out := c.out
	c.out = Effects{}
	return out
}

func (c *Core) drainChain() {
	out := c.chain.Drain()
	c.out.Write, c.out.Commits = append(c.out.Write, out.Writes...), append(c.out.Commits, out.Commits...)
	c.out.Proofs = append(c.out.Proofs, out.Proofs...)
}

// Leader returns the leader of the highest round known to be open. Requests go there.
func (c *Core) Leader() ledger.Seat { return c.view.opened.Leader }

// Retire asks the core to hand over the lead, and not to take it again.
func (c *Core) Retire() { c.retiring = true }

func (c *Core) send(m Message, to ...ledger.Key) {
	if len(to) > 0 {
		c.out.Send = append(c.out.Send, Envelope{to, m})
	}
}

// afterSync has the pledge signed and sent, in the answer, once the writes so far are synced.
func (c *Core) afterSync(pledge safety.Pledge, answer Answer, to ...ledger.Key) {
	c.out.AfterSync = append(c.out.AfterSync, Pledge{to, answer, pledge})
}

// membership returns the committed membership.
func (c *Core) membership() *state.Membership { return c.chain.State().Membership }
