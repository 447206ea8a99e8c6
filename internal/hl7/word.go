package hl7

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"example.com/kestrel/ledger"
)

// A word is what a message says of its orders, and when. It is all that the bridge needs to tell which of two messages is the later.
type word struct {
	source       tag // of the sender and the message's type
	sent         stamp
	instructions []instruction
}

func (m message) word() *word {
	id := m.id()
	return &word{source: tagOf(id[0] + "|" + id[1] + "|" + m.code()), sent: parseStamp(m.header(mshTime)), instructions: m.instructions()}
}

// A storedWord is a word beside its digest's controls, which it does not repeat.
type storedWord struct {
	*word
	controls []control
}

func (w storedWord) Code(c *ledger.Codec) {
	listed := w.controls
	ledger.Each(c, &w.instructions, func(i *instruction) {
		c.Bool(&i.changes)
		switch {
		case i.changes:
			i.codeNumbers(c)
		case len(listed) == 0:
			c.Reject("the word has an order that its digest lacks")
		default:
			i.cancels, i.placer, i.filler = listed[0].cancels, listed[0].placer, listed[0].filler
			listed = listed[1:]
		}
		c.Bool(&i.child)
		ledger.Varint(c, &i.parent[0])
		ledger.Varint(c, &i.parent[1])
		i.entered.Code(c)
	})
	if len(w.instructions) > 0 {
		ledger.Varint(c, &w.source)
		w.sent.Code(c)
	}
}

// carried is what a digest's carriers hold: its word, unless it is of an administration, and then its gist.
type carried struct{ *digest }

func (d carried) Code(c *ledger.Codec) {
	if d.code != administration {
		if c.Decoding() {
			d.word = new(word)
		}
		storedWord{d.word, d.controls}.Code(c)
	}
	if c.Decoding() && c.Left() > 0 {
		d.gist = new(gist)
	}
	if d.gist != nil {
		d.gist.code(c, d.controls)
	}
}

// A stored digest has its word and its gist in further controls, called carriers, whose tags are even. An order's number has an odd tag,
// so a carrier names no order. Bridges of 55d34d04 refuse any other form of digest, and pass over carriers.

const (
	bytesPerTag  = 7
	carrierBytes = 4 * bytesPerTag
)

func (c control) isCarrier() bool { return c.placer.id != 0 && c.placer.id%2 == 0 }

// carriersOf packs bytes into tags, each behind a bit that shows where they begin.
func carriersOf(data []byte) (carriers []control) {
	for part := range slices.Chunk(data, carrierBytes) {
		var carrier control
		tags := carrier.tags()
		for piece := range slices.Chunk(part, bytesPerTag) {
			packed := tag(1)
			for _, b := range piece {
				packed = packed<<8 | tag(b)
			}
			*tags[0], tags = packed<<1, tags[1:]
		}
		carriers = append(carriers, carrier)
	}
	return carriers
}

// bytesIn undoes carriersOf.
func bytesIn(carriers []control) (data []byte) {
	for _, carrier := range carriers {
		for _, t := range carrier.tags() {
			if packed := uint64(*t >> 1); packed != 0 {
				whole := binary.BigEndian.AppendUint64(nil, packed)
				data = append(data, whole[len(whole)-(bits.Len64(packed)-1)/8:]...)
			}
		}
	}
	return data
}
