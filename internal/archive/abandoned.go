package archive

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Abandoned finds the certified blocks that every other reader passes over, since a recovery has given them up.
// They stay in the archive: no node deletes an object, and a later era's have other names.
type Abandoned struct {
	Linker Linker                             // follows hashes on any branch
	Kept   func(*ledger.Header) (bool, error) // reports whether a block is known to be in the log
	Take   func(*ledger.Block) error          // is given the others, whole and verified, and some more than once

	NoneKept bool // the log cannot go on, so even the blocks below a recovery's base are wanted

	reader *Reader
	named  map[Name]bool // the objects that have been read, or need not be, as parts of a segment
	eras   map[uint64]*eraRead
}

// An eraRead is what has become of the heights that an era's objects claim.
type eraRead struct {
	kept, taken disk.Ranges
	bodiless    disk.Ranges // shown to be abandoned
	doubted     disk.Ranges // claimed by an object that cannot be verified, or below an abandoned block and not known to be kept
}

// NewAbandoned returns one whose Kept and Take are still to be set.
func NewAbandoned(a *Archive, lineage *ledger.Lineage) *Abandoned {
	r := NewReader(a, lineage)
	r.anyBranch = true
	r.TakesBodiesAlone = true
	return &Abandoned{Linker: Linker{Reader: r}, reader: r, named: map[Name]bool{}, eras: map[uint64]*eraRead{}}
}

// Read goes through every segment of the eras before the given one. It returns the heights at which there may be abandoned entries that it could not read.
func (a *Abandoned) Read(ctx context.Context, before uint64) (lacking disk.Ranges, err error) {
	for _, kind := range []Kind{Evidence, Outlines, Bodies} { // an upload that was cut off has left only the last
		listErr := merge(ctx, func(n Name, _ int64) bool {
			if kind != Evidence {
				n = n.standingIn(kind)
			}
			if n.Era < before && !a.named[n] {
				err = a.readSegment(ctx, n)
			}
			return n.Era < before && err == nil
		}, a.reader.archive.everyEra(kind))
		if err = cmp.Or(err, listErr); err != nil {
			return nil, err
		}
	}
	for _, era := range a.eras {
		for _, run := range era.kept {
			era.doubted = era.doubted.Without(run)
		}
		for _, run := range slices.Concat(era.doubted, era.bodiless) {
			for _, hole := range era.taken.Holes(run) {
				lacking = lacking.With(hole)
			}
		}
	}
	return lacking, nil
}

func (a *Abandoned) readSegment(ctx context.Context, n Name) error {
	era := cmp.Or(a.eras[n.Era], new(eraRead))
	a.eras[n.Era] = era
	p, err := a.reader.Get(ctx, n, EvidenceOnly)
	if Unusable(err) {
		era.doubted = era.doubted.With(n.Range)
		return nil
	} else if err != nil {
		return err
	}
	left, err := a.leftOut(p)
	if err != nil {
		return err
	}
	era.kept = era.kept.With(disk.Range{Low: n.Low, High: left.Low - 1})
	if left.Len() > 0 {
		era.doubted = era.doubted.With(disk.Range{Low: a.lastKnownKept(n.Era) + 1, High: left.High})
		if p, err = a.reader.Get(ctx, n, WithBodies); Unusable(err) {
			era.bodiless = era.bodiless.With(left)
			return nil
		} else if err != nil {
			return err
		}
	}
	a.named[p.outlines.standingIn(Outlines)] = true
	a.named[p.bodies.standingIn(Bodies)] = true
	era.taken = era.taken.With(left)
	for _, span := range p.Spans {
		for _, b := range span.Blocks {
			if err == nil && left.Has(b.Height) {
				err = a.Take(b)
			}
		}
	}
	return err
}

// lastKnownKept returns the height above which an era's blocks may be abandoned: where the log left the era, or else where the era began.
func (a *Abandoned) lastKnownKept(era uint64) ledger.Height {
	if heir := a.reader.lineage.Heir(era); heir != nil && heir.Base.Round.Generation.Era() == era && !a.NoneKept {
		return heir.Base.Height
	}
	if own := a.reader.lineage.Recovery(era); own != nil {
		return own.Base.Height
	}
	return 0
}

// leftOut returns the heights of a segment above its last block that is kept.
func (a *Abandoned) leftOut(p *Segment) (disk.Range, error) {
	for h := p.Name.High; h >= p.Name.Low; h-- {
		if kept, err := a.Kept(&p.Proposal(h).Header); kept || err != nil {
			return disk.Range{Low: h + 1, High: p.Name.High}, err
		}
	}
	return p.Name.Range, nil
}
