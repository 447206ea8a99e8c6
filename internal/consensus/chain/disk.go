package chain

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A Write is one step of the node's durable state. Exactly one field is set.
// A crash must keep a prefix of the writes.
type Write struct {
	// HardState replaces the last one. It is the node's incarnations, promise and bookings.
	HardState []byte
	// Charter joins the lineage, which is kept for ever.
	Charter *ledger.Charter
	// Block is not yet known to be committed, and may never be. Its parent was
	// written before it, unless it begins a snapshot install.
	Block *ledger.Block
	// Commit is blocks written before, perhaps in an earlier incarnation. They follow
	// the last commit, unless they begin a snapshot install.
	Commit *ledger.Span
	// Snapshot is where the next start may begin. It comes after the commit that
	// holds its checkpoint. If that commit skipped heights, the snapshot is all
	// that makes it usable, and must be as durable as any other write; if not,
	// it only shortens the next start and may be written at leisure.
	Snapshot *state.Snapshot
	// Chunks are likely to be in the next snapshot, and take the place of the last such list.
	// They may be written at leisure, or not at all.
	Chunks []state.Chunk
}

// Disk is what a node finds of its writes when it starts.
type Disk struct {
	// HardState is nil on an empty disk. It is also nil if the disk is known to have
	// lost a synced hard state or a synced block above its last certificate, for
	// then the node must not speak for its old seats.
	HardState []byte
	// The charters in the CharterStore were verified before they were written, and are read only when they are used.
	CharterStore   ledger.CharterStore
	StoredCharters []ledger.Link
	Charters       []*ledger.Charter // any others, in the order written
	Snapshot       *state.Snapshot   // nil means genesis
	// Committed runs from the snapshot's checkpoint, or height 1, as far as it
	// can be read without a gap. Its first span may start at the checkpoint.
	Committed []ledger.Span
	// Pending is every readable block above Committed, in the order written.
	Pending []*ledger.Block
}

func (d *Disk) signed() safety.Disk {
	return safety.Disk{HardState: d.HardState, Committed: d.Committed, Pending: d.Pending}
}

// CheckProtocol refuses a disk with a block that this program is too old for. A start would take it for damage.
// A pending block counts, since the node may have voted for it.
func (d *Disk) CheckProtocol() error {
	blocks := slices.Clone(d.Pending)
	for _, span := range d.Committed {
		blocks = append(blocks, span.Blocks...)
	}
	for _, b := range blocks {
		if err := state.CheckProtocol(b); err != nil {
			return err
		}
	}
	return nil
}

// Open starts an incarnation's chain and signer from what the disk holds. The first
// output records the new seat, and must be durable before the node does anything else.
func Open(lineage *ledger.Lineage, key ed25519.PrivateKey, incarnation ledger.Incarnation, disk *Disk) (*Chain, *safety.Signer) {
	start := lineage.Start()
	ch := &Chain{
		lineage: lineage, committed: start, hash: start.Hash(), state: state.New(lineage),
		pending: map[ledger.Hash]*Pending{}, openings: map[ledger.Round]ledger.Proposal{},
		replayable: replayable{marks: []mark{{}}},
	}
	ch.signer = safety.Open(start, key, incarnation, disk.signed(), func(hardState []byte) {
		ch.out.Writes = append(ch.out.Writes, Write{HardState: hardState})
	})
	if r := new(Recovery); ledger.Unmarshal(ch.signer.Recovery(), r) == nil {
		ch.recovery = r
	}
	ch.replay(disk)
	ch.signer.Begin(ch.Charter(), ch.committed.Round)
	return ch, ch.signer
}

// replay rebuilds the chain from the disk, with the checks that a peer's blocks
// get. What fails them is left out, and is fetched again like anything missing.
func (ch *Chain) replay(disk *Disk) {
	if disk.CharterStore != nil {
		ch.lineage.Recall(disk.CharterStore, disk.StoredCharters...)
	}
	for _, charter := range disk.Charters {
		_ = ch.Keep(charter)
	}
	if r := ch.recovery; r != nil && state.Forgets(r.Changes) {
		_ = ch.lineage.AddRecovery(&r.Signed) // it signs the snapshot, which fails without it
	}
	for _, span := range disk.Committed {
		if ch.Take(disk.Snapshot, openAll(span.Blocks), &span.Certificate) != nil {
			break
		}
	}
	ch.Resume(disk.Pending)
	ch.out.Writes = nil // it came from the disk
}

// Resume is the end of a start: it takes back pending blocks that the node's own disk holds, and votes for none.
// It returns those that lack their parent or charter. The signer's tip may be among them, so they must be offered again.
func (ch *Chain) Resume(written []*ledger.Block) (early []*ledger.Block) {
	if ch.founding == nil && len(ch.pending) == 0 {
		ch.beginEra()
	}
	own := map[ledger.Hash]bool{}
	for _, b := range openAll(written) {
		if _, err := ch.add(b); errors.Is(err, ErrEarly) {
			early = append(early, b.Block)
		}
		own[b.Hash()] = true
	}
	ch.Hold(func(l *Pending) bool { return own[l.ID] }, func(*Pending) {}) // their packs were available when they were written
	return early
}

// openAll decodes the blocks, and leaves out any that are damaged.
func openAll(blocks []*ledger.Block) []*state.Block {
	var opened []*state.Block
	for _, b := range blocks {
		if b, err := state.Open(b); err == nil {
			opened = append(opened, b)
		}
	}
	return opened
}
