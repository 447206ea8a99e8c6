package client

import (
	"context"
	"encoding/json"
	"fmt"

	"example.com/kestrel/ledger"
)

// A link, or its undo, is two entries at consecutive positions, one on each key. The log gives an entry with a link's flags
// a position only as one of such a pair. So which keys are joined rests on the entries' keys and marks, and never on a payload.

// A LinkHalf says that an entry is one of a link's two, or of an undo's.
type LinkHalf struct {
	First ledger.Position // the pair is at this position and the next
	Undo  bool
}

// LinkHalf reports whether the entry is half of a link or of an undo. Its payload is then no order.
func (e *Entry) LinkHalf() (_ LinkHalf, ok bool) {
	if e.Condition == nil || !e.Condition.Flags().OfLink() {
		return LinkHalf{}, false
	}
	return LinkHalf{First: e.Position - ledger.Position(1-e.Sequence%2), Undo: e.Condition.Flags()&ledger.Parts != 0}, true
}

// A Link is a link between two keys, or its undo, as the log has it.
type Link struct {
	Old      string          `json:"old"` // the key of the first entry
	Survivor string          `json:"survivor"`
	Undo     bool            `json:"undo"`
	Position ledger.Position `json:"position"` // of the first entry
	Origin   string          `json:"origin"`
	System   string          `json:"system"`
	// User and Reason are the linker's word, from the payload. They are empty if that has another form.
	User   string `json:"user"`
	Reason string `json:"reason"`
}

// A linkPayload is that of both entries. It has no demographics, since each key's hospitals are given it.
type linkPayload struct {
	Kestrel  string `json:"kestrel"` // "link" or "undo"
	Old      string `json:"old"`
	Survivor string `json:"survivor"`
	User     string `json:"user"`
	Reason   string `json:"reason"`
}

// LinkOf returns the link or undo whose two entries those are, in order.
func LinkOf(first, second Entry) (_ Link, ok bool) {
	half, ok := first.LinkHalf()
	if other, _ := second.LinkHalf(); !ok || other != half || first.Position != half.First || second.Position != half.First+1 || second.Condition == nil {
		return Link{}, false
	}
	var said linkPayload
	_ = json.Unmarshal(first.Payload, &said)
	return Link{first.Key, second.Key, half.Undo, half.First, first.Origin, first.System, said.User, said.Reason}, true
}

// ReadLink returns the link or undo that an entry is half of, by reading the pair. A scoped hospital that is owed one of a pair is owed both.
func (c *Client) ReadLink(ctx context.Context, e Entry) (Link, error) {
	half, ok := e.LinkHalf()
	if !ok {
		return Link{}, fmt.Errorf("%w: the entry at position %d is no link's", ErrInvalid, e.Position)
	}
	var pair []Entry
	for e, err := range c.Read(ctx, Query{From: half.First, Before: half.First + 2, Follow: true, Whole: true}) {
		if err != nil {
			return Link{}, err
		}
		pair = append(pair, e)
	}
	if len(pair) == 2 && pair[0].Block == e.Block {
		if link, ok := LinkOf(pair[0], pair[1]); ok {
			return link, nil
		}
	}
	return Link{}, fmt.Errorf("%w: the log has no such link at position %d, so a recovery may have given it up", ErrInvalid, half.First)
}
