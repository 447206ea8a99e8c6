package archive

import (
	"context"
	"errors"
	"iter"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Old headers are sealed into large objects, so that members need not keep them. A sealed object holds the proposals of
// consecutive blocks of one tile, and the certificates that are kept as their evidence. Their charters are in charters/.
// It has the whole tile, unless some of its headers were lost in a declared gap.

// TileBlocks is how many heights a tile has.
const TileBlocks = maxSegmentBlocks

// TileOf returns the heights that are sealed together with one.
func TileOf(h ledger.Height) disk.Range {
	low := h - h%TileBlocks
	return disk.Range{Low: max(low, 1), High: low + TileBlocks - 1}
}

// PutSealed stores the evidence of consecutive blocks of one tile, in the archive that has the given marker and in no other place.
func (a *Archive) PutSealed(ctx context.Context, marker ledger.Hash, e *blockstore.Evidence) (Name, error) {
	last := &e.Proposals[len(e.Proposals)-1]
	n := Name{Range: disk.Range{Low: e.Proposals[0].Height, High: last.Height}, Era: last.Round.Generation.Era()}
	sealed := &blockstore.Evidence{Proposals: e.Proposals, Certificates: e.Certificates}
	err := checkSealed(n, sealed)
	if err == nil {
		err = a.CheckMarker(ctx, marker)
	}
	if err == nil {
		n, err = a.put(ctx, Headers, n, sealed)
	}
	if err == nil {
		err = a.CheckMarker(ctx, marker) // the place may have been swapped meanwhile
	}
	return n, err
}

// SealedAt yields the names of the sealed objects that claim a height, of every era and branch. Any may be false.
func (a *Archive) SealedAt(ctx context.Context, h ledger.Height) iter.Seq2[Name, error] {
	return a.SealedIn(ctx, disk.Range{Low: h, High: h})
}

// SealedIn is SealedAt for any of some heights.
func (a *Archive) SealedIn(ctx context.Context, heights disk.Range) iter.Seq2[Name, error] {
	return func(yield func(Name, error) bool) {
		err := a.each(ctx, Headers, heights.Low, func(n Name) bool {
			return n.High <= TileOf(heights.High).High && (n.Overlap(heights).Len() == 0 || yield(n, nil))
		})
		if err != nil {
			yield(Name{}, err)
		}
	}
}

// GetSealed reads a sealed object, and requires that each header names the one before it.
// It checks no signature, nor which branch the headers are of.
func (a *Archive) GetSealed(ctx context.Context, n Name) (*blockstore.Evidence, error) {
	e := new(blockstore.Evidence)
	if err := a.get(ctx, Headers, n, e); err != nil {
		return nil, err
	}
	if err := checkSealed(n, e); err != nil {
		return nil, damaged(Headers, n, err)
	}
	return e, nil
}

func checkSealed(n Name, e *blockstore.Evidence) error {
	if len(e.Proposals) != n.Len() || len(e.Charters) > 0 || TileOf(n.Low) != TileOf(n.High) {
		return errors.New("it is not the headers of one tile that its name says")
	}
	for i := range e.Proposals {
		p := &e.Proposals[i]
		if p.Height != n.Low+ledger.Height(i) || i > 0 && p.Parent != e.Proposals[i-1].Hash() {
			return errors.New("its headers are no chain")
		}
	}
	return nil
}
