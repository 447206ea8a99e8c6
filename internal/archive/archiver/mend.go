package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

var (
	errNotLinked = errors.New("the archive has no sound copy that this node can link to its chain")
	errNotTaken  = errors.New("write nothing off: nodes hold lost blocks, and the archive is failing to take them")
)

// After a pass that has closed no gap, mend rests this many times as long as that took, up to a bound.
const (
	vainRestFactor  = 2
	longestVainRest = 5 * time.Second
)

// mend closes each gap that the archive no longer has, and uploads again what the nodes still hold of the others.
// A node that is no acceptor mends too, since no acceptor may know of the gap that keeps it from dropping.
func (k *Keeper) mend(ctx context.Context) time.Duration {
	status, watching := k.tending()
	s := &k.damage
	if !watching && k.isAcceptor(status) {
		return max(k.rest(status), choreEvery)
	}
	gaps := k.gaps(status)
	if len(gaps) == 0 {
		s.since = time.Time{}
		k.report(unmended, nil)
		return max(k.rest(status), choreEvery/4)
	} else if s.since.IsZero() {
		s.since = time.Now()
	}
	var refusal error
	tried := time.Now()
	for _, gap := range slices.Backward(gaps) {
		refusal = cmp.Or(k.mendDown(ctx, gap), refusal)
	}
	rest := choreEvery
	if len(gaps.Minus(k.gaps(status))) == 0 { // it has fetched rotten objects in vain, and drops need the same link
		rest = min(max(rest, vainRestFactor*time.Since(tried)), longestVainRest)
	}
	if refusal != nil || len(k.gaps(status)) == 0 {
		k.report(unmended, refusal)
	} else if k.hasTurnToMend() && time.Now().After(s.sweepAt) {
		began := time.Now()
		k.report(unmended, k.sweep(ctx, status))
		s.sweepAt = time.Now().Add(min(max(leastSweepRest, restFactor*time.Since(began)), longestSweepRest))
	}
	s.lookedAt.Store(uint64(status.Committed.Height))
	return rest
}

// mendDown mends a gap from its top, whose blocks are the likeliest to be on nodes, until it meets one that is not.
// It fails only if the nodes have blocks that the store will not take.
func (k *Keeper) mendDown(ctx context.Context, gap disk.Range) error {
	for gap.Len() > 0 && ctx.Err() == nil {
		status, _ := k.tending() // it dates the reading, which ends only damage that was recorded before
		sound, err := k.mendAt(ctx, status, gap)
		if errors.Is(err, errNotTaken) {
			return err
		} else if err != nil {
			break
		}
		k.closeGap(status, sound)
		gap.High = sound.Low - 1
	}
	return nil
}

// closeGap notes that some blocks have been read back since the status was taken.
// That reading also ends their damage in the log, unless their sealed headers may be to blame for it.
func (k *Keeper) closeGap(status *paxos.Status, sound disk.Range) {
	k.noteMended(status, sound.Overlap(disk.Range{Low: status.Membership.Custody.EvidenceFrom, High: sound.High}))
	k.setGaps(status, func(gaps disk.Ranges) disk.Ranges { return gaps.Without(sound) })
}

func (k *Keeper) hasTurnToMend() bool {
	return time.Since(k.damage.since) >= time.Duration(k.placeToMend())*choreEvery
}

// placeToMend has the nodes come to a gap one after another, so that the later ones find it mended. The acceptors are first.
func (k *Keeper) placeToMend() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	if place := slices.Index(k.archivers.acceptors, k.self); place >= 0 {
		return place
	}
	return len(k.archivers.acceptors) + int(k.self[0])%maxReplicas
}

// mendAt returns blocks that have the top of a gap, once it has read them back from the archive.
func (k *Keeper) mendAt(ctx context.Context, status *paxos.Status, gap disk.Range) (disk.Range, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	p, err := k.findMended(ctx, status, gap.High)
	if err == nil {
		k.damage.since = time.Now() // another node is at work, so this one waits its turn again
	} else if archive.Unusable(err) && k.hasTurnToMend() {
		// It tries a whole segment, and then ever fewer blocks, down to the oldest that any node holds.
		for heights := k.topSegment(gap); heights.Len() > 0 && ctx.Err() == nil; heights = heights.Top(heights.Len() / 2) {
			if _, err = k.upload(ctx, status.Membership.Archive, heights); !errors.Is(err, errUnreadable) {
				break
			}
		}
		if errors.Is(err, errUnreadable) {
			err = k.salvage(ctx, status.Membership.Archive, gap.High)
		} else if err != nil && ctx.Err() == nil {
			return disk.Range{}, fmt.Errorf("%w: %w", errNotTaken, err)
		}
		if archive.Unusable(err) && gap.High < status.Membership.Custody.ExpiredBelow { // only the evidence is owed
			_, err = k.putEvidence(ctx, status, gap.Top(segmentBlocks))
		}
		if err == nil {
			p, err = k.find(ctx, k.reader, status, gap.High)
		}
	}
	if err == nil {
		err = k.archive.CheckMarker(ctx, status.Membership.Archive)
	}
	if err != nil {
		return disk.Range{}, err
	}
	return p.Name.Range, nil
}

// findMended returns a segment that ends the gap at a block.
func (k *Keeper) findMended(ctx context.Context, status *paxos.Status, h ledger.Height) (*archive.Segment, error) {
	p, err := k.find(ctx, k.reader, status, h)
	if isRefusal(err) {
		return k.findCutOff(ctx, status, h)
	}
	return p, err
}

// findCutOff is find for a segment that cannot be linked, as when a backup has put back one that a gap cuts off.
// It may be of another branch. So it does not stand in for blocks that this node holds, nor where no gap can be the cause.
func (k *Keeper) findCutOff(ctx context.Context, status *paxos.Status, h ledger.Height) (*archive.Segment, error) {
	if !k.mayBeCutOff(status, h) {
		return nil, errNotLinked
	}
	p, err := k.find(ctx, k.unlinked, status, h)
	if err != nil || len(within(k.config.Held(), p.Name.Range)) > 0 {
		return nil, errNotLinked
	}
	return p, nil
}

// mayBeCutOff reports whether a declared gap lies at or above a block.
func (k *Keeper) mayBeCutOff(status *paxos.Status, h ledger.Height) bool {
	lost := k.lost(status)
	return len(lost) > 0 && lost[len(lost)-1].High >= h
}

// salvage stores a segment again if its bodies are left.
func (k *Keeper) salvage(ctx context.Context, marker ledger.Hash, h ledger.Height) error {
	lineage := k.config.Lineage.Branch()
	reader := archive.NewReader(k.archive, lineage)
	reader.Accept = k.checkSalvaged
	reader.TakesBodiesAlone = true
	p, err := reader.Find(ctx, h, archive.WithBodies)
	if err == nil {
		_, err = k.put(ctx, marker, lineage, p.Spans)
	}
	return err
}

// topSegment returns about a segment from the top of a gap.
func (k *Keeper) topSegment(gap disk.Range) disk.Range {
	gap = gap.Top(segmentBlocks)
	bytes := 0
	for h := gap.High; h > gap.Low; h-- {
		b, err := k.config.Outline(h)
		if err == nil {
			bytes += blockstore.WholeBytes(b)
		} else {
			bytes += spanBytes // a guess: another node may hold the block
		}
		if bytes >= segmentBytes {
			return disk.Range{Low: h, High: gap.High}
		}
	}
	return gap
}
