// Package stage times the stages of an append at one node. docs/operate/monitoring.md lists them.
//
// A [Recorder] keeps a histogram of each stage, for the node's metrics. It also keeps its latest [Mark]s: the
// moments at which blocks, and a sample of the packs, passed a point. Every node samples the same packs,
// so the marks of all nodes together give those packs' whole way. Neither holds anything of an entry.
package stage

import (
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

// A Stage is a part of an append's wait whose two ends one node sees.
type Stage uint8

// The first two are the packer's, and together make up an entry's wait at its node. The rest lie within Flight.
const (
	Pack        Stage = iota // from the arrival of a pack's oldest entry until the pack is signed
	Flight                   // from then until the packer has the pack's proof
	HolderSync               // from a holder's taking a checked pack until it is synced
	Holders                  // from the leader's having a pack's offer until it knows that a majority holds the pack
	Listing                  // from then until the pack is in a proposal
	VoteSync                 // from an acceptor's deciding to vote until the block is synced, and the vote signed
	Certificate              // from the leader's proposal until it commits the block
	Stages                   // counts them
)

func (s Stage) String() string {
	return [Stages]string{"pack", "flight", "holder_sync", "holders", "listing", "vote_sync", "certificate"}[s]
}

// A Point is something that happens to a pack, a block or the membership.
type Point string

// The ID of a pack's mark is its [Sample], and that of a block's is its height.
const (
	Signed    Point = "signed"    // a pack, by its packer
	Taken     Point = "taken"     // by a holder, which has checked it
	Synced    Point = "synced"    // by a holder
	Available Point = "available" // the leader knows that a majority holds it
	Listed    Point = "listed"    // the leader proposes it
	Proved    Point = "proved"    // its packer has checked the proof

	Voting    Point = "voting"    // for a block, once that is synced
	Voted     Point = "voted"     // the vote is signed
	Committed Point = "committed" // the block, by a node that hears the leader

	Leavers Point = "leavers" // the number of members that await release has become ID
	Round   Point = "round"   // the node has learnt of a new certified round, whose base is at height ID
)

// A Mark is the moment at which something passed a point, by the node's clock.
type Mark struct {
	Point  Point  `json:"point"`
	ID     uint64 `json:"id"`
	Micros int64  `json:"us"` // Unix time
}

const (
	sampleOneIn = 32
	// A recorder has between one and two times keptMarks, which is some seconds of the peak.
	keptMarks = 1 << 12
)

// Sample returns a short name for a pack, and whether the pack is one of those that are marked.
func Sample(h *ledger.PackHeader) (id uint64, sampled bool) {
	const idBits = 48 // a JSON reader keeps these exactly
	id = (h.Run + h.Number) % (1 << idBits)
	return id, id%sampleOneIn == 0
}

// A Recorder is one node's stages and marks. It is safe for concurrent use. The zero value is ready.
type Recorder struct {
	mu      sync.Mutex
	stages  [Stages]Histogram
	marks   []Mark
	dropped uint64 // the marks before those
}

// Observe counts one pack or block that has been through a stage.
func (r *Recorder) Observe(s Stage, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stages[s].Add(took, 1)
}

// Histograms returns the totals so far.
func (r *Recorder) Histograms() [Stages]Histogram {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stages
}

// MarkPack marks a pack, if it is in the sample.
func (r *Recorder) MarkPack(p Point, h *ledger.PackHeader, at time.Time) {
	if id, sampled := Sample(h); sampled {
		r.Mark(p, id, at)
	}
}

// Mark keeps a mark, and may drop the oldest.
func (r *Recorder) Mark(p Point, id uint64, at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.marks) == 2*keptMarks {
		r.marks = slices.Delete(r.marks, 0, keptMarks)
		r.dropped += keptMarks
	}
	r.marks = append(r.marks, Mark{p, id, at.UnixMicro()})
}

// A Page is some consecutive marks.
type Page struct {
	Marks []Mark `json:"marks"`
	Next  uint64 `json:"next"` // counts all the node's marks, up to the last of these
}

// From returns the kept marks, but for the node's first n.
func (r *Recorder) From(n uint64) Page {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := r.dropped + uint64(len(r.marks))
	return Page{slices.Clone(r.marks[min(max(n, r.dropped), next)-r.dropped:]), next}
}
