package server

import (
	"context"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Scopes knows each hospital's patients.
type Scopes interface {
	// Owed returns those of a committed block's positions, given in order, whose entries a hospital is owed.
	// It waits until it has followed the log that far, and fails if it cannot tell. It leaves among unchanged.
	Owed(ctx context.Context, hospital string, outline *ledger.Block, among []ledger.Position) ([]ledger.Position, error)
}

// Held is a scoped node's store of the entries that its hospital is owed.
type Held interface {
	// Entries returns one entry for each of a committed block's positions, which are in order and all owed.
	// It waits for those that are on their way, and for no others. It fails if it will not get one.
	Entries(ctx context.Context, outline *ledger.Block, positions []ledger.Position) ([]pack.Proved, error)
}
