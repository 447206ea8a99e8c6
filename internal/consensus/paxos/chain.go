package paxos

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// These bound what a corrupt leader can make a node hold. An honest one stays far below them.
const (
	maxPendingBlocks = 16 * maxUncertifiedBlocks
	maxPendingBytes  = 16 * maxUncertifiedBytes
)

// errEarly reports a block that may be sound, but whose parent or charter has not come.
var errEarly = errors.New("the block's parent or charter has not arrived")

// A chain is the last committed block and the tree of pending blocks above it.
// It takes only blocks that descend from the committed one and pass every
// check, so a committed block is never abandoned.
type chain struct {
	lineage *ledger.Lineage
	signer  *safety.Signer // is told of every block that is written
	out     *Effects

	committed   ledger.Proposal
	hash        ledger.Hash         // of committed
	certificate *ledger.Certificate // of committed, or nil at genesis
	state       *state.State        // after committed
	announced   bool                // the caller has been given a commit
	founding    *ledger.Charter     // after a recovery, stands in for committed's charter until the next commit

	pending   map[ledger.Hash]*link
	unwritten []*link         // the pending blocks that wait for their packs, parents first
	newest    *ledger.Charter // of the highest round that has had a pending block

	// The working state is that after one block, usually the newest. The next block is
	// checked or built on it, which saves applying all the pending ones each time.
	working   *state.State
	workingAt ledger.Hash // that block, or zero

	snapshot     *state.Snapshot // of the last committed checkpoint
	installBelow ledger.Height   // a node that lacks blocks below this is given the snapshot
}

// A link is a pending block.
type link struct {
	*state.Block
	hash       ledger.Hash
	bytes      int
	snapshot   *state.Snapshot // if it is a checkpoint
	votes      []ledger.Vote   // gathered by its leader
	proposedAt time.Duration   // at its leader

	written   bool          // to the disk: see packs.go
	available int           // how many of its first packs are known to be
	wantAt    time.Duration // when to fetch the rest
}

func newChain(lineage *ledger.Lineage, signer *safety.Signer, out *Effects) chain {
	start := lineage.Start()
	return chain{
		lineage: lineage, signer: signer, out: out,
		committed: start, hash: start.Hash(), state: state.New(lineage),
		pending: map[ledger.Hash]*link{},
	}
}

// charter returns the charter of the last certified round.
func (ch *chain) charter() *ledger.Charter {
	if ch.founding != nil {
		return ch.founding
	}
	return ch.lineage.Charter(ch.committed.Charter)
}

// learn adds charters to the lineage and to the disk.
func (ch *chain) learn(charters ...*ledger.Charter) error {
	for _, charter := range charters {
		if ch.lineage.Has(charter.Link()) {
			continue
		}
		if err := ch.lineage.Add(charter); err != nil {
			return err
		}
		ch.out.Write = append(ch.out.Write, Write{Charter: charter})
	}
	return nil
}

// path returns the pending blocks from the committed one up to the given one,
// and whether they connect.
func (ch *chain) path(to ledger.Hash) ([]*link, bool) {
	var path []*link
	for to != ch.hash {
		l := ch.pending[to]
		if l == nil {
			return nil, false
		}
		path, to = append(path, l), l.Parent
	}
	slices.Reverse(path)
	return path, true
}

// stores reports whether the chain holds the block, and has written it and its ancestors.
func (ch *chain) stores(hash ledger.Hash) bool {
	path, ok := ch.path(hash)
	return ok && (len(path) == 0 || path[len(path)-1].written)
}

// holds reports whether the block is the committed one or descends from it.
func (ch *chain) holds(hash ledger.Hash) bool {
	_, ok := ch.path(hash)
	return ok
}

// stateAfter returns the state after a block that the chain holds. That is the working
// state, so a caller that changes it must then call extend.
func (ch *chain) stateAfter(hash ledger.Hash) *state.State {
	if ch.workingAt != hash {
		path, _ := ch.path(hash)
		ch.workingAt, ch.working = hash, ch.state.Clone()
		for _, l := range path {
			mustApply(ch.working, l.Block)
		}
	}
	return ch.working
}

func mustApply(s *state.State, b *state.Block) {
	if err := s.Reapply(b); err != nil {
		panic(fmt.Sprintf("paxos: a block that applied once does not apply again: %v", err))
	}
}

// overflows reports whether b would be one pending block too many. There is always room
// for the first block of a round, because its certificate is what clears the others.
func (ch *chain) overflows(b *state.Block) bool {
	bytes, begun := 0, false
	for _, l := range ch.pending {
		bytes, begun = bytes+l.bytes, begun || l.Round == b.Round
	}
	full := len(ch.pending) >= maxPendingBlocks || bytes >= maxPendingBytes
	return full && begun && b.Height > ch.committed.Height && ch.pending[b.Hash()] == nil
}

// add checks a block and makes it pending. It reports whether the block was new.
func (ch *chain) add(b *state.Block) (bool, error) {
	hash := b.Hash()
	if b.Height <= ch.committed.Height || ch.pending[hash] != nil || ch.writtenOff(b.Round) {
		return false, nil
	}
	if !ch.holds(b.Parent) || ch.lineage.Charter(b.Charter) == nil {
		return false, errEarly
	}
	parent := &ch.committed.Header
	if b.Parent != ch.hash {
		parent = &ch.pending[b.Parent].Header
	}
	if err := errors.Join(ch.lineage.CheckProposal(&b.Proposal), ch.lineage.CheckLink(parent, &b.Header)); err != nil {
		return false, err
	}
	if b.Time < parent.Time {
		return false, fmt.Errorf("block %d is dated before its parent", b.Height)
	}
	snapshot, err := ch.apply(ch.stateAfter(b.Parent), b)
	if err != nil {
		ch.workingAt = ledger.Hash{} // the working state is half changed
		return false, err
	}
	ch.extend(b, snapshot)
	return true, nil
}

// apply checks b's control records, and moves s past them. It returns the snapshot if b
// is a checkpoint.
func (ch *chain) apply(s *state.State, b *state.Block) (snapshot *state.Snapshot, err error) {
	if b.Checkpoint != nil {
		snapshot = s.Snapshot(b.Height)
		if snapshot.Hash() != *b.Checkpoint {
			return nil, fmt.Errorf("block %d: its checkpoint names another state", b.Height)
		}
	}
	return snapshot, s.Apply(b)
}

// extend makes pending a block that has been applied to the working state.
func (ch *chain) extend(b *state.Block, snapshot *state.Snapshot) *link {
	l := &link{Block: b, hash: b.Hash(), bytes: max(ledger.Size(b), b.Bytes()), snapshot: snapshot}
	ch.workingAt, ch.pending[l.hash], ch.unwritten = l.hash, l, append(ch.unwritten, l)
	if ch.newest == nil || ch.newest.Round.Less(b.Round) {
		ch.newest = ch.lineage.Charter(b.Charter)
	}
	return l
}

// hold writes the pending blocks whose parents are written and whose packs are available, and calls held for each.
func (ch *chain) hold(available func(*link) bool, held func(*link)) {
	ch.unwritten = slices.DeleteFunc(ch.unwritten, func(l *link) bool {
		if parent := ch.pending[l.Parent]; (l.Parent == ch.hash || parent != nil && parent.written) && available(l) {
			ch.write(l)
			held(l)
		}
		return l.written
	})
}

func (ch *chain) write(l *link) {
	if !l.written {
		l.written, ch.out.Write = true, append(ch.out.Write, Write{Block: l.Block.Block})
		ch.signer.Hold(&l.Proposal)
	}
}

// commit commits the certified block, which the chain must hold as pending.
func (ch *chain) commit(certificate *ledger.Certificate) error {
	path, _ := ch.path(certificate.Tip.Hash)
	if len(path) == 0 {
		return errEarly
	}
	if err := ch.lineage.CheckCertificate(certificate, &path[len(path)-1].Header); err != nil {
		return err
	}
	commit := Commit{Certificate: *certificate, Skipped: !ch.announced}
	var snapshot *state.Snapshot
	for _, l := range path {
		ch.write(l)
		mustApply(ch.state, l.Block)
		commit.Blocks = append(commit.Blocks, l.Block)
		if l.snapshot != nil {
			snapshot = l.snapshot
		}
	}
	ch.advance(commit, snapshot)
	return nil
}

// installSnapshot goes on from a snapshot, given a checked span that begins at its checkpoint.
func (ch *chain) installSnapshot(snapshot *state.Snapshot, blocks []*state.Block, certificate *ledger.Certificate) error {
	commit := Commit{Blocks: blocks, Certificate: *certificate, Skipped: true}
	if !ch.leadsTo(&blocks[0].Header) || ch.writtenOff(blocks[0].Round) {
		return fmt.Errorf("the snapshot at height %d is of a branch that leaves the committed log", snapshot.Height)
	}
	s, err := snapshot.Restore(blocks[0], ch.lineage)
	if err != nil {
		return err
	}
	for _, b := range blocks {
		if err := s.Apply(b); err != nil {
			return err
		}
	}
	ch.signer.Rejoin(blocks[0].Tip())
	for _, b := range blocks {
		ch.out.Write = append(ch.out.Write, Write{Block: b.Block})
		ch.signer.Hold(&b.Proposal)
	}
	ch.state, ch.snapshot = s, snapshot
	ch.advance(commit, snapshot)
	return nil
}

// leadsTo reports whether, as far as charters can tell, h descends from the committed block.
func (ch *chain) leadsTo(h *ledger.Header) bool {
	left := ch.lineage.Departure(h, ch.committed.Round)
	if left == nil { // an anchor answers for the charters in between
		return !ch.lineage.Diverge(&ch.committed.Header, h)
	}
	return left.Charter == ch.committed.Charter && left.Height >= ch.committed.Height
}

// advance records a commit that has been applied to the state.
func (ch *chain) advance(commit Commit, snapshot *state.Snapshot) {
	ch.committed = commit.Blocks[len(commit.Blocks)-1].Proposal
	ch.signer.Commit(&ch.committed)
	ch.hash, ch.certificate = commit.Certificate.Tip.Hash, &commit.Certificate
	ch.announced, ch.founding = true, nil
	maps.DeleteFunc(ch.pending, func(_ ledger.Hash, l *link) bool { return l.Height <= ch.committed.Height })
	ch.unwritten = slices.DeleteFunc(ch.unwritten, func(l *link) bool { return l.Height <= ch.committed.Height })

	ch.out.Commits = append(ch.out.Commits, commit)
	ch.out.Write = append(ch.out.Write, Write{Commit: commit.Span()})
	if snapshot != nil {
		ch.installBelow, ch.snapshot = ch.checkpoint(), snapshot
		ch.out.Write = append(ch.out.Write, Write{Snapshot: snapshot})
	}
}

// checkpoint returns the height of the last committed checkpoint, or 0.
func (ch *chain) checkpoint() ledger.Height {
	if ch.snapshot == nil {
		return 0
	}
	return ch.snapshot.Height
}

// take commits a span, by way of a snapshot if it starts beyond the committed block.
func (ch *chain) take(snapshot *state.Snapshot, blocks []*state.Block, certificate *ledger.Certificate) error {
	if len(blocks) == 0 || certificate.Tip.Height <= ch.committed.Height {
		return nil
	}
	// Check the certificate first, because these blocks are not held to the bounds on pending ones.
	proof := (&Commit{Blocks: blocks, Certificate: *certificate}).Span().Commit(0)
	if err := ch.lineage.CheckCommit(&proof); err != nil {
		return err
	}
	if snapshot != nil && blocks[0].Height > ch.committed.Height+1 {
		return ch.installSnapshot(snapshot, blocks, certificate)
	}
	for _, b := range blocks {
		if _, err := ch.add(b); err != nil {
			return err
		}
	}
	return ch.commit(certificate)
}

// replay rebuilds the chain from the disk, with the checks that a peer's blocks
// get. What fails them is left out, and is fetched again like anything missing.
func (ch *chain) replay(disk *Disk, recovery *Recovery) {
	if disk.Shelf != nil {
		ch.lineage.Recall(disk.Shelf, disk.Shelved...)
	}
	for _, charter := range disk.Charters {
		_ = ch.learn(charter)
	}
	for _, span := range disk.Committed {
		if ch.take(disk.Snapshot, openAll(span.Blocks), &span.Certificate) != nil {
			break
		}
	}
	ch.beginEra(recovery)
	for _, b := range openAll(disk.Pending) {
		_, _ = ch.add(b)
	}
	ch.hold(func(*link) bool { return true }, func(*link) {}) // their packs were available when they were written
	ch.out.Write = nil                                        // it came from the disk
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
