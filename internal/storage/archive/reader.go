package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// cachedPieces is also how many of a Reader's searches may download at once.
const cachedPieces = 4

// A Depth says how much of a piece to read.
type Depth int

// Each depth includes those before it.
const (
	EvidenceOnly Depth = iota
	WithOutlines
	WithBodies
)

// A Reader returns only blocks that it has verified. It is safe for concurrent use.
type Reader struct {
	// Accept, if it is set, may refuse a certified piece, as one of another branch. It sees the evidence.
	Accept func(*Piece) error

	archive   *Archive
	lineage   *ledger.Lineage
	downloads *semaphore.Weighted

	mu     sync.Mutex
	cached []cachedPiece // oldest first; readers take a piece in small steps
}

type cachedPiece struct {
	*Piece
	depth Depth
}

// NewReader returns a reader that adds to the lineage the charters that it needs from the archive.
func NewReader(a *Archive, lineage *ledger.Lineage) *Reader {
	return &Reader{archive: a, lineage: lineage, downloads: semaphore.NewWeighted(cachedPieces)}
}

// Read returns whole blocks from the given height. They end on a certified block, and pass maxBytes only to reach one.
func (r *Reader) Read(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return r.read(ctx, from, maxBytes, WithBodies)
}

// Outlines is Read, but any of the bodies may be left out.
func (r *Reader) Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return r.read(ctx, from, maxBytes, WithOutlines)
}

func (r *Reader) read(ctx context.Context, from ledger.Height, maxBytes int, depth Depth) (*ledger.Span, error) {
	p, err := r.At(ctx, from, depth)
	if err != nil {
		return nil, err
	}
	read := new(ledger.Span)
	for _, span := range p.Spans {
		if span.Certificate.Tip.Height < from {
			continue
		}
		if maxBytes -= ledger.Size(&span); maxBytes < 0 && len(read.Blocks) > 0 {
			break
		}
		read.Blocks = append(read.Blocks, span.Blocks[from-span.Blocks[0].Height:]...)
		read.Certificate, from = span.Certificate, span.Certificate.Tip.Height+1
	}
	return read, nil
}

// At is Find, but may answer from memory. The piece must not be changed.
func (r *Reader) At(ctx context.Context, h ledger.Height, depth Depth) (*Piece, error) {
	r.mu.Lock()
	cached := r.cached
	r.mu.Unlock()
	for _, p := range cached {
		if p.Name.Has(h) && p.depth >= depth && r.accept(p.Piece) == nil {
			return p.Piece, nil
		}
	}
	p, err := r.Find(ctx, h, depth)
	if err == nil {
		r.mu.Lock()
		r.cached = append(slices.Clone(r.cached[max(0, len(r.cached)+1-cachedPieces):]), cachedPiece{p, depth})
		r.mu.Unlock()
	}
	return p, err
}

// Forget empties the reader's memory.
func (r *Reader) Forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cached = nil
}

// Find reads the first sound piece that has the block at h. If there is none, the error is ErrNotArchived or ErrDamaged.
func (r *Reader) Find(ctx context.Context, h ledger.Height, depth Depth) (*Piece, error) {
	if err := r.downloads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.downloads.Release(1)
	return r.first(ctx, h, func(n Name) (*Piece, error) { return r.Get(ctx, n, depth) })
}

// first tries get on the pieces that claim a height, until one is sound or the store fails.
func (r *Reader) first(ctx context.Context, h ledger.Height, get func(Name) (*Piece, error)) (p *Piece, err error) {
	err = ErrNotArchived
	listErr := r.archive.each(ctx, Evidence, h, func(n Name) bool {
		if n.Has(h) && !r.void(n) {
			p, err = get(n)
		}
		return n.High < h+maxPieceBlocks && Lacks(err)
	})
	if listErr != nil {
		return nil, listErr
	}
	return p, err
}

// Lacks reports whether an error shows that the archive has no sound copy, rather than that it could not be asked.
func Lacks(err error) bool { return errors.Is(err, ErrNotArchived) || errors.Is(err, ErrDamaged) }

// void reports whether a later era has given up the object's last block. A new era archives again whatever of it is left.
func (r *Reader) void(n Name) bool {
	return slices.ContainsFunc(r.lineage.Recoveries(), func(recovery *ledger.Recovery) bool {
		return n.Era < recovery.Era() && n.High > recovery.Base.Height
	})
}

// Get reads and verifies the piece with the given evidence object.
func (r *Reader) Get(ctx context.Context, n Name, depth Depth) (*Piece, error) {
	p, err := r.archive.getEvidence(ctx, n)
	if err == nil {
		err = r.learnAncestors(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	// Anyone can make endless valid variants of a charter, so the lineage gets none until the piece is known to be certified.
	if err = p.checkEvidence(r.lineage.Branch()); err == nil {
		err = errors.Join(r.lineage.Add(p.Evidence.Charters...), r.accept(p))
	}
	if err = damaged(Evidence, n, err); err == nil && depth >= WithOutlines {
		err = r.archive.getOutlines(ctx, r.lineage, p)
	}
	if err == nil && depth >= WithBodies {
		err = r.archive.getBodies(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (r *Reader) accept(p *Piece) error {
	if recovery := r.lineage.Overrider(&p.Proposal(p.Name.High).Header); recovery != nil {
		return fmt.Errorf("era %d has given it up", recovery.Era())
	} else if r.Accept != nil {
		return r.Accept(p)
	}
	return nil
}

// learnAncestors adds to the lineage the charters that come before those in the piece, back to one that is known or anchored.
func (r *Reader) learnAncestors(ctx context.Context, p *Piece) error {
	var missing []*ledger.Charter
	hash, height := p.Evidence.Proposals[0].Charter, p.Name.Low
	for !r.lineage.Has(ledger.Link{Hash: hash}) {
		charter := p.charter(hash)
		if charter == nil {
			var err error
			if charter, err = r.findCharter(ctx, hash, height); err != nil {
				return err
			}
			missing = append(missing, charter)
		}
		if charter.Anchor != nil || charter.Base.Height >= height {
			break
		}
		hash, height = charter.Base.Charter, charter.Base.Height
	}
	slices.Reverse(missing)
	return damaged(Evidence, p.Name, r.lineage.Add(missing...))
}

func (p *Piece) charter(hash ledger.Hash) *ledger.Charter {
	if i := slices.IndexFunc(p.Evidence.Charters, func(c *ledger.Charter) bool { return c.Hash() == hash }); i >= 0 {
		return p.Evidence.Charters[i]
	}
	return nil
}

// findCharter returns the charter with the given hash, which is that of the block at height. The hash is all that is trusted.
func (r *Reader) findCharter(ctx context.Context, hash ledger.Hash, height ledger.Height) (*ledger.Charter, error) {
	var search func(h ledger.Height, hop bool) (*Piece, error)
	search = func(h ledger.Height, hop bool) (*Piece, error) {
		return r.first(ctx, h, func(n Name) (*Piece, error) {
			p, err := r.archive.getEvidence(ctx, n)
			if err != nil {
				return nil, err
			}
			// A charter's hash does not cover its anchor, so a false one must not hide the true copy.
			if c := p.charter(hash); c != nil && (c.Anchor == nil || r.lineage.Branch().Add(c) == nil) {
				return p, nil
			} else if hop && p.began < n.Low {
				return search(p.began, false)
			}
			return nil, damaged(Evidence, n, ledger.ErrUnknownCharter)
		})
	}
	p, err := search(height, true)
	if err != nil {
		return nil, fmt.Errorf("the charter of block %d: %w", height, err)
	}
	return p.charter(hash), nil
}

// Gaps returns the heights that no object of the kind claims. It reads only names and sizes.
func (r *Reader) Gaps(ctx context.Context, kind Kind, heights disk.Range) (disk.Ranges, error) {
	gaps := disk.Ranges{}.With(heights)
	if len(gaps) == 0 {
		return nil, nil
	}
	err := r.archive.each(ctx, kind, heights.Low, func(n Name) bool {
		if !r.void(n) {
			gaps = gaps.Without(n.Range)
		}
		return len(gaps) > 0 && n.High < heights.High+maxPieceBlocks
	})
	return gaps, err
}

// Next returns the first block at or after from that the archive has sound evidence of. The error is ErrNotArchived at the end.
func (r *Reader) Next(ctx context.Context, from ledger.Height) (ledger.Height, error) {
	var p *Piece
	err := ErrNotArchived
	listErr := r.archive.each(ctx, Evidence, from, func(n Name) bool {
		if !r.void(n) {
			if p, err = r.Get(ctx, n, EvidenceOnly); Lacks(err) {
				err = ErrNotArchived
			}
		}
		return Lacks(err)
	})
	if listErr != nil {
		return 0, listErr
	} else if err != nil {
		return 0, err
	}
	return max(from, p.Name.Low), nil
}

// After returns where, by its name, the first piece begins that lies wholly above h. The error is ErrNotArchived if there is none.
func (r *Reader) After(ctx context.Context, h ledger.Height) (next ledger.Height, err error) {
	err = r.archive.each(ctx, Evidence, h, func(n Name) bool {
		if n.Low > h && !r.void(n) {
			next = n.Low
		}
		return next == 0
	})
	if err == nil && next == 0 {
		err = ErrNotArchived
	}
	return next, err
}

// maxHeight is the highest that a name can hold.
const maxHeight = 1e15 - 1

// Top returns the highest block that the archive has sound evidence of, or 0.
func (r *Reader) Top(ctx context.Context) (top ledger.Height, err error) {
	for high := ledger.Height(maxHeight); top < high; {
		middle := top + (high-top+1)/2
		switch next, err := r.Next(ctx, middle); {
		case err == nil:
			top = next
		case Lacks(err):
			high = middle - 1
		default:
			return 0, err
		}
	}
	return top, nil
}

// Locate returns the height of the block that has an entry at the position, by bisecting the pieces up to top.
func (r *Reader) Locate(ctx context.Context, position ledger.Position, top ledger.Height) (ledger.Height, error) {
	for left := (disk.Range{Low: 1, High: top}); left.Len() > 0; {
		middle := left.Low + (left.High-left.Low)/2
		next, err := r.Next(ctx, middle)
		if Lacks(err) {
			left.High = middle - 1
			continue
		} else if err != nil {
			return 0, err
		}
		p, err := r.Find(ctx, next, EvidenceOnly)
		if err != nil {
			return 0, err
		}
		all := p.Evidence.Proposals
		switch i := slices.IndexFunc(all, func(b ledger.Proposal) bool { return position < b.End() }); {
		case i < 0:
			left.Low = p.Name.High + 1
		case position < all[i].First:
			left.High = min(middle, p.Name.Low) - 1
		default:
			return all[i].Height, nil
		}
	}
	return 0, ErrNotArchived
}

// ReadEvidence hands visit the evidence of each piece, by height, of every era and branch. It reads no
// entries. No signature is checked, and an object that is damaged is left out.
func ReadEvidence(ctx context.Context, address string, log ledger.Hash, visit func(*store.Evidence) error) error {
	a, err := Open(address, log)
	if err != nil {
		return err
	}
	found := false
	listErr := a.each(ctx, Evidence, 0, func(n Name) bool {
		var p *Piece
		if p, err = a.getEvidence(ctx, n); err == nil {
			found, err = true, visit(&p.Evidence)
		} else if Lacks(err) {
			err = nil
		}
		return err == nil
	})
	if err = errors.Join(err, listErr); err == nil && !found {
		return fmt.Errorf("the archive %s holds nothing of log %v", address, log)
	}
	return err
}
