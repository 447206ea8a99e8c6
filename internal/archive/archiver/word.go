package archiver

import (
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// wordTag begins a word's frame. A notice begins with 0 or 1.
const wordTag = 2

// A word is the second message between keepers, from protocol version 7 on. It says what its sender has itself found, or asks
// the receiver to look. It is not signed, since no one passes it on: it counts only for the node that the connection names.
type word struct {
	Asks    bool
	Marker  ledger.Hash // names the archive
	Finding state.Finding

	// These are only for the fact Sealed.
	Object archive.Name // the sealed object that has been read back, or is to be
	Last   ledger.Hash  // of its last header
	Wrote  bool         // the sender stored it, so its word is no reading
}

func (w *word) Code(c *ledger.Codec) {
	tag := uint8(wordTag)
	ledger.Byte(c, &tag)
	if tag != wordTag {
		c.Reject("it is no word")
	}
	c.Bool(&w.Asks)
	w.Marker.Code(c)
	w.Finding.Code(c)
	if w.Finding.Fact == state.Sealed {
		w.Object.Code(c)
		ledger.Uint64(c, &w.Object.Era)
		ledger.Uint64(c, &w.Object.Bytes)
		w.Object.Hash.Code(c)
		w.Last.Code(c)
		c.Bool(&w.Wrote)
	}
}
