package upload

import (
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// A segment must end on a certified block. An acceptor has a certificate for nearly every block, and a replica for
// about one in five. To run on to its next would make each segment a sixth larger at the peak. So one acceptor
// sends the uploader the certificate of the segment's last block. If that is lost or false, the segment runs on.

// sendEnd sends the certificate to the node whose turn it is, if that falls to this acceptor.
func (u *Uploader) sendEnd(p *segment) {
	acceptors := u.archivers.Acceptors()
	holder := p.upload.holder()
	if len(acceptors) == 0 || acceptors[p.number%uint64(len(acceptors))] != u.self || holder == p.endSentTo || slices.Contains(acceptors, holder) {
		return
	}
	p.endSentTo = holder
	if end := u.config.Chain.Certificate(p.High); end != nil {
		u.config.Send(holder, ledger.Marshal(&notice{Store: u.name, Ready: u.ready(), End: end}))
	}
}

// keepEnd keeps a certificate, unverified, among the last that an acceptor has sent.
func (u *Uploader) keepEnd(from ledger.Key, end *ledger.Certificate) {
	if end != nil && len(end.Votes) <= ledger.MaxGroupSeats && slices.Contains(u.archivers.Acceptors(), from) {
		sender := u.colleague(from)
		sender.ends = append(sender.ends[max(0, len(sender.ends)+1-windowSegments):], end)
	}
}

// endAt cuts the last span short at a height, if an acceptor has sent a true certificate of that block.
func (u *Uploader) endAt(spans archive.Spans, height ledger.Height) {
	span := &spans[len(spans)-1]
	if span.Certificate.Tip.Height == height {
		return
	}
	blocks := span.Blocks[:height-span.Blocks[0].Height+1]
	for _, end := range u.endsOf(height) {
		if u.config.Lineage.CheckCertificate(end, &blocks[len(blocks)-1].Header) == nil {
			*span = ledger.Span{Blocks: blocks, Certificate: *end}
			return
		}
	}
}

// endsOf returns at most one certificate of a block from each acceptor.
func (u *Uploader) endsOf(height ledger.Height) (ends []*ledger.Certificate) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, c := range u.colleagues {
		if i := slices.IndexFunc(c.ends, func(end *ledger.Certificate) bool { return end.Tip.Height == height }); i >= 0 {
			ends = append(ends, c.ends[i])
		}
	}
	return ends
}
