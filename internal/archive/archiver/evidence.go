package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// Nodes keep the evidence of blocks whose entries are lost. A restore needs those headers to link the blocks before the gap.

// lostEvidence is where keepEvidence is among the blocks that are written off. It belongs to one goroutine.
type lostEvidence struct {
	next ledger.Height // zero between passes
	// unfound is what this node has stored, and then could not find. Another copy would not help.
	unfound disk.Ranges
}

// keepEvidence reads the evidence of the blocks that are written off, over and over, and stores what this node has and the archive lacks.
func (k *Keeper) keepEvidence(ctx context.Context) time.Duration {
	const pause = 5 * disk.LeastScrubPause
	status, watching := k.tending()
	if len(k.lost(status)) == 0 {
		return choreEvery
	} else if !watching {
		return k.rest(status)
	}
	s := &k.lostEvidence
	owed := k.owed(status, archive.Evidence)
	owed.Low = max(owed.Low, s.next)
	left := within(k.lost(status), owed)
	if len(left) == 0 {
		s.next = 0
		return pause
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	heights := left[0]
	p, err := k.reader.Find(ctx, heights.Low, archive.EvidenceOnly)
	if err == nil {
		s.next = p.Name.High + 1
		return max(choreEvery/4, pace.TimeFor(float64(p.Name.Bytes)*float64(len(status.Charter.Acceptors)), scrubBytesPerSecond))
	} else if refused, ok := errors.AsType[*archive.RefusedError](err); ok {
		s.next = refused.Name.High + 1
		return choreEvery
	} else if !archive.Unusable(err) {
		return disk.LeastScrubPause
	}
	gap, err := k.gapFrom(ctx, status, heights.Low)
	if err != nil {
		return disk.LeastScrubPause
	}
	gap = gap.Overlap(heights)
	s.next = gap.High + 1
	for gap.Len() > 0 && !s.unfound.Has(gap.High) {
		stored, err := k.putEvidence(ctx, status, gap.Top(segmentBlocks))
		if err != nil {
			if !errors.Is(err, errUnreadable) {
				k.config.Logger.Warn("the evidence of blocks that are written off could not be put back in the archive", "blocks", gap, "err", err)
			}
			break
		}
		if _, err := k.reader.Find(ctx, gap.High, archive.EvidenceOnly); archive.Unusable(err) {
			s.unfound = s.unfound.With(gap)
		}
		gap.High = stored.Low - 1
	}
	return choreEvery
}

// putEvidence stores this node's evidence of the top of some blocks. The segment goes on to the next block that has a certificate.
func (k *Keeper) putEvidence(ctx context.Context, status *paxos.Status, heights disk.Range) (archive.Name, error) {
	own, err := k.config.Evidence(disk.Range{Low: heights.Low, High: min(heights.High+segmentBlocks, status.Membership.KeepFrom-1)})
	if err != nil || own.Proposals[0].Height > heights.High {
		return archive.Name{}, errUnreadable
	}
	// Nodes keep few certificates, and the segment above has one at its end.
	if above, err := k.reader.Find(ctx, heights.High+1, archive.EvidenceOnly); err == nil {
		own.Certificates = append(own.Certificates, above.Evidence.Certificates...)
	}
	held := disk.Range{Low: own.Proposals[0].Height, High: own.Proposals[len(own.Proposals)-1].Height}
	certificates := slices.DeleteFunc(own.Certificates, func(c ledger.Certificate) bool { return !held.Has(c.Tip.Height) })
	slices.SortStableFunc(certificates, func(a, b ledger.Certificate) int { return cmp.Compare(a.Tip.Height, b.Tip.Height) })
	end := slices.IndexFunc(certificates, func(c ledger.Certificate) bool { return c.Tip.Height >= heights.High })
	if end < 0 {
		return archive.Name{}, errUnreadable
	}
	tip := certificates[end].Tip
	// What is on this disk below a hole may be of another branch.
	if linked, err := k.config.Proposal(tip.Height); err != nil || linked.Tip() != tip {
		return archive.Name{}, errUnreadable
	}
	return k.archive.PutEvidence(ctx, status.Membership.Archive, k.config.Lineage, own.Proposals[:tip.Height-held.Low+1], certificates[:end+1])
}
