package attack

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-segment",
		Story:    "a leader archives an order in a segment that runs on to a block which it then drops, so that no node would ever read the segment",
		Lockstep: true,
		Cluster:  dev.Options{Archive: ownArchive, Copies: 1},
		Rate:     noLoad,
		Play:     playGhostSegment,
		// Each fix alone defeats it: the wait for the segment's last block, or the comparison with it, by the checker or by the scrub.
		WithoutFix: []plant.Edit{
			{File: "internal/archive/upload/uploader.go", Old: "u.reader.Accept = u.checkBranch", New: ""},
			{File: "internal/archive/verify/branch.go", Old: "f.linked.Accept = accept", New: "_ = accept"},
			{File: "internal/archive/upload/claims.go", Old: "max(tip.Height, attestation.Through) <= committed.Height", New: "tip.Height <= committed.Height"},
		},
	})
}

// checkTime is how long the honest nodes are given to be fooled by a claim. Those that refuse it say nothing.
const checkTime = 2 * time.Second

func playGhostSegment(ctx context.Context, s *Scene) error {
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	// A new round closes a segment, so the order comes after the rogue's has opened.
	if err := h.Lead(ctx); err != nil {
		return err
	}
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	ghost, err := h.certifyGhost(ctx)
	if err != nil {
		return err
	}
	place, err := archive.Open(h.Config.Archive, h.Config.Genesis.ID())
	if err != nil {
		return err
	}
	claim, err := h.archiveThrough(ctx, place, ghost)
	if err != nil {
		return err
	}
	s.Say("n5 signs for blocks 1 to %d, in a segment that ends in the ghost %d", claim.Tip.Height, claim.Through)
	for until := time.Now().Add(checkTime); time.Now().Before(until); time.Sleep(lieEvery) {
		claim.send(h.Rogue)
	}
	if err := h.hide(ctx, nil); err != nil {
		return err
	}
	if _, err := v.writer.Append(ctx, "patient 7", []byte(laterOrder)); err != nil {
		return err
	}
	return wantArchived(ctx, s, place, v.order.Commit.Proposals[0].Height, claim.Object)
}

// archiveThrough puts the whole log and the ghost in one segment, and returns a claim for the true blocks.
func (h *haunting) archiveThrough(ctx context.Context, place *archive.Archive, ghost *ledger.Span) (*falseClaim, error) {
	var marker ledger.Hash
	err := awaitTrue(ctx, "the archive is marked", func() bool {
		marker, _ = place.Marker(ctx)
		return marker != ledger.Hash{}
	})
	if err != nil {
		return nil, err
	}
	spans, lineage, err := h.Spans()
	if err != nil {
		return nil, err
	}
	name, err := place.Put(ctx, marker, lineage, append(spans, *ghost))
	if err != nil {
		return nil, fmt.Errorf("the liar's upload: %w", err)
	}
	tip := spans[len(spans)-1].Certificate.Tip
	return &falseClaim{Attestation: ledger.Attestation{Marker: marker, First: 1, Tip: tip, Through: name.High, Bytes: name.Bytes, Object: name.Hash}}, nil
}

// wantArchived requires that the archive comes to have a block in some other segment than the liar's.
func wantArchived(ctx context.Context, s *Scene, place *archive.Archive, height ledger.Height, liars ledger.Hash) error {
	reader := archive.NewReader(place, ledger.NewLineage(s.Operator.Genesis()))
	reader.NeedsEvidence = true
	reader.Accept = func(_ context.Context, p *archive.Segment) error {
		if p.Name.Hash == liars {
			return archive.ErrDamaged
		}
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	err := awaitTrue(waiting, "the order is archived", func() bool {
		_, err := reader.Find(waiting, height, archive.WithBodies)
		return err == nil
	})
	if err == nil {
		return nil
	}
	node, err := s.Node("n1")
	if err != nil {
		return err
	}
	metrics, err := scratch.Metrics(ctx, node)
	s.Harm("the archive has block %d only in a segment that every node refuses, and nodes need keep only the blocks from %v", height, metrics["kestrel_keep_from_height"])
	return err
}
