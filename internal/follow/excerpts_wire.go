package follow

import (
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// A frame of the topic of excerpts is one of these bytes, and then the message. The numbers are part of the format.
const (
	excerptAskFrame   = 1
	excerptReplyFrame = 2
)

// An excerptAsk wants excerpts. Each ref is answered once, with no wait for its body.
type excerptAsk struct{ Refs []excerptRef }

// An excerptRef names some entries of one pack. It has what the holder needs to open the pack, so the holder need not know the block.
type excerptRef struct {
	Number       uint64 // of the asker's choice
	Key          packstore.Key
	Root         ledger.Hash
	Count, Bytes uint64
	Indexes      []uint64 // ascending, and below Count
}

// An excerptReply answers some refs, of any asks.
type excerptReply struct{ Answers []excerptAnswer }

type excerptAnswer struct {
	Number  uint64
	Entries []excerptEntry // one for each index, or none
}

type excerptEntry struct {
	Entry []byte
	Path  []ledger.Hash
}

func (*excerptAsk) kind() byte   { return excerptAskFrame }
func (*excerptReply) kind() byte { return excerptReplyFrame }

func (a *excerptAsk) Code(c *ledger.Codec) {
	bounded(c, &a.Refs, func(r *excerptRef) {
		ledger.Uint64(c, &r.Number)
		r.Key.Code(c)
		r.Root.Code(c)
		ledger.Varint(c, &r.Count)
		ledger.Varint(c, &r.Bytes)
		var least uint64
		ledger.Each(c, &r.Indexes, func(index *uint64) {
			ledger.Varint(c, index)
			if *index < least || *index >= min(r.Count, ledger.MaxPackEntries) {
				c.Reject("an index is out of order, or beyond its pack")
			}
			least = *index + 1
		})
	})
}

func (r *excerptReply) Code(c *ledger.Codec) {
	bounded(c, &r.Answers, func(a *excerptAnswer) { a.Code(c) })
}

func (a *excerptAnswer) Code(c *ledger.Codec) {
	ledger.Uint64(c, &a.Number)
	ledger.Each(c, &a.Entries, func(e *excerptEntry) {
		c.Bytes(&e.Entry)
		ledger.List(c, &e.Path)
		if len(a.Entries) > ledger.MaxPackEntries {
			c.Reject("more entries than a pack has")
		}
	})
}
