package archiver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// tileBytes is about the size of a sealed object.
const tileBytes = 2 << 20

var errUnguarded = errors.New("headers may not be left to this archive")

// guarded reports whether headers may be left to the store. In one that allows deletes or overwrites, a liar could erase the evidence against itself.
func (k *Keeper) guarded() bool {
	found := k.protection.found.Load()
	return !k.config.Discard && (k.config.Trusted || found != nil && found.flaw == nil && !found.unknown)
}

// checkGuarded requires that the place is the log's archive, and that headers may be left to it.
func (k *Keeper) checkGuarded(ctx context.Context, status *paxos.Status) error {
	err := k.checkReliable(ctx, status)
	if err == nil && !k.guarded() {
		return errUnguarded
	}
	return err
}

// ReleaseEvidence returns the height below which this node may drop headers, given those that it has and would drop.
// EvidenceFrom passed them when they were sealed, perhaps long ago, so it reads them back. One goroutine may call it.
func (k *Keeper) ReleaseEvidence(ctx context.Context, heights disk.Range) ledger.Height {
	status := k.config.Status()
	custody := &status.Membership.Custody
	heights = heights.Overlap(disk.Range{Low: 1, High: max(custody.EvidenceFrom, 1) - 1})
	if heights.Len() == 0 || time.Since(k.evidenceRefusedAt) < choreEvery {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	g := grounds{due: heights, held: disk.Ranges{heights}, damaged: custody.Damaged}
	if k.checkGuarded(ctx, status) == nil {
		holes, err := k.listSealed(ctx, status, heights)
		g.present = err == nil
		g.listed = without(g.held, holes)
		g.held = without(g.held, without(k.lost(status), k.config.Proven()))
		g.gaps = k.brokenSeals(status)
		// A listing cannot tell rot, so it reads the headers back, a tile at a time.
		// This node may have been away when the others did without a gap's headers. And evidence/ has no second copy of
		// those from before the log had an archive. So it seals what is missing of both kinds without waiting for its turn.
		single := k.lost(status).With(disk.Range{Low: 1, High: k.owedFrom(status) - 1})
		if len(g.held) > 0 && g.present && len(g.damaged) == 0 {
			tile := archive.TileOf(g.held[0].Low)
			holes, err := k.mendTile(ctx, status, tile, without(g.held, without(g.held, single)))
			if err == nil {
				g.checked = holes.Holes(tile)
			}
		}
	}
	below := droppable(g)
	if below <= heights.High {
		k.evidenceRefusedAt = time.Now()
	}
	return below
}

// seal stores what this node or the archive has of some headers of one tile, as an object for each run.
func (k *Keeper) seal(ctx context.Context, status *paxos.Status, heights disk.Range) (words []word, _ error) {
	runs, err := k.gather(ctx, heights)
	for _, e := range runs {
		last := &e.Proposals[len(e.Proposals)-1].Header
		if unlinked := k.checkLast(ctx, status, last); unlinked != nil {
			err = unlinked // what is on this disk below a hole may be of another branch
			continue
		}
		name, err := k.archive.PutSealed(ctx, status.Membership.Archive, e)
		if err != nil {
			return words, err
		}
		w := word{Finding: state.Finding{Fact: state.Sealed, Blocks: name.Range}, Object: name, Last: last.Hash(), Wrote: true}
		words = append(words, w)
		k.mu.Lock()
		k.seals[job{state.Sealed, name.Range, name}] = answer{[]word{w}, time.Now().Add(taskTimeout)}
		k.mu.Unlock()
	}
	return words, err
}

// gather returns the runs of some headers that this node has, or else evidence/.
func (k *Keeper) gather(ctx context.Context, heights disk.Range) (runs []*blockstore.Evidence, _ error) {
	proven := k.config.Proven()
	var run *blockstore.Evidence
	for heights.Len() > 0 {
		part, next, err := k.evidenceAt(ctx, heights, proven)
		if err != nil {
			return nil, err
		}
		taken := disk.Range{Low: heights.Low, High: min(next-1, heights.High)}
		heights.Low = next
		if part == nil {
			continue
		}
		proposals := part.Proposals[taken.Low-part.Proposals[0].Height:][:taken.Len()]
		if run == nil || run.Proposals[len(run.Proposals)-1].Hash() != proposals[0].Parent {
			run = new(blockstore.Evidence)
			runs = append(runs, run)
		}
		run.Proposals = append(run.Proposals, proposals...)
		for _, c := range part.Certificates {
			if !taken.Has(c.Tip.Height) {
				continue
			} else if n := len(run.Certificates); n > 0 && !blockstore.KeepsCertificate(run.Certificates[n-1].Tip, c.Tip) {
				run.Certificates = run.Certificates[:n-1]
			}
			run.Certificates = append(run.Certificates, c)
		}
	}
	return runs, nil
}

// evidenceAt returns evidence that has the first of some heights, or nil if there is none, and the next height to try.
func (k *Keeper) evidenceAt(ctx context.Context, heights disk.Range, proven disk.Ranges) (_ *blockstore.Evidence, next ledger.Height, _ error) {
	h := heights.Low
	if own, ok := proven.Around(h); ok {
		own = own.Overlap(heights).Bottom(blockstore.MaxEvidenceBlocks)
		if e, err := k.config.Evidence(own); err == nil && len(e.Proposals) == own.Len() {
			return e, own.High + 1, nil
		}
	}
	p, err := k.unlinked.Find(ctx, h, archive.EvidenceOnly)
	if err == nil && k.checkBranch(ctx, p) != nil { // another segment may be of the log
		if linked, linkedErr := k.reader.Find(ctx, h, archive.EvidenceOnly); !isRefusal(linkedErr) {
			p, err = linked, linkedErr
		}
	}
	if err == nil {
		return &p.Evidence, p.Name.High + 1, nil
	} else if !archive.Unusable(err) {
		return nil, 0, err
	}
	if next, err = k.reader.After(ctx, h); archive.Lacks(err) {
		next, err = heights.High+1, nil
	}
	if own := within(proven, disk.Range{Low: h + 1, High: next}); len(own) > 0 {
		next = own[0].Low
	}
	return nil, next, err
}

// checkSealed reads a sealed object back, verifies all of it, and returns the hash of its last header.
func (k *Keeper) checkSealed(ctx context.Context, status *paxos.Status, name archive.Name) (ledger.Hash, error) {
	e, err := k.sealedReader.Sealed(ctx, name)
	if err != nil {
		return ledger.Hash{}, err
	}
	if e.Bare() {
		if own, err := k.gather(ctx, name.Range); err != nil {
			return ledger.Hash{}, err
		} else if len(own) == 1 && len(own[0].Proposals) == name.Len() && !own[0].Bare() {
			return ledger.Hash{}, fmt.Errorf("%w: the sealed headers of %v leave out certificates", archive.ErrDamaged, name.Range)
		}
	}
	last := &e.Proposals[len(e.Proposals)-1].Header
	return last.Hash(), k.checkLast(ctx, status, last)
}

// checkLast requires that a header is on this node's chain. Below a declared gap nothing may link it, and it must then be the one that is certified in evidence/.
func (k *Keeper) checkLast(ctx context.Context, status *paxos.Status, last *ledger.Header) error {
	var own *ledger.Header
	p, err := k.config.Proposal(last.Height)
	if err == nil {
		own = &p.Header
	} else if own, err = k.config.Ancestor(ctx, last.Height); err != nil && k.mayBeCutOff(status, last.Height) {
		var certified *archive.Segment
		if certified, err = k.unlinked.Find(ctx, last.Height, archive.EvidenceOnly); err == nil {
			own = &certified.Proposal(last.Height).Header
		} else if archive.Lacks(err) && k.lost(status).Has(last.Height) {
			return nil // a signed header is evidence, whichever branch it is of
		}
	}
	if err != nil {
		return fmt.Errorf("%w: block %d: %s", errNotLinked, last.Height, err.Error()) // which says nothing against the object
	} else if *own != *last {
		return fmt.Errorf("%w: the header of block %d is not this node's", archive.ErrDamaged, last.Height)
	}
	return nil
}

// listSealed returns the headers below EvidenceFrom that no sealed object claims, and notes them.
func (k *Keeper) listSealed(ctx context.Context, status *paxos.Status, heights disk.Range) (disk.Ranges, error) {
	heights.High = min(heights.High, status.Membership.Custody.EvidenceFrom-1)
	holes, err := k.archive.SealedGaps(ctx, heights)
	if err != nil {
		k.report(unlistedSeals, err)
		return nil, err
	}
	k.report(unlistedSeals, nil)
	return holes, k.noteSeals(ctx, status, nil, holes)
}

// readTile reads back the sealed objects of a tile. It returns the headers that no sound one has, and notes them.
func (k *Keeper) readTile(ctx context.Context, status *paxos.Status, heights disk.Range) (disk.Ranges, error) {
	holes := disk.Ranges{heights}
	var doubt error
	for name, err := range k.archive.SealedIn(ctx, heights) {
		if err != nil {
			return nil, err
		} else if !holes.Overlaps(name.Range) {
			continue
		}
		// A liar's headers may name any charter. A node that has its lineage knows all the true ones.
		if _, err = k.checkSealed(ctx, status, name); err == nil {
			holes = holes.Without(name.Range)
		} else if invented := errors.Is(err, ledger.ErrUnknownCharter) && k.hasLineage(status); !invented && !archive.Unusable(err) {
			doubt = err
		}
	}
	if len(holes) > 0 && doubt != nil {
		return nil, doubt
	}
	return holes, k.noteSeals(ctx, status, holes.Holes(heights), holes)
}

// hasLineage reports whether this node has every charter of its chain.
func (k *Keeper) hasLineage(status *paxos.Status) bool {
	for hash := status.Committed.Charter; hash != k.config.Lineage.ID(); {
		c := k.config.Lineage.Charter(hash)
		if c == nil {
			return false
		}
		hash = c.Base.Charter
	}
	return true
}

// mendTile is readTile, but where the tile lacks headers among the given ones, it seals what can be had of them, and reads that back too.
func (k *Keeper) mendTile(ctx context.Context, status *paxos.Status, heights disk.Range, among disk.Ranges) (disk.Ranges, error) {
	holes, err := k.readTile(ctx, status, heights)
	stored := false
	for _, hole := range holes {
		for _, run := range within(among, hole) {
			words, _ := k.seal(ctx, status, run) // what is still missing stays noted
			stored = stored || len(words) > 0
		}
	}
	if stored {
		return k.readTile(ctx, status, heights)
	}
	return holes, err
}

// mendSeals seals again the headers whose objects are damaged. The nodes come to that one after another.
func (k *Keeper) mendSeals(ctx context.Context) time.Duration {
	status := k.config.Status()
	if len(k.brokenSeals(status)) == 0 {
		return choreEvery
	}
	await.Sleep(ctx, time.Duration(k.placeToMend())*choreEvery)
	for broken := k.brokenSeals(status); len(broken) > 0 && ctx.Err() == nil; {
		heights := archive.TileOf(broken[0].Low)
		bounded, cancel := context.WithTimeout(ctx, taskTimeout)
		_, _ = k.mendTile(bounded, k.config.Status(), heights, disk.Ranges{heights}) // the damage stays reported
		cancel()
		broken = broken.Without(heights)
	}
	return choreEvery
}
