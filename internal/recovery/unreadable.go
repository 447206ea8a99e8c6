package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/kestrel/client"
)

// readAcross is the most entries between two receipts that are read, rather than skipped by a new read.
const readAcross = 256

// addUnreadable takes the entries of receipts whose blocks were kept, and that the log cannot give: they were declared lost,
// or have been discarded. Each still has its position, so it must not be called orphaned.
func (o *Orphans) addUnreadable(ctx context.Context) error {
	rest := slices.SortedFunc(slices.Values(o.keptReceipts), func(a, b *Orphan) int { return cmp.Compare(a.Position, b.Position) })
	for len(rest) > 0 && o.read != nil {
		readable, err := o.countReadable(ctx, rest)
		switch {
		case readable > 0:
			rest = rest[readable:]
		case errors.As(err, new(*client.GoneError)):
			o.add(rest[0].Position, rest[0].Entry, Unknown, rest[0].round)
			rest = rest[1:]
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			o.noteGap("the log could not be read at position %d, so %d receipts from there on were not looked up: %v", rest[0].Position, len(rest), err)
			return nil
		}
	}
	return nil
}

// countReadable makes one read, from the first of some entries. It returns how many of them that got past, and why it stopped short.
func (o *Orphans) countReadable(ctx context.Context, entries []*Orphan) (readable int, _ error) {
	near := 1
	for near < len(entries) && entries[near].Position-entries[near-1].Position <= readAcross {
		near++
	}
	for e, err := range o.read(ctx, client.Query{From: entries[0].Position, Before: entries[near-1].Position + 1}) {
		if err != nil {
			return readable, err
		}
		for ; readable < near && entries[readable].Position <= e.Position; readable++ {
			if entries[readable].Position < e.Position {
				o.notePassedOver()
			}
		}
	}
	if readable < near {
		o.notePassedOver()
	}
	return near, nil
}

func (o *Orphans) notePassedOver() {
	o.noteGap("the key is scoped, so it cannot tell whether the log still has the entries of some receipts: use a key that may read the whole log")
}
