package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// ReadEvidence hands visit the evidence of each segment, by era and height, of every branch. It does the same
// with sealed headers, and with what else the outlines prove, since a reader would take those too. It reads no entries, and hands on nothing
// of any patient. No signature is checked.
//
// If the store withholds an object, or one has rotted, the rest are visited. The error is then ErrWithheld or
// ErrEvidenceRotten, or ErrOutlinesUnread if nothing else is amiss.
func ReadEvidence(ctx context.Context, address string, log ledger.Hash, visit func(*blockstore.Evidence) error) error {
	a, err := Open(address, log)
	if err != nil {
		return err
	}
	if err := a.checkLayout(ctx); err != nil {
		return err
	}
	r := &evidenceRead{archive: a, visit: visit, heights: disk.Ranges{blockstore.EveryHeight}, charters: map[ledger.Hash]bool{log: true}}
	err = r.read(ctx)
	if !r.found && (err == nil || errors.Is(err, ErrOutlinesUnread)) {
		return fmt.Errorf("the archive %s holds nothing of log %v", address, log)
	}
	return err
}

// ReadSelection is [ReadEvidence] for the objects that hold a part of the evidence.
// Its requests do not grow with the log's blocks, but for the search for the head, which is logarithmic.
func ReadSelection(ctx context.Context, address string, genesis *ledger.Genesis, part *blockstore.Selection, visit func(*blockstore.Evidence) error) error {
	a, err := Open(address, genesis.ID())
	if err != nil {
		return err
	}
	return a.readSelection(ctx, genesis, part, visit)
}

func (a *Archive) readSelection(ctx context.Context, genesis *ledger.Genesis, part *blockstore.Selection, visit func(*blockstore.Evidence) error) error {
	r := &evidenceRead{archive: a, visit: visit, heights: part.Heights}
	if part.Head {
		head, line, err := a.head(ctx, ledger.NewLineage(genesis))
		if err != nil {
			return err
		} else if err := visit(&blockstore.Evidence{Charters: line}); err != nil {
			return err
		}
		r.heights = r.heights.With(disk.Range{Low: head, High: head})
	}
	return r.read(ctx)
}

// head returns the height of the archive's last block, and that block's charters. It verifies them, so that no false name can pass for the end.
func (a *Archive) head(ctx context.Context, lineage *ledger.Lineage) (ledger.Height, []*ledger.Charter, error) {
	reader := NewReader(a, lineage)
	reader.NeedsEvidence = true
	// An auditor may have no right to eras/. The charters hold the recoveries too.
	search := &eraSearch{Reader: reader, doubts: map[uint64]error{}}
	if err := search.inCharters(ctx); err != nil {
		return 0, nil, err
	}
	last, err := reader.Last(ctx)
	if err != nil {
		return 0, nil, err
	} else if last == nil {
		return 0, nil, fmt.Errorf("the archive holds no segment of log %v", a.log)
	}
	line, err := reader.lineToAudit(ctx, last)
	return last.Height, line, err
}

// An evidenceRead is one pass over the objects that have some heights.
type evidenceRead struct {
	archive  *Archive
	heights  disk.Ranges
	visit    func(*blockstore.Evidence) error
	charters map[ledger.Hash]bool // those visited; nil if only the segments' own are wanted

	// An outlines object mostly repeats the evidence that ends where it does.
	end     ledger.Height
	visited []ledger.Hash // of the proposals and certificates of each object that ends there

	rot rotInAudit

	stopped           error // by the visitor
	found             bool
	withheld, refused error // why the store has not given some evidence, and something of another kind
}

// read goes through the three kinds side by side, by era and height.
// Every outline is read, since false evidence can name a liar's outlines and say that they are of other blocks.
func (r *evidenceRead) read(ctx context.Context) error {
	var cursors []*cursor
	var failed error // a failure ends only its own kind, so that it hides nothing in the others
	for _, kind := range []Kind{Evidence, Outlines, Headers} {
		c := r.archive.everyEra(kind)
		if len(r.heights) > 0 {
			c.after = heightPath(kind, 0, r.heights[0].Low)
		}
		more, err := r.advance(ctx, c)
		failed = cmp.Or(failed, err)
		if more {
			cursors = append(cursors, c)
		}
	}
	for len(cursors) > 0 {
		c := slices.MinFunc(cursors, func(x, y *cursor) int {
			return cmp.Or(cmp.Compare(x.name.Era, y.name.Era), cmp.Compare(x.name.High, y.name.High))
		})
		more, err := false, r.take(ctx, c)
		if r.stopped != nil {
			return r.stopped
		} else if err == nil {
			more, err = r.advance(ctx, c)
		}
		failed = cmp.Or(failed, err)
		if !more {
			cursors = slices.DeleteFunc(cursors, func(other *cursor) bool { return other == c })
		}
	}
	failed = cmp.Or(failed, r.rot.unexplained(ctx, r.archive))
	if failed == nil && r.withheld == nil && r.refused != nil {
		return fmt.Errorf("%w: %w", ErrOutlinesUnread, r.refused)
	}
	return errors.Join(failed, r.withheld)
}

// advance moves a cursor to the next object that has any of the heights, and reports whether there is one.
func (r *evidenceRead) advance(ctx context.Context, c *cursor) (bool, error) {
	for {
		c.limit = max(c.limit, listedForAudit)
		more, err := c.next(ctx)
		if errors.Is(err, fs.ErrPermission) {
			err = fmt.Errorf("%s: there is no right to list them: %w", c.kind, err)
			if c.kind != Evidence {
				r.refused, err = err, nil
			}
		}
		if !more {
			return false, err
		}
		n := c.name
		// Names are in the order of their last heights, so an object that ends far above a run cannot have any of it.
		next := slices.IndexFunc(r.heights, func(run disk.Range) bool { return n.High < run.High+maxSegmentBlocks })
		switch {
		case next < 0:
			c.leave(n.Era)
		case n.High < r.heights[next].Low:
			c.skipTo(heightPath(c.kind, n.Era, r.heights[next].Low))
		case r.heights.Overlaps(n.Range):
			return true, nil
		}
	}
}

// listedForAudit names are usually all those that could have one height.
const listedForAudit = 256

// skipTo passes over the names up to the given one.
func (c *cursor) skipTo(name string) {
	c.after = max(c.after, name)
	c.page = slices.DeleteFunc(c.page, func(object listed) bool { return object.name <= c.after })
	c.limit = firstListed
}

// take visits a cursor's object, unless it is damaged or withheld.
func (r *evidenceRead) take(ctx context.Context, c *cursor) error {
	kind, n := c.kind, c.name
	var p *Segment
	err := explain(kind, n, errDiffers)
	if int64(n.Bytes) == c.bytes { //nolint:gosec // bounded
		p, err = r.get(ctx, kind, n)
	}
	switch {
	case errors.Is(err, errDiffers) && kind != Outlines: // those repeat the evidence, and an auditor need not have them
		r.rot.note(kind, n)
		return nil
	case errors.Is(err, ErrWithheld) && kind == Evidence:
		r.withheld = err
		return nil
	case errors.Is(err, ErrWithheld), errors.Is(err, ErrNoKey):
		r.refused = err
		return nil
	case Lacks(err):
		return nil
	case err != nil:
		return err
	}
	r.found = true
	r.rot.noteSound(p)
	r.stopped = r.hand(ctx, kind, p)
	return nil
}

// hand gives the visitor an object's evidence, unless that is a repeat, and the charters before it.
func (r *evidenceRead) hand(ctx context.Context, kind Kind, p *Segment) error {
	n := p.Name
	if r.charters != nil {
		if err := r.archive.visitChartersBefore(ctx, p, r.charters, r.visit); err != nil {
			return err
		}
	}
	if n.High != r.end {
		r.end, r.visited = n.High, nil
	}
	hash := sha256.Sum256(ledger.Marshal(&blockstore.Evidence{Proposals: p.Evidence.Proposals, Certificates: p.Evidence.Certificates}))
	if kind != Evidence && slices.Contains(r.visited, hash) {
		return nil
	}
	r.visited = append(r.visited, hash)
	return r.visit(&p.Evidence)
}

func (r *evidenceRead) get(ctx context.Context, kind Kind, n Name) (*Segment, error) {
	n.ofOutlines = kind != Evidence // like outlines, sealed headers come without their charters
	if kind != Headers {
		return r.archive.getEvidence(ctx, n)
	}
	e, err := r.archive.GetSealed(ctx, n)
	if err != nil {
		return nil, err
	}
	return &Segment{Name: n, Evidence: *e}, nil
}
