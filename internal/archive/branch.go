package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/kestrel/ledger"
)

// Any node can add to the archive a segment that was certified and then left out of the log. A node tells such a
// segment by its own chain. A tool that has no node tells it by hashes too, from the highest block that it knows of.

// A Linker follows the hashes from a block down to its ancestors. It trusts no source, and is safe for concurrent use.
type Linker struct {
	Reader *Reader                                       // or nil
	Local  []func(ledger.Height) (*ledger.Header, error) // are asked first

	known sync.Map // headers, by their hashes
	ends  sync.Map // the archive's last header below each gap
}

// An UnlinkedError reports a header that no source has.
type UnlinkedError struct{ Height ledger.Height }

func (e *UnlinkedError) Error() string {
	return fmt.Sprintf("the header of block %d is nowhere to be had", e.Height)
}

// Descend returns the headers on the way from a block down to a height. The first is the block's own, and the last is at that height.
func (l *Linker) Descend(ctx context.Context, from *ledger.Header, to ledger.Height) ([]*ledger.Header, error) {
	way := []*ledger.Header{from}
	for _, height := range ledger.Descent(from.Height, to) {
		above := way[len(way)-1]
		hash := above.Skip
		if height == above.Height-1 {
			hash = above.Parent
		}
		header, err := l.find(ctx, height, hash)
		if err != nil {
			return nil, err
		}
		l.known.Store(hash, header)
		way = append(way, header)
	}
	return way, nil
}

func (l *Linker) find(ctx context.Context, height ledger.Height, hash ledger.Hash) (*ledger.Header, error) {
	if header, ok := l.known.Load(hash); ok {
		return header.(*ledger.Header), nil
	}
	for _, local := range l.Local {
		if header, err := local(height); err == nil && header.Hash() == hash {
			return new(*header), nil
		}
	}
	if l.Reader == nil {
		return nil, &UnlinkedError{height}
	}
	proposals, err := l.Reader.Proposals(ctx, hash, []ledger.Height{height})
	if Unusable(err) {
		return nil, &UnlinkedError{height}
	} else if err != nil {
		return nil, err
	}
	return &proposals[0].Header, nil
}

// Apart reports whether hashes show that two blocks are not of one chain. A missing header between them shows nothing.
func (l *Linker) Apart(ctx context.Context, a, b *ledger.Header) (bool, error) {
	apart, _, err := l.compare(ctx, a, b)
	return apart, err
}

// compare is Apart. If a header is missing between the two blocks, it returns that header's height.
func (l *Linker) compare(ctx context.Context, low, high *ledger.Header) (apart bool, missing ledger.Height, _ error) {
	if low.Height > high.Height {
		return l.compare(ctx, high, low)
	}
	l.known.Store(low.Hash(), new(*low)) // so if the last header is missing, it is another
	way, err := l.Descend(ctx, high, low.Height)
	unlinked, isUnlinked := errors.AsType[*UnlinkedError](err)
	switch {
	case isUnlinked && unlinked.Height > low.Height:
		return false, unlinked.Height, nil
	case isUnlinked:
		return true, 0, nil
	case err != nil:
		return false, 0, err
	}
	return *way[len(way)-1] != *low, 0, nil
}

// LeftOut reports whether an archived block is off the branch that ends in last.
// A gap in the archive breaks the descent, and a liar can make one with a true segment from further on.
// So a block below a gap is judged as it would be if the archive ended there.
func (l *Linker) LeftOut(ctx context.Context, block, last *ledger.Header) (bool, error) {
	for end := last; end != nil; {
		apart, missing, err := l.compare(ctx, block, end)
		if missing <= block.Height {
			return apart, err
		} else if err := l.Reader.LearnLine(ctx, last, block.Height); err != nil {
			return false, err
		} else if l.Reader.lineage.Diverge(block, last) {
			return true, nil
		}
		end, err = l.endBelow(ctx, missing, last)
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// endBelow is [Reader.Last] among the segments that end below a height, and that the charters allow to be on last's branch.
func (l *Linker) endBelow(ctx context.Context, height ledger.Height, last *ledger.Header) (*ledger.Header, error) {
	key := struct {
		height ledger.Height
		last   ledger.Hash
	}{height, last.Hash()}
	if end, ok := l.ends.Load(key); ok {
		return end.(*ledger.Header), nil
	}
	end, err := l.Reader.allowedBelow(last).lastThrough(ctx, height-1)
	if err == nil {
		l.ends.Store(key, end)
	}
	return end, err
}

// ErrOtherBranch is why [Linker.KeepTo] has a reader pass over a segment.
var ErrOtherBranch = errors.New("the log has forked; run an audit")

// KeepTo has the reader pass over every segment that is apart from the given block. No read may be under way.
func (l *Linker) KeepTo(block *ledger.Header) {
	l.Reader.Accept = func(ctx context.Context, p *Segment) error {
		apart, err := l.LeftOut(ctx, &p.Proposal(max(p.Name.Low, min(p.Last().Height, block.Height))).Header, block)
		if apart {
			return damaged(Evidence, p.Name, fmt.Errorf("it is certified, and of another branch than block %d: %w", block.Height, ErrOtherBranch))
		}
		return err
	}
}

// maxGhostBlocks bounds how far a branch can run that no honest node has committed: a voter holds no more blocks than this without a certificate.
const maxGhostBlocks = ledger.MaxSpanBlocks

// Last returns the header of the block at which the archive ends, or nil. If two branches end there, it is that of the
// later round, and only then the higher. The log goes on without a certified block by opening a later round below it.
func (r *Reader) Last(ctx context.Context) (*ledger.Header, error) {
	return r.lastThrough(ctx, maxHeight)
}

func (r *Reader) lastThrough(ctx context.Context, high ledger.Height) (last *ledger.Header, _ error) {
	top, err := r.topThrough(ctx, high)
	if err != nil || top == 0 {
		return nil, err
	}
	sound := map[Name]bool{} // by heights and era alone, so that the bodies of those are not downloaded
	listErr := r.eachSegment(ctx, top-min(top, maxGhostBlocks), func() bool { return err != nil }, func(n Name) bool {
		claim := Name{Range: n.Range, Era: n.Era}
		if n.High > top || r.givenUp(n) || n.ofBodies && sound[claim] {
			return n.High <= top
		}
		var p *Segment
		p, err = r.Get(ctx, n, EvidenceOnly)
		if Unusable(err) {
			r.passed.note(n, err)
			err = nil
		} else if err == nil {
			sound[claim] = true
			last = later(last, &p.Proposal(n.High).Header)
		}
		return err == nil
	})
	return last, cmp.Or(listErr, err)
}

func later(a, b *ledger.Header) *ledger.Header {
	if a == nil || cmp.Or(a.Round.Compare(b.Round), cmp.Compare(a.Height, b.Height)) < 0 {
		return b
	}
	return a
}
