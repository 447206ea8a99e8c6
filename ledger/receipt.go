package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
)

// A Receipt proves that an entry holds one position in the log, and which hospital sent the entry.
type Receipt struct {
	Position Position
	Entry    Entry
	Index    uint64     // of the entry in its pack
	Path     []Hash     // from the entry to the pack's root
	Pack     *Placement // in the commit's first block
	Commit   Commit

	// Lineage is the charters from genesis to the certified block's, oldest
	// first. With them the receipt can be checked against genesis alone.
	Lineage []*Charter

	// Incomplete, if it is set, says why Lineage lacks charters that were asked for. Such a receipt cannot be encoded as JSON, since the file would not verify.
	Incomplete error
}

// CheckReceipt adds the receipt's charters to the lineage and checks the rest.
func (l *Lineage) CheckReceipt(r *Receipt) error {
	position, skip, err := l.outcome(r)
	switch {
	case err != nil:
		return err
	case skip != nil:
		return fmt.Errorf("the block skipped this entry (%v), so it holds no position", skip.Reason)
	case position != r.Position:
		return fmt.Errorf("the log does not hold this entry at position %d", r.Position)
	}
	return nil
}

// A Refusal proves that an entry's condition failed, so that the entry used up its sequence number and took no position.
type Refusal struct {
	Reason  Reason
	Detail  uint64  // as in a Skip: for a conflict, the position of the entry that won
	Listing Receipt // shows where the entry is listed; its Position is not used
}

// CheckRefusal is CheckReceipt for a refusal.
func (l *Lineage) CheckRefusal(r *Refusal) error {
	_, skip, err := l.outcome(&r.Listing)
	refused := skip != nil && skip.Reason.Final() && skip.Reason == r.Reason && skip.Detail == r.Detail
	if err == nil && !refused {
		return errors.New("the block did not refuse this entry, or not for this reason")
	}
	return err
}

// outcome checks that a committed block lists the entry, and returns its position or its skip.
func (l *Lineage) outcome(r *Receipt) (Position, *Skip, error) {
	if r.Pack == nil {
		return 0, nil, fmt.Errorf("%w: the entry has no pack", ErrMalformed)
	}
	if err := r.Entry.Check(); err != nil {
		return 0, nil, err
	}
	if err := l.Add(r.Lineage...); err != nil {
		return 0, nil, err
	}
	if err := errors.Join(l.CheckCommit(&r.Commit), l.CheckPack(&r.Pack.PackHeader)); err != nil {
		return 0, nil, err
	}
	first, err := r.Pack.Locate(&r.Commit.Proposals[0].Header)
	switch {
	case err != nil:
		return 0, nil, err
	case r.Pack.Era != r.Commit.Proposals[0].Round.Generation.Era():
		return 0, nil, errors.New("the pack is of another era than its block")
	case !r.Pack.Holds(r.Index, LeafHash(Marshal(&r.Entry)), r.Path):
		return 0, nil, errors.New("the pack does not hold this entry")
	case !r.Pack.SpeaksFor(&r.Entry):
		return 0, nil, fmt.Errorf("%s of %s may not sign for %s of %s", r.Pack.Signer.Name, r.Pack.Signer.Hospital, r.Entry.System, r.Entry.Origin)
	}
	offset, skip := r.Pack.Skips.Find(r.Index)
	return first + Position(offset), skip, nil
}

// These are the "format" fields of the JSON forms.
const (
	ReceiptFormat = "kestrel-receipt-2"
	RefusalFormat = "kestrel-refusal-2"
)

// listedJSON keeps readable what people look for, and the proof in the
// encoding that was signed. Nothing is in it twice, so nothing can disagree.
type listedJSON struct {
	Entry   Entry    `json:"entry"`
	Index   uint64   `json:"index"`
	Path    []Hash   `json:"path"`
	Pack    []byte   `json:"pack"`
	Commit  []byte   `json:"commit"`
	Lineage [][]byte `json:"lineage"`
}

type receiptJSON struct {
	Format   string   `json:"format"`
	Position Position `json:"position"`
	listedJSON
}

type refusalJSON struct {
	Format string `json:"format"`
	Reason string `json:"reason"`
	Detail uint64 `json:"detail"`
	listedJSON
}

func (r *Receipt) toJSON() listedJSON {
	j := listedJSON{r.Entry, r.Index, append([]Hash{}, r.Path...), nil, Marshal(&r.Commit), [][]byte{}}
	if r.Pack != nil {
		j.Pack = Marshal(r.Pack)
	}
	for _, c := range r.Lineage {
		j.Lineage = append(j.Lineage, Marshal(c))
	}
	return j
}

func (r *Receipt) fromJSON(j *listedJSON, format, want string) error {
	if format != want {
		return fmt.Errorf("%w: format is %q, want %q", ErrMalformed, format, want)
	}
	if j.Path == nil || j.Lineage == nil {
		return fmt.Errorf("%w: the path or the lineage is null", ErrMalformed)
	}
	r.Entry = j.Entry
	r.Index = j.Index
	r.Path = j.Path
	r.Pack = new(Placement)
	for _, encoded := range j.Lineage {
		c := new(Charter)
		if err := Unmarshal(encoded, c); err != nil {
			return fmt.Errorf("lineage: %w", err)
		}
		r.Lineage = append(r.Lineage, c)
	}
	return errors.Join(Unmarshal(j.Pack, r.Pack), Unmarshal(j.Commit, &r.Commit))
}

func (r Receipt) MarshalJSON() ([]byte, error) {
	if r.Incomplete != nil {
		return nil, r.Incomplete
	}
	return json.Marshal(receiptJSON{ReceiptFormat, r.Position, r.toJSON()})
}

func (r *Receipt) UnmarshalJSON(data []byte) error {
	var j receiptJSON
	if err := unmarshalExactly(data, &j); err != nil {
		return err
	}
	*r = Receipt{Position: j.Position}
	return r.fromJSON(&j.listedJSON, j.Format, ReceiptFormat)
}

func (r Refusal) MarshalJSON() ([]byte, error) {
	if r.Listing.Incomplete != nil {
		return nil, r.Listing.Incomplete
	}
	return json.Marshal(refusalJSON{RefusalFormat, r.Reason.String(), r.Detail, r.Listing.toJSON()})
}

func (r *Refusal) UnmarshalJSON(data []byte) error {
	var j refusalJSON
	if err := unmarshalExactly(data, &j); err != nil {
		return err
	}
	*r = Refusal{Detail: j.Detail} // a name that is not known leaves a reason that no check accepts
	for reason := Conflict; reason <= BadMark; reason++ {
		if reason.String() == j.Reason {
			r.Reason = reason
		}
	}
	return r.Listing.fromJSON(&j.listedJSON, j.Format, RefusalFormat)
}
