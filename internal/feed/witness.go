package feed

import (
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// mostPending is ten seconds of ticks. A tick of a thousand hospitals takes 170 kB.
	mostPending = 256
	// mostRemembered bounds each signer's roots, and this node's own.
	mostRemembered = 1024
	// heardFor is for how long a signature shows that its node can sign. A signer repeats its latest every second.
	heardFor = 5 * time.Second
	// chaseFor is for how long the signatures of an epoch's end are asked for. A reader that needs them starts that again.
	chaseFor = time.Minute
	// A witnessed tick is kept for each milestoneMillis of the log's time, for about an epoch of the peak.
	milestoneMillis, mostMilestones = 500, 64
)

// A vote is a root with one node's signature, which has yet to be checked.
type vote struct {
	root      ledger.FeedRoot
	signature ledger.Signature
}

func (v *vote) Code(c *ledger.Codec) {
	v.root.Code(c)
	v.signature.Code(c)
}

// A call is the one message of the topic of roots. With no vote it only wakes the feeds.
type call struct{ vote *vote }

func (m *call) Code(c *ledger.Codec) { ledger.Optional(c, &m.vote) }

// A record is the latest votes of one node.
type record struct {
	votes map[ledger.Height]vote
	order []ledger.Height
}

func (r *record) add(v vote) {
	if r.votes == nil {
		r.votes = map[ledger.Height]vote{}
	}
	if _, known := r.votes[v.root.Height]; !known {
		r.order = append(r.order, v.root.Height)
	}
	r.votes[v.root.Height] = v
	if len(r.order) > mostRemembered {
		delete(r.votes, r.order[0])
		r.order = r.order[1:]
	}
}

// A pending is a tick of this node's that lacks signatures.
type pending struct {
	tick    *Tick
	signers ledger.FeedSigners
	since   time.Time
}

func (p *pending) endsEpoch() bool { return p.tick.Header.Height == EpochEnd(p.tick.Header.Height) }

// A witness signs this node's ticks, and publishes each that enough nodes have signed. It is safe for concurrent use.
// A root that differs from this node's is counted, and accuses no one: either table may be damaged.
type witness struct {
	*Config
	shelf   *shelf
	heardAt sync.Map // by a node's key, when it last sent a signature

	mu      sync.Mutex
	records map[ledger.Key]*record
	own     record // its signatures are zero unless this node is a signer
	latest  *vote  // this node's, to be repeated
	pending []*pending
	newest  *Tick
	moved   chan struct{}

	milestones []*Tick // witnessed, in order

	doubt       doubt
	differences uint64
	differedAt  time.Time
	differedIn  ledger.Height
}

// A doubt is a reason for this node to begin an epoch again.
type doubt struct {
	outvoted ledger.Height // enough signers have another root for this block; or none is witnessed, and a signer has earlier lists
	after    ledger.Height // no tick of the epoch is witnessed, and a signer's tallies begin later, above this block
}

// reset forgets this node's ticks.
func (w *witness) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.own, w.latest, w.pending, w.newest, w.doubt = record{}, nil, nil, nil, doubt{}
	w.milestones = nil
	w.move()
}

func (w *witness) move() {
	close(w.moved)
	w.moved = make(chan struct{})
}

func (w *witness) newestTick() (*Tick, <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest, w.moved
}

// milestoneAfter returns the nearest kept tick above a height, in the next block's epoch, or nil.
// Each signer is still seated, so a light node can count them all.
func (w *witness) milestoneAfter(after ledger.Height) *Tick {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, t := range w.milestones {
		if t.Root.Height <= after {
			continue
		} else if t.Root.Height > EpochEnd(after+1) || t.Root.Era != w.newest.Root.Era || t.Header.Time+2*milestoneMillis > w.newest.Header.Time {
			return nil
		}
		membership := w.Membership()
		if !slices.ContainsFunc(t.Signatures, func(s ledger.FeedSignature) bool {
			m := membership.Member(s.Node)
			return m == nil || !m.Seated() || membership.IsRevoked(s.Node)
		}) {
			return t
		}
	}
	return nil
}

// signersOf leaves out the leavers that were released before the block, or are revoked.
func (c *Config) signersOf(b *ledger.Header) (ledger.FeedSigners, error) {
	membership := c.Membership()
	return c.Lineage.FeedSigners(b, func(node ledger.Key) bool {
		m := membership.Member(node)
		return m == nil || !m.Seated() && m.Changed <= b.Height || membership.IsRevoked(node)
	})
}

// offer takes a tick whose lists are on the shelf, and signs it if this node is one of its signers. Any signatures that it has count too.
func (w *witness) offer(t *Tick) error {
	signers, err := w.signersOf(&t.Header)
	if err != nil {
		return err
	}
	own, signs := vote{root: t.Root}, signers.Has(w.self())
	if signs {
		own.signature = t.Root.Sign(w.Lineage.ID(), w.PrivateKey)
		w.broadcast(&call{&own})
	}
	w.mu.Lock()
	if w.latest == nil || w.latest.root.Height <= t.Root.Height {
		w.latest = nil
		if signs {
			w.latest = &own
		}
	}
	w.own.add(own)
	p := &pending{t, signers, time.Now()}
	w.pending = append(slices.DeleteFunc(w.pending, func(o *pending) bool { return o.tick.Root.Height == t.Root.Height }), p)
	if len(w.pending) > mostPending {
		oldest := max(0, slices.IndexFunc(w.pending, func(o *pending) bool { return !o.endsEpoch() }))
		w.pending = slices.Delete(w.pending, oldest, oldest+1)
	}
	if signs {
		w.recordOf(w.self()).add(own)
	}
	for _, s := range t.Signatures {
		w.recordOf(s.Node).add(vote{t.Root, s.Signature})
	}
	for node, r := range w.records {
		if v, ok := r.votes[t.Root.Height]; ok && signers.Has(node) {
			w.compare(v)
		}
	}
	w.unlockAndPublish(w.count(p))
	return nil
}

func (w *witness) broadcast(m *call) {
	frame := ledger.Marshal(m)
	members := w.Membership().Members
	for i := range members {
		if m := &members[i]; runsFeeds(m) && m.Key() != w.self() {
			w.SendRoot(m.Key(), frame)
		}
	}
}

// runsFeeds reports whether a member is an acceptor, a leaver that is not yet released, or a full replica.
func runsFeeds(m *state.Member) bool {
	return m != nil && !m.Scoped && !m.GatewayOnly && (m.Acceptor || m.IsLeaver() || m.Replica && m.Standing == state.Serving)
}

func (w *witness) recordOf(node ledger.Key) *record {
	if w.records[node] == nil {
		w.records[node] = new(record)
	}
	return w.records[node]
}

// take notes the vote of a node that may be a signer. It is live if that node has just sent it.
func (w *witness) take(node ledger.Key, v vote, live bool) {
	if live {
		w.heardAt.Store(node, time.Now())
	}
	w.mu.Lock()
	w.recordOf(node).add(v)
	w.compare(v)
	var done *Tick
	if i := slices.IndexFunc(w.pending, func(p *pending) bool { return p.tick.Root.Height == v.root.Height }); i >= 0 {
		done = w.count(w.pending[i])
	}
	w.unlockAndPublish(done)
}

// compare notes a root that differs from this node's for the same block. A root of another branch is for the fork detector.
// Tallies that begin at different blocks show no damage: a node has had to begin afresh after a discard.
func (w *witness) compare(v vote) {
	own, known := w.own.votes[v.root.Height]
	if !known || own.root == v.root || own.root.Header != v.root.Header {
		return
	}
	switch unwitnessed := w.newest == nil || w.newest.Root.Height <= own.root.After; {
	case v.root.After == own.root.After:
		w.differences++
		if time.Since(w.differedAt) >= differFor {
			w.differedIn = v.root.Height
		}
		w.differedAt = time.Now()
	case !unwitnessed:
	case v.root.After > own.root.After:
		w.doubt.after = max(w.doubt.after, v.root.After)
	default:
		w.doubt.outvoted = v.root.Height
	}
}

// count returns the tick with its signatures, once those are enough. If they are enough for another root, this node is outvoted.
func (w *witness) count(p *pending) *Tick {
	root := &p.tick.Root
	byRoot := map[ledger.FeedRoot][]ledger.Key{}
	for node, r := range w.records {
		if v, ok := r.votes[root.Height]; ok && v.root.Header == root.Header && p.signers.Has(node) {
			byRoot[v.root] = append(byRoot[v.root], node)
		}
	}
	if signatures := w.enough(p, root, byRoot[*root]); signatures != nil {
		done := *p.tick
		done.Signatures = signatures
		w.pending = slices.DeleteFunc(w.pending, func(o *pending) bool { return o == p || o.tick.Root.Height < root.Height && !o.endsEpoch() })
		return &done
	}
	delete(byRoot, *root)
	for other, nodes := range byRoot {
		if w.enough(p, &other, nodes) != nil {
			w.doubt.outvoted = root.Height
			if p.endsEpoch() { // it is not asked about again
				w.pending = slices.DeleteFunc(w.pending, func(o *pending) bool { return o == p && w.newest != nil && w.newest.Root.Height > root.Height })
			}
		}
	}
	return nil
}

// enough returns the good signatures of some nodes on a root, or nil if they are too few. It checks none until they may be enough.
func (w *witness) enough(p *pending, root *ledger.FeedRoot, nodes []ledger.Key) (signatures []ledger.FeedSignature) {
	if p.signers.Count(nodes) < p.signers.Needed {
		return nil
	}
	var good []ledger.Key
	for _, node := range nodes[:min(len(nodes), ledger.MaxFeedSignatures)] {
		r := w.records[node]
		signature := r.votes[root.Height].signature
		if node != w.self() && root.Verify(w.Lineage.ID(), node, signature) != nil {
			r.votes[root.Height] = vote{}
			continue
		}
		good, signatures = append(good, node), append(signatures, ledger.FeedSignature{Node: node, Signature: signature})
	}
	if p.signers.Count(good) < p.signers.Needed {
		return nil
	}
	return signatures
}

// unlockAndPublish ends a change, and publishes the tick that it has made witnessed, if any.
func (w *witness) unlockAndPublish(t *Tick) {
	defer w.mu.Unlock()
	if t == nil {
		return
	}
	if t.Header.Height == EpochEnd(t.Header.Height) {
		w.shelf.putWitnessed(t)
	}
	if w.newest == nil || w.newest.Header.Height < t.Header.Height {
		w.newest = t
		if n := len(w.milestones); n == 0 || t.Header.Time >= w.milestones[n-1].Header.Time+milestoneMillis {
			w.milestones = append(slices.Delete(w.milestones, 0, max(0, n+1-mostMilestones)), t)
		}
	}
	w.move()
}

// repeat sends this node's latest signature again. With none, it wakes the other nodes, unless it hears them sign.
func (w *witness) repeat() {
	w.mu.Lock()
	latest := w.latest
	membership := w.Membership()
	for node := range w.records {
		if !runsFeeds(membership.Member(node)) && !w.hears(node) {
			delete(w.records, node)
			w.heardAt.Delete(node)
		}
	}
	w.mu.Unlock()
	if latest != nil || len(w.heard()) == 0 {
		w.broadcast(&call{latest})
	}
}

// hears reports whether another node is signing. It takes no lock.
func (w *witness) hears(node ledger.Key) bool {
	at, ever := w.heardAt.Load(node)
	return ever && time.Since(at.(time.Time)) < heardFor
}

// heard lists the other nodes that are signing.
func (w *witness) heard() (nodes []ledger.Key) {
	for node := range w.heardAt.Range {
		if w.hears(node.(ledger.Key)) {
			nodes = append(nodes, node.(ledger.Key))
		}
	}
	return nodes
}

// unwitnessedEnds returns the ends of epochs whose signatures are worth asking for.
func (w *witness) unwitnessedEnds() (ends []*pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pending = slices.DeleteFunc(w.pending, func(p *pending) bool {
		return p.endsEpoch() && time.Since(p.since) > chaseFor && w.newest != nil && w.newest.Root.Height > p.tick.Root.Height
	})
	for _, p := range w.pending {
		if p.endsEpoch() && time.Since(p.since) > choreEvery {
			ends = append(ends, p)
		}
	}
	return ends
}

func (w *witness) awaits(height ledger.Height) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.pending, func(p *pending) bool { return p.tick.Root.Height == height })
}

func (w *witness) ownRoot(height ledger.Height) (ledger.FeedRoot, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	v, ok := w.own.votes[height]
	return v.root, ok
}

func (w *witness) takeDoubt() (d doubt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	d, w.doubt = w.doubt, doubt{}
	return d
}
