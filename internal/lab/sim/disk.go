package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/ledger"
)

// A disk is the list of a node's writes. The rest is worked out from that list.
type disk struct {
	durable, unsynced []chain.Write
	idleAt            time.Duration

	blocks map[ledger.Hash]*ledger.Block // durable, committed or not
	held   map[ledger.Height]bool        // durable and committed
	top    ledger.Height                 // of held
	from   ledger.Height                 // held has no gap from here to top

	wholeFrom, wholeThrough ledger.Height // these are known to have their packs too

	// What can be read, which is more than what is durable. A backfilled block has no certificate.
	committed    map[ledger.Height]*ledger.Block
	certificates map[ledger.Height]ledger.Certificate
}

func newDisk(writes []chain.Write) *disk {
	d := &disk{
		blocks: map[ledger.Hash]*ledger.Block{}, held: map[ledger.Height]bool{}, from: 1,
		committed: map[ledger.Height]*ledger.Block{}, certificates: map[ledger.Height]ledger.Certificate{},
	}
	for _, write := range writes {
		d.show(write)
		d.keep(write)
	}
	return d
}

// show makes a write readable.
func (d *disk) show(write chain.Write) {
	if write.Commit == nil {
		return
	}
	for _, b := range write.Commit.Blocks {
		d.committed[b.Height] = b
	}
	if certificate := write.Commit.Certificate; certificate.Votes != nil {
		d.certificates[certificate.Tip.Height] = certificate
	}
}

// keep makes a write durable.
func (d *disk) keep(write chain.Write) {
	d.durable = append(d.durable, write)
	if write.Block != nil {
		d.blocks[write.Block.Hash()] = write.Block
	}
	if write.Commit == nil {
		return
	}
	for _, b := range write.Commit.Blocks {
		if d.blocks[b.Hash()] == nil {
			panic("sim: the core committed a block that it never wrote")
		}
		d.held[b.Height] = true
		if b.Height > d.top+1 {
			d.from = b.Height
		}
		d.top = max(d.top, b.Height)
	}
	for d.held[d.from-1] {
		d.from--
	}
}

// read returns a few committed blocks, ending on a certified one.
func (d *disk) read(from ledger.Height, _ int) (*ledger.Span, error) {
	var span *ledger.Span
	var blocks []*ledger.Block
	for height := from; d.committed[height] != nil && (span == nil || len(blocks) < 8); height++ {
		blocks = append(blocks, d.committed[height])
		if certificate, ok := d.certificates[height]; ok {
			span = &ledger.Span{Blocks: slices.Clip(blocks), Certificate: certificate}
		}
	}
	if span == nil {
		return nil, errors.New("missing")
	}
	return span, nil
}

// open returns what a starting node finds.
func (d *disk) open() *chain.Disk {
	found := &chain.Disk{}
	for _, write := range d.durable {
		switch {
		case write.HardState != nil:
			found.HardState = write.HardState
		case write.Charter != nil:
			found.Charters = append(found.Charters, write.Charter)
		case write.Snapshot != nil:
			found.Snapshot = write.Snapshot
		}
	}
	next := ledger.Height(1)
	if found.Snapshot != nil {
		next = found.Snapshot.Height
	}
	for span, err := d.read(next, 0); err == nil; span, err = d.read(next, 0) {
		found.Committed, next = append(found.Committed, *span), span.Certificate.Tip.Height+1
	}
	for _, write := range d.durable {
		if write.Block != nil && write.Block.Height >= next {
			found.Pending = append(found.Pending, write.Block)
		}
	}
	return found
}
