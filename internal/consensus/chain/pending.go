package chain

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// These bound what corrupt leaders can make a node hold, on all branches together.
const (
	MaxPendingBlocks = 1024
	MaxPendingBytes  = 512 << 20
)

// The working state's tables are copied after copyEvery entries, a quarter of a second of the peak, or after copyBlocks, and at each checkpoint and end of a stretch.
// That bounds what the committed state must apply when pending blocks are abandoned.
const (
	copyEvery  = 1 << 15
	copyBlocks = 256
)

// ErrEarly reports a block that may be sound, but whose parent or charter has not come.
var ErrEarly = errors.New("the block's parent or charter has not arrived")

// A Pending is a block that has passed every check, and is not yet committed.
type Pending struct {
	*state.Block
	ID     ledger.Hash // its hash
	Size   int         // in bytes, with its packs' bodies
	Weight int

	snapshot *state.Snapshot // if it is a checkpoint
	tables   *state.Tables   // after it, now and then
	written  bool
}

// Add checks a block that has no certificate yet, and makes it pending. It reports whether the block was new.
func (ch *Chain) Add(b *state.Block) (bool, error) {
	if ch.overflows(b) || ch.outrunsCertificates(b) {
		return false, fmt.Errorf("block %d: too many blocks await a certificate", b.Height)
	}
	return ch.add(b)
}

// overflows reports whether b would be one pending block too many. There is always room
// for the first block of a round, because its certificate is what clears the others.
func (ch *Chain) overflows(b *state.Block) bool {
	bytes := 0
	begun := false
	for _, l := range ch.pending {
		bytes += l.Size
		begun = begun || l.Round == b.Round
	}
	full := len(ch.pending) >= MaxPendingBlocks || bytes >= MaxPendingBytes
	return full && begun && b.Height > ch.committed.Height && ch.pending[b.Hash()] == nil
}

// outrunsCertificates reports whether b would make a span too large to carry. Every certificate has an honest
// vote, so the span that ends in it is within the bounds at some honest node. A round may still open, since its
// certificate is what ends the span, but only with an empty block.
func (ch *Chain) outrunsCertificates(b *state.Block) bool {
	path, connects := ch.Path(b.Parent)
	if !connects || len(path) == 0 || ch.pending[b.Hash()] != nil {
		return false
	}
	empty := len(b.Packs)+len(b.Barriers)+len(b.Changes) == 0
	if empty && b.Round != path[len(path)-1].Round {
		return false
	}
	return Weigh(path)+b.Weight() > ledger.MaxSpanBytes
}

// Weigh adds up the blocks' weights.
func Weigh(blocks []*Pending) (weight int) {
	for _, l := range blocks {
		weight += l.Weight
	}
	return weight
}

func (ch *Chain) add(b *state.Block) (bool, error) {
	hash := b.Hash()
	if b.Height <= ch.committed.Height || ch.pending[hash] != nil || ch.writtenOff(b.Round) {
		return false, nil
	}
	defer func() {
		if ch.pending[hash] == nil {
			ch.unpin() // the block was refused
		}
	}()
	if !ch.Holds(b.Parent) || !ch.pin(b.Charter) {
		return false, ErrEarly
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
	snapshot, err := ch.apply(ch.StateAfter(b.Parent), b)
	if err != nil {
		ch.workingAt = ledger.Hash{} // the working state is half changed
		return false, err
	}
	ch.extend(b, snapshot)
	return true, nil
}

// apply checks b's control records, and moves s past them. It returns the snapshot if b
// is a checkpoint.
func (ch *Chain) apply(s *state.State, b *state.Block) (snapshot *state.Snapshot, err error) {
	if b.Checkpoint != nil {
		snapshot = s.Snapshot(b.Height)
		if snapshot.Hash() != *b.Checkpoint {
			return nil, fmt.Errorf("block %d: its checkpoint names another state", b.Height)
		}
	}
	return snapshot, s.Apply(b)
}

// Propose seals and signs the leader's own block, and makes it pending. The block's packs have been
// listed on the state that [Chain.StateAfter] gave for its parent. The snapshot is for a checkpoint.
func (ch *Chain) Propose(b *state.Block, snapshot *state.Snapshot) (_ *Pending, err error) {
	if err := ch.StateAfter(b.Parent).Seal(b); err != nil {
		panic(fmt.Sprintf("chain: the leader's own block does not apply: %v", err))
	}
	if b.Proposal, err = ch.signer.Propose(b.Header); err != nil {
		ch.workingAt = ledger.Hash{} // the working state has the block in it
		return nil, err
	}
	return ch.extend(b, snapshot), nil
}

// extend makes pending a block that has been applied to the working state.
func (ch *Chain) extend(b *state.Block, snapshot *state.Snapshot) *Pending {
	l := &Pending{Block: b, ID: b.Hash(), Size: max(ledger.Size(b), b.Bytes()), Weight: b.Weight(), snapshot: snapshot}
	ch.pin(b.Charter)
	ch.workingAt = l.ID
	ch.pending[l.ID] = l
	ch.unwritten = append(ch.unwritten, l)
	ch.sinceCopy += int(b.Count) + len(b.Packs) + copyEvery/copyBlocks
	if ch.sinceCopy >= copyEvery || snapshot != nil || stretch.Ends(&b.Header) {
		l.tables = ch.working.CopyTables()
		ch.sinceCopy = 0
	}
	if ch.newest == nil || ch.newest.Round.Less(b.Round) {
		ch.newest = ch.lineage.Charter(b.Charter)
	}
	return l
}

// Hold writes the pending blocks whose parents are written and whose packs are available, and calls held for each.
// Only such a block may get a vote, or be named in a promise.
func (ch *Chain) Hold(available func(*Pending) bool, held func(*Pending)) {
	ch.unwritten = slices.DeleteFunc(ch.unwritten, func(l *Pending) bool {
		if parent := ch.pending[l.Parent]; (l.Parent == ch.hash || parent != nil && parent.written) && available(l) {
			ch.write(l)
			held(l)
		}
		return l.written
	})
}

func (ch *Chain) write(l *Pending) {
	if !l.written {
		l.written = true
		ch.out.Writes = append(ch.out.Writes, Write{Block: l.Block.Block})
		ch.signer.Hold(&l.Proposal)
	}
}
