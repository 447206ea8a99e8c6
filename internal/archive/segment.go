package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	// maxSegmentBlocks bounds a segment, and so how far a search for a height must list.
	maxSegmentBlocks = 8192
	// bodySlackBytes is more than a body, as it is stored, may exceed its entries by.
	bodySlackBytes = 1 << 10
)

// A Segment is consecutive committed blocks that end on a certified one. Segments may overlap. See tail.go for the blocks before a loss.
// A segment is stored as three objects, so that each can be read without those after it:
//
//	evidence   the charters of the rounds that begin in it, the proposals, the last certificate of each round and of each 256 heights
//	outlines   the blocks without their bodies, as spans, and the size of each body
//	bodies     the packs' bodies as their packers sent them, in the order of the listings, and then the outlines once more
type Segment struct {
	Name     Name // of the evidence, which names the other two; or of the outlines, if that is lost
	Evidence blockstore.Evidence
	Spans    Spans // nil if only the evidence has been read

	began            ledger.Height // the first block of the first block's round, where that charter is
	outlines, bodies Name
	sizes            []uint64 // of the bodies, so that one can be fetched alone
}

// Code codes the evidence object.
func (p *Segment) Code(c *ledger.Codec) {
	p.Evidence.Code(c)
	ledger.Uint64(c, &p.began)
	for _, n := range []*Name{&p.outlines, &p.bodies} {
		ledger.Uint64(c, &n.Bytes)
		n.Hash.Code(c)
		n.Range = p.Name.Range
		n.Era = p.Name.Era
	}
}

// Bytes is the size of the three objects.
func (p *Segment) Bytes() uint64 { return p.Name.Bytes + p.outlines.Bytes + p.bodies.Bytes }

// Proposal returns that of a block in the segment.
func (p *Segment) Proposal(h ledger.Height) *ledger.Proposal {
	return &p.Evidence.Proposals[h-p.Name.Low]
}

// CheckBranch requires that the segment has a block of a node's own chain. The blocks below that one are then the node's too.
func (p *Segment) CheckBranch(own *ledger.Header) error {
	if p.Proposal(own.Height).Header != *own {
		return damaged(Evidence, p.Name, fmt.Errorf("its block %d is certified and is not this node's: the log has forked; run an audit", own.Height))
	}
	return nil
}

// CheckChild is CheckBranch, given the node's block just above the segment's last.
func (p *Segment) CheckChild(own *ledger.Header) error {
	if p.Last().Hash() != own.Parent {
		return damaged(Evidence, p.Name, fmt.Errorf("its block %d is certified and is not this node's: the log has forked; run an audit", p.Last().Height))
	}
	return nil
}

// Spans is a segment's blocks.
type Spans []ledger.Span

func (s *Spans) Code(c *ledger.Codec) { ledger.List(c, (*[]ledger.Span)(s)) }

// outlines returns a copy that carries no bodies.
func (s Spans) outlines() (outlines Spans) {
	for _, span := range s {
		outline := ledger.Span{Certificate: span.Certificate}
		for _, b := range span.Blocks {
			outline.Blocks = append(outline.Blocks, b.Outline())
		}
		outlines = append(outlines, outline)
	}
	return outlines
}

// outlinesOf codes a segment's outlines object.
type outlinesOf struct{ segment *Segment }

func (o outlinesOf) Code(c *ledger.Codec) {
	o.segment.Spans.Code(c)
	ledger.Each(c, &o.segment.sizes, func(size *uint64) { ledger.Uint64(c, size) })
}

// listings returns those of the blocks up to a height.
func (s Spans) listings(through ledger.Height) (listings []*ledger.Listing) {
	for _, span := range s {
		for _, b := range span.Blocks {
			for i := 0; i < len(b.Packs) && b.Height <= through; i++ {
				listings = append(listings, &b.Packs[i])
			}
		}
	}
	return listings
}

type bodyList [][]byte

func (b *bodyList) Code(c *ledger.Codec) { ledger.Each(c, (*[][]byte)(b), c.Bytes) }

// bodiesOf codes a segment's bodies object.
type bodiesOf struct {
	segment *Segment
	bodies  bodyList
}

func (b bodiesOf) Code(c *ledger.Codec) {
	b.bodies.Code(c)
	c.Bytes(new(b.segment.encodeOutlines()))
}

// encodeOutlines returns the content of a segment's outlines object.
func (p *Segment) encodeOutlines() []byte {
	return ledger.Marshal(outlinesOf{&Segment{Spans: p.Spans.outlines(), sizes: p.sizes}})
}

// Put stores whole blocks as a segment, in the archive that has the given marker and in no other place.
// The last span may go on past them: its blocks from the first that lacks a body are the tail, which the name leaves out.
// The charters go first and the evidence last, so that a segment which can be found is whole, and can be verified.
func (a *Archive) Put(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, whole Spans) (Name, error) {
	whole = whole.withBare()
	p := &Segment{Spans: whole.outlines()}
	through, ok := whole.wholeThrough()
	if !ok {
		return Name{}, fmt.Errorf("block %d lacks a body, and cannot be in a tail", through+1)
	}
	var bodies bodyList
	for _, l := range whole.listings(through) {
		bodies = append(bodies, l.Body)
		p.sizes = append(p.sizes, uint64(len(l.Body)))
	}
	err := p.describe(lineage)
	p.Name.High = through
	if err == nil && len(p.Evidence.Proposals) > maxSegmentBlocks && p.Name.Len() <= maxSegmentBlocks {
		err = fmt.Errorf("the tail of %v is more than a segment may hold", p.Name.Range)
	}
	if err == nil {
		err = a.CheckMarker(ctx, marker)
	}
	if err == nil {
		err = a.putLine(ctx, lineage, p.Last().Charter)
	}
	if err == nil {
		err = a.putSpine(ctx, p)
	}
	if err == nil {
		p.bodies, err = a.put(ctx, Bodies, p.Name, bodiesOf{p, bodies})
	}
	if err == nil {
		p.outlines, err = a.put(ctx, Outlines, p.Name, outlinesOf{p})
	}
	if err == nil {
		p.Name, err = a.put(ctx, Evidence, p.Name, p)
	}
	if err == nil {
		err = a.CheckMarker(ctx, marker) // the place may have been swapped meanwhile
	}
	return p.Name, err
}

// PutEvidence stores a segment of blocks whose outlines and bodies are lost. To a reader it is one that has lost those two objects.
// The certificates are in order, and the last is for the last proposal.
func (a *Archive) PutEvidence(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, proposals []ledger.Proposal, certificates []ledger.Certificate) (Name, error) {
	p := &Segment{Evidence: blockstore.Evidence{Proposals: proposals}}
	for i, c := range certificates {
		if i == len(certificates)-1 || blockstore.KeepsCertificate(c.Tip, certificates[i+1].Tip) {
			p.Evidence.Certificates = append(p.Evidence.Certificates, c)
		}
	}
	err := p.describeEvidence(lineage)
	if err == nil {
		err = p.checkEvidence(lineage.Branch(), (*ledger.Lineage).JudgeCommit) // no other node checks this upload
	}
	if err == nil {
		err = a.CheckMarker(ctx, marker)
	}
	if err == nil {
		err = a.putLine(ctx, lineage, p.Last().Charter)
	}
	if err == nil {
		err = a.putSpine(ctx, p)
	}
	if err != nil {
		return p.Name, err
	}
	return a.put(ctx, Evidence, p.Name, p)
}

// describe works out a segment's heights and evidence from its spans.
func (p *Segment) describe(lineage *ledger.Lineage) error {
	p.Evidence = p.Spans.evidence()
	return p.describeEvidence(lineage)
}

// describeEvidence works out a segment's heights and charters from its proposals.
func (p *Segment) describeEvidence(lineage *ledger.Lineage) error {
	first := &p.Evidence.Proposals[0]
	last := &p.Evidence.Proposals[len(p.Evidence.Proposals)-1]
	p.Name = Name{Range: disk.Range{Low: first.Height, High: last.Height}, Era: last.Round.Generation.Era()}
	var err error
	p.began, p.Evidence.Charters, err = chartersOf(lineage, p.Evidence.Proposals)
	return err
}

// evidence returns the proposals, and the certificates that are kept as evidence.
func (s Spans) evidence() (e blockstore.Evidence) {
	for i, span := range s {
		for _, b := range span.Blocks {
			e.Proposals = append(e.Proposals, b.Proposal)
		}
		if i == len(s)-1 || blockstore.KeepsCertificate(span.Certificate.Tip, s[i+1].Certificate.Tip) {
			e.Certificates = append(e.Certificates, span.Certificate)
		}
	}
	return e
}

// chartersOf returns where the first proposal's round began, and the charters of the rounds that begin among the proposals.
func chartersOf(lineage *ledger.Lineage, proposals []ledger.Proposal) (began ledger.Height, charters []*ledger.Charter, err error) {
	for i := range proposals {
		p := &proposals[i]
		if i > 0 && p.Charter == proposals[i-1].Charter {
			continue
		}
		charter := lineage.Charter(p.Charter)
		if charter == nil {
			return 0, nil, fmt.Errorf("block %d: %w", p.Height, ledger.ErrUnknownCharter)
		}
		if i == 0 {
			began = charter.Base.Height + 1
		}
		if charter.Base.Height+1 == p.Height {
			charters = append(charters, charter)
		}
	}
	return began, charters, nil
}

// getEvidence returns a segment with the proposals that its name says. It checks no signature.
func (a *Archive) getEvidence(ctx context.Context, n Name) (*Segment, error) {
	p := &Segment{Name: n}
	var err error
	if n.ofOutlines {
		err = a.salvageEvidence(ctx, p)
	} else {
		err = a.get(ctx, Evidence, n, p)
	}
	if err != nil {
		return nil, err
	}
	all := p.Evidence.Proposals
	rightLength := len(all) > 0 && len(all) <= maxSegmentBlocks && len(all) >= n.Len()
	if !rightLength || all[0].Height != n.Low || all[len(all)-1].Round.Generation.Era() != n.Era {
		return nil, damaged(Evidence, n, errors.New("it is not of the blocks that its name says"))
	}
	return p, nil
}

// checkEvidence requires a certified chain, and exactly the charters that begin in it. It adds those to the lineage.
func (p *Segment) checkEvidence(lineage *ledger.Lineage, judge func(*ledger.Lineage, *ledger.Commit) error) error {
	e := &p.Evidence
	if len(e.Charters) > len(e.Proposals) || len(e.Certificates) == 0 {
		return errors.New("it has too many charters, or no certificate")
	}
	for i, c := range e.Certificates[1:] {
		before := e.Certificates[i].Tip
		if before.Height >= c.Tip.Height || !blockstore.KeepsCertificate(before, c.Tip) {
			return errors.New("its certificates are out of order, or too many")
		}
	}
	if err := lineage.Add(e.Charters...); err != nil {
		return err
	}
	last := len(e.Certificates) - 1
	if err := judge(lineage, &ledger.Commit{Proposals: e.Proposals, Certificate: e.Certificates[last]}); err != nil {
		return err
	}
	for i := range e.Certificates[:last] {
		c := &e.Certificates[i]
		if !p.Name.Has(c.Tip.Height) || lineage.CheckCertificate(c, &p.Proposal(c.Tip.Height).Header) != nil {
			return errors.New("a certificate is not for one of its blocks")
		}
	}
	began, charters, err := chartersOf(lineage, e.Proposals)
	if err == nil && (began != p.began || !slices.EqualFunc(charters, e.Charters, func(a, b *ledger.Charter) bool { return a.Hash() == b.Hash() })) {
		err = errors.New("its charters are not those of its blocks")
	}
	return err
}

func (p *Segment) checkOutlines(lineage *ledger.Lineage) error {
	e := p.Spans.evidence()
	e.Charters = p.Evidence.Charters
	if !bytes.Equal(ledger.Marshal(&e), ledger.Marshal(&p.Evidence)) {
		return errors.New("they are not of the blocks in the evidence")
	}
	listings := p.Spans.listings(p.Name.High)
	if !slices.EqualFunc(listings, p.sizes, func(l *ledger.Listing, size uint64) bool {
		return size > 0 && size <= min(l.Bytes, ledger.MaxPackBytes)+bodySlackBytes
	}) {
		return errors.New("they do not give a likely size for each body")
	}
	for _, span := range p.Spans {
		if len(span.Blocks) == 0 || span.Blocks[0].Height > p.Name.High {
			return errors.New("a span has none of the segment's own blocks")
		}
		if err := lineage.CheckCertificate(&span.Certificate, &span.Blocks[len(span.Blocks)-1].Header); err != nil {
			return err
		}
		span.SplitBare()
		if len(span.Beyond) > 0 && span.Beyond[0].Height <= p.Name.High {
			return errors.New("one of its own blocks is bare")
		}
		for _, b := range span.Blocks {
			if err := b.CheckBody(); err != nil {
				return err
			}
		}
	}
	return nil
}

// getBodies makes whole the blocks of a segment whose outlines have been checked.
func (a *Archive) getBodies(ctx context.Context, p *Segment) error {
	if p.Name.ofOutlines {
		return a.salvageBodies(ctx, p)
	}
	return a.getNamedBodies(ctx, p)
}

func (a *Archive) getNamedBodies(ctx context.Context, p *Segment) error {
	listings := p.Spans.listings(p.Name.High)
	most := bodySlackBytes + 2*p.outlines.Bytes // another upload's outlines may have more certificates
	for _, l := range listings {
		most += l.Bytes + bodySlackBytes
	}
	if p.bodies.Bytes > onceSealed(most) {
		return damaged(Bodies, p.bodies, errors.New("they are larger than their packs"))
	}
	bodies := countedBodies{want: len(listings)}
	if err := a.get(ctx, Bodies, p.bodies, &bodies); err != nil {
		return err
	}
	if !p.Name.ofOutlines && !bytes.Equal(bodies.outlines, p.encodeOutlines()) {
		return damaged(Bodies, p.bodies, errors.New("they lack the second copy of their outlines"))
	}
	for i, l := range listings {
		l.Body = bodies.list[i]
		if uint64(len(l.Body)) != p.sizes[i] || l.CheckHashes() != nil {
			return damaged(Bodies, p.bodies, fmt.Errorf("pack %d of %s has not its own body", l.Number, l.Signer.Name))
		}
	}
	return nil
}

// countedBodies decodes a bodies object of a known length, so that millions of empty bodies cost nothing.
type countedBodies struct {
	want     int
	list     bodyList
	outlines []byte
}

func (b *countedBodies) Code(c *ledger.Codec) {
	ledger.Each(c, (*[][]byte)(&b.list), func(body *[]byte) {
		c.Bytes(body)
		if len(b.list) > b.want {
			c.Reject("more bodies than packs")
		}
	})
	if len(b.list) < b.want {
		c.Reject("fewer bodies than packs")
	}
	c.Bytes(&b.outlines)
}
