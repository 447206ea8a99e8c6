package ledger

import (
	"encoding/json"
	"fmt"
)

// A Receipt proves that an entry holds one position in the log.
type Receipt struct {
	Position Position
	Entry    Entry
	Path     []Hash // from the entry to the root of the commit's first block
	Commit   Commit

	// Lineage is the charters from genesis to the certified block's, oldest
	// first. With them the receipt can be checked against genesis alone.
	Lineage []*Charter
}

// CheckReceipt adds the receipt's charters to the lineage and checks the rest.
func (l *Lineage) CheckReceipt(r *Receipt) error {
	if err := r.Entry.Check(); err != nil {
		return err
	}
	if err := l.Add(r.Lineage...); err != nil {
		return err
	}
	if err := l.CheckCommit(&r.Commit); err != nil {
		return err
	}
	if !r.Commit.Proposals[0].Holds(r.Position, LeafHash(Marshal(&r.Entry)), r.Path) {
		return fmt.Errorf("the log does not hold this entry at position %d", r.Position)
	}
	return nil
}

// ReceiptFormat is the "format" field of a receipt's JSON form.
const ReceiptFormat = "kestrel-receipt-1"

// receiptJSON keeps readable what people look for, and the proof in the
// encoding that was signed. Nothing is in it twice, so nothing can disagree.
type receiptJSON struct {
	Format   string   `json:"format"`
	Position Position `json:"position"`
	Entry    Entry    `json:"entry"`
	Path     []Hash   `json:"path"`
	Commit   []byte   `json:"commit"`
	Lineage  [][]byte `json:"lineage"`
}

func (r Receipt) MarshalJSON() ([]byte, error) {
	j := receiptJSON{ReceiptFormat, r.Position, r.Entry, append([]Hash{}, r.Path...), Marshal(&r.Commit), [][]byte{}}
	for _, c := range r.Lineage {
		j.Lineage = append(j.Lineage, Marshal(c))
	}
	return json.Marshal(j)
}

func (r *Receipt) UnmarshalJSON(data []byte) error {
	var j receiptJSON
	if err := unmarshalExactly(data, &j); err != nil {
		return err
	}
	if j.Format != ReceiptFormat {
		return fmt.Errorf("%w: format is %q, want %q", ErrMalformed, j.Format, ReceiptFormat)
	}
	if j.Path == nil {
		return fmt.Errorf("%w: the path is null", ErrMalformed)
	}
	*r = Receipt{Position: j.Position, Entry: j.Entry, Path: j.Path}
	for _, encoded := range j.Lineage {
		c := new(Charter)
		if err := Unmarshal(encoded, c); err != nil {
			return fmt.Errorf("lineage: %w", err)
		}
		r.Lineage = append(r.Lineage, c)
	}
	return Unmarshal(j.Commit, &r.Commit)
}
