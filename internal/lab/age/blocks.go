package age

import (
	"context"
	"crypto/rand"
	"fmt"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	spanBlocks    = 16
	betweenBlocks = 4 * time.Millisecond
	payloadBytes  = 256
	patients      = 10_000
	uploadsAtOnce = 16
)

// grow adds blocks of one signed entry each to the last round. It puts them in the archive, if there is one, after the given spans.
func (p *past) grow(s *state.State, head *ledger.Proposal, first archive.Spans) error {
	ctx, last := context.Background(), p.charters[p.Charters-1]
	if err := p.lineage.Add(p.charters...); err != nil {
		return err
	}
	if err := p.openStores(ctx); err != nil {
		return err
	}
	var uploads errgroup.Group
	uploads.SetLimit(uploadsAtOnce)
	put := func(spans archive.Spans) {
		for _, s := range p.stores {
			uploads.Go(func() error { _, err := s.Put(ctx, s.marker, p.lineage, spans); return err })
		}
	}
	for i := range first {
		put(first[i : i+1])
	}
	began := time.Now().Add(-time.Duration(p.Blocks) * betweenBlocks)
	var segment archive.Spans
	for done := 0; done < p.Blocks; {
		packs := make([]*ledger.Pack, min(p.SegmentBlocks, p.Blocks-done))
		inParallel(len(packs), func(i int) { packs[i] = p.pack(done+i, head.Height+1+ledger.Height(i)) })
		segment = nil
		var blocks []*ledger.Block
		for i, listed := range packs {
			b := &state.Block{Block: &ledger.Block{}}
			b.Header = ledger.Header{Round: last.Round, Charter: head.Charter, Height: head.Height + 1, Parent: head.Hash(), First: head.End(),
				Time: uint64(began.Add(time.Duration(done+i) * betweenBlocks).UnixMilli())}
			summary, err := pack.ParseSummary(listed)
			if err == nil {
				err = s.List(b, listed, summary)
			}
			if err == nil {
				err = s.Seal(b)
			}
			if err != nil {
				return err
			}
			*head, blocks = b.Proposal, append(blocks, b.Block)
		}
		inParallel(len(blocks), func(i int) { blocks[i].Signature = p.sign(last.Round.Leader, blocks[i].Statement()).Signature })
		for ; len(blocks) > 0; blocks = blocks[min(spanBlocks, len(blocks)):] {
			span := ledger.Span{Blocks: blocks[:min(spanBlocks, len(blocks))]}
			for _, b := range span.Blocks {
				*head, p.evidence.Proposals = b.Proposal, append(p.evidence.Proposals, b.Proposal)
			}
			span.Certificate = p.certify(head, last)
			kept := &p.evidence.Certificates
			if n := len(*kept); !blockstore.KeepsCertificate((*kept)[n-1].Tip, span.Certificate.Tip) {
				*kept = (*kept)[:n-1]
			}
			*kept, segment = append(*kept, span.Certificate), append(segment, span)
		}
		put(segment)
		done += len(packs)
	}
	return uploads.Wait()
}

// seal moves the evidence of each whole tile to the archive. It returns the lowest height that is left for the nodes' disks.
func (p *past) seal() (ledger.Height, error) {
	e := &p.evidence
	tile := archive.TileOf(1)
	for ; len(e.Proposals) >= tile.Len(); tile = archive.TileOf(tile.High + 1) {
		certified := sort.Search(len(e.Certificates), func(i int) bool { return e.Certificates[i].Tip.Height > tile.High })
		sealed := &blockstore.Evidence{Proposals: e.Proposals[:tile.Len()], Certificates: e.Certificates[:certified]}
		for _, s := range p.stores {
			if _, err := s.PutSealed(context.Background(), s.marker, sealed); err != nil {
				return 0, err
			}
		}
		e.Proposals, e.Certificates = e.Proposals[tile.Len():], e.Certificates[certified:]
	}
	return tile.Low, nil
}

// pack returns the n-th pack of one steady writer. Its first entry has a key of its own.
func (p *past) pack(n int, height ledger.Height) *ledger.Pack {
	signer := p.nodes[p.founders[0].Node]
	for _, seat := range p.founders {
		if e := p.nodes[seat.Node]; e.Hospital == hospital(0) {
			signer = e
		}
	}
	e := ledger.Entry{Origin: signer.Hospital, System: "dev", Writer: "steady", Sequence: uint64(n + 1), Key: fmt.Sprint("patient-", n%patients), Payload: make([]byte, payloadBytes)}
	if rand.Read(e.Payload); n == 0 {
		e.Key, e.Payload = "first-patient", []byte("the first order")
	}
	h := ledger.PackHeader{Signer: signer, Run: 1, Number: uint64(n + 1), Last: height + 1}
	made, _, err := pack.Make(p.lineage.ID(), p.keys[signer.Key], h, [][]byte{ledger.Marshal(&e)}, nil)
	if err != nil {
		panic(err)
	}
	return made
}
