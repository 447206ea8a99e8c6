package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A name belongs to the claimant whose claim is the first note under the name's key. Of a discarded note the index keeps only
// the key and the position. So the writer of each claim sends a second note right behind it, under a key that names the claimant too.
//
// Invariant: a claimant's note never precedes its claim. So one that lies before the name's second claim is the first claimant's.

const claimNote, claimantNote = "claim", "claimant"

// maxDiscardedNotes bounds the lookups of one key. A name has more than one claim only if bridges have raced for it.
const maxDiscardedNotes = 64

// Claim reports whether a name belongs to the claimant, whom a hash stands for. It claims a name that is free. The log has at least end entries.
// It fails with [ErrNoteDiscarded] if a claim is discarded, and nothing shows that the first was this claimant's.
func (n Notes) Claim(ctx context.Context, name string, claimant []byte, end ledger.Position) (owns bool, _ error) {
	ownName := fmt.Sprintf("claimant %x of %s", claimant, name)
	claims, err := n.Of(ctx, name, end, false)
	if err == nil && len(claims) == 0 {
		err = n.Log.Append(ctx, n.entry(name, Note{Kind: claimNote, Detail: claimant}), n.entry(ownName, Note{Kind: claimantNote}))
		if err != nil {
			return false, err
		}
		claims, err = n.Of(ctx, name, end, true) // another bridge's claim may have come first
	}
	switch {
	case errors.Is(err, ErrNoteDiscarded):
		err = n.checkClaimedFirst(ctx, name, ownName, n.windowStart(end))
		return err == nil, err
	case err != nil:
		return false, err
	case len(claims) == 0:
		return false, fmt.Errorf("%w: the index lacks a note that has just been appended", client.ErrUnavailable)
	}
	return bytes.Equal(claims[0].Detail, claimant), nil
}

// checkClaimedFirst fails unless a note of the claimant's lies after the name's first claim, and before any second.
func (n Notes) checkClaimedFirst(ctx context.Context, name, ownName string, from ledger.Position) error {
	own, err := n.positions(ctx, ownName, from) // first, so that the second lookup has every claim before these notes
	if err != nil {
		return err
	}
	claims, err := n.positions(ctx, name, from)
	if err != nil {
		return err
	}
	followsFirst := func(p ledger.Position) bool {
		claimsBefore, _ := slices.BinarySearch(claims, p)
		return claimsBefore == 1
	}
	if !slices.ContainsFunc(own, followsFirst) {
		return ErrNoteDiscarded
	}
	return nil
}

// positions returns where a request's notes are, discarded or not, in order. A lookup begins just after the last discarded entry
// of its key, so each further lookup ends before that entry.
func (n Notes) positions(ctx context.Context, request string, from ledger.Position) (positions []ledger.Position, _ error) {
	options := client.LookupOptions{From: from}
	for range maxDiscardedNotes {
		found, err := n.lookUp(ctx, request, options)
		if err != nil {
			return nil, err
		}
		for _, e := range found.Entries {
			positions = append(positions, e.Position)
		}
		if found.CompleteFrom > from {
			err = n.checkIndexBeginsAt(ctx, found.CompleteFrom, from)
		}
		if errors.Is(err, ErrNoteDiscarded) {
			options.Before = found.CompleteFrom - 1
			positions = append(positions, options.Before)
			if options.Before > from {
				continue
			}
			err = nil
		}
		slices.Sort(positions)
		return positions, err
	}
	return nil, ErrNoteDiscarded
}
