package state

import (
	"errors"

	"example.com/kestrel/internal/consensus/pack"
	"example.com/kestrel/ledger"
)

// MaxBatchBytes bounds what a batch may unpack to. Gateways stay well within it.
const MaxBatchBytes = 8 << 20

// A Batch is what a gateway sends to every acceptor, for the leader to order. The
// leader drops, without a word, whatever is not next for its writer: a gateway
// learns outcomes only from the committed log, and resends until it has.
type Batch struct {
	Appends []Appends

	packs []pack.Pack // of all its entries; kept once it has been coded, so it must not change after that
}

// Appends is consecutive entries of one writer that have no position yet.
type Appends struct {
	Writer  Writer
	First   uint64        // sequence number
	Entries [][]byte      // each an encoded ledger.Entry
	Leaves  []ledger.Hash // of Entries; not encoded
}

// Bytes returns about how much memory the batch takes, however well it packs.
func (b *Batch) Bytes() int {
	plain := 0
	for i := range b.Appends {
		plain += pack.PlainBytes(b.Appends[i].Entries)
	}
	return max(plain, ledger.Size(b))
}

// packed never puts two origins in one pack, or one that watched a link could
// test guesses at the other's entries by how well its own compress beside them.
func (b *Batch) packed() []pack.Pack {
	if b.packs != nil {
		return b.packs
	}
	var entries [][]byte
	for i, a := range b.Appends {
		entries = append(entries, a.Entries...)
		if last := i == len(b.Appends)-1; len(entries) > 0 && (last || b.Appends[i+1].Writer.Origin != a.Writer.Origin) {
			b.packs, entries = append(b.packs, pack.Of(entries)), entries[len(entries):]
		}
	}
	return b.packs
}

// PacksOf returns the packs of a block that took count entries from the batches,
// or nil if it skipped any.
func PacksOf(batches []*Batch, count int) []pack.Pack {
	var packs []pack.Pack
	for _, b := range batches {
		for i := range b.Appends {
			count -= len(b.Appends[i].Entries)
		}
		packs = append(packs, b.packed()...)
	}
	if count != 0 {
		return nil
	}
	return packs
}

// Code codes the batch, and unpacks, checks and hashes its entries when decoding.
func (b *Batch) Code(c *ledger.Codec) {
	var entries [][]byte
	var err error
	if !c.Decoding() {
		b.packed()
	}
	ledger.List(c, &b.packs)
	if c.Decoding() {
		if entries, err = pack.Open(b.packs, MaxBatchBytes); err != nil {
			c.Reject(err.Error())
		}
	}
	ledger.Each(c, &b.Appends, func(a *Appends) {
		count := uint64(len(a.Entries))
		a.Writer.Code(c)
		ledger.Uint64(c, &a.First)
		ledger.Uint64(c, &count)
		if !c.Decoding() {
			return
		}
		if count == 0 && len(b.Appends) > 1 { // so MaxBatchBytes bounds the writers too
			c.Reject("a batch is padded with writers that have no entries")
		} else if entries, err = a.take(entries, count); err != nil {
			c.Reject(err.Error())
		}
	})
	if len(entries) > 0 {
		c.Reject("a batch has entries of no writer")
	}
}

// take makes the first count entries a's, and returns the rest.
func (a *Appends) take(entries [][]byte, count uint64) ([][]byte, error) {
	if count > uint64(len(entries)) {
		return nil, errors.New("a batch has too few entries")
	}
	a.Entries = entries[:count:count]
	a.Leaves = ledger.LeafHashes(a.Entries)
	return entries[count:], checkRun(a.Writer, a.First, a.Entries)
}
