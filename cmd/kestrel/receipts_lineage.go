package main

import (
	"bytes"
	"slices"

	"example.com/kestrel/ledger"
)

// A sharedLineage is the end of a receipt's file, from its lineage on. That is most of
// the file, and the same for all receipts of a round, so it is checked and encoded once for many.
type sharedLineage struct {
	charters [2]ledger.Hash
	text     []byte
}

func lineageOf(receipt *ledger.Receipt, complete standAlone) (*sharedLineage, error) {
	whole, err := complete(receipt)
	if err != nil {
		return nil, err
	}
	_, text, err := cutAtLineage(whole)
	if err != nil {
		return nil, err
	}
	return &sharedLineage{chartersOf(whole), text}, nil
}

// fits reports whether a receipt has this lineage. None has a nil one.
func (l *sharedLineage) fits(receipt *ledger.Receipt) bool {
	return l != nil && l.charters == chartersOf(receipt)
}

// document returns the whole file of a receipt that fits.
func (l *sharedLineage) document(receipt *ledger.Receipt) ([]byte, error) {
	own, _, err := cutAtLineage(receipt)
	return slices.Concat(own, l.text, []byte{'\n'}), err
}

// chartersOf returns those of the first and the last block of a receipt's commit, which decide its lineage.
func chartersOf(receipt *ledger.Receipt) [2]ledger.Hash {
	blocks := receipt.Commit.Proposals
	return [2]ledger.Hash{blocks[0].Charter, blocks[len(blocks)-1].Charter}
}

// cutAtLineage returns a receipt's JSON in two parts. The lineage is the last field, and base64 has no quotes.
func cutAtLineage(receipt *ledger.Receipt) (own, lineage []byte, err error) {
	data, err := receipt.MarshalJSON() // json.Marshal would go through all of it again
	if err != nil {
		return nil, nil, err
	}
	at := bytes.LastIndex(data, []byte(`"lineage":`))
	return data[:at], data[at:], nil
}
