package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A scoped key is given only the entries that its hospital is owed, but for a lookup that names a user and a purpose (lookup_scoped.go).
// Every handler that gives entries asks grant first. That rests on the caller's certificate, and never on a request.

var (
	errScopedNode = errors.New("a scoped node serves only its own hospital, and gives entries only to scoped readers: use another node")
	errNoScopes   = errors.New("this node does not know any hospital's patients: ask another")
)

// An outOfScopeError refuses the entry at a position.
type outOfScopeError struct{ position ledger.Position }

func (e outOfScopeError) Error() string {
	return fmt.Sprintf("the entry at position %d is outside this hospital's scope: it takes a lookup that names a user and a purpose, which is recorded", e.position)
}

// Scopes knows each hospital's patients, as scope.Patients does. The blocks are committed, and need no bodies.
type Scopes interface {
	// Owed returns the positions of the block's entries that the hospital is owed, in order.
	Owed(ctx context.Context, hospital string, b *ledger.Block) ([]ledger.Position, error)
	// Grant returns how many of the ascending positions, from the first, may be given now. The error says why the next may not.
	Grant(ctx context.Context, hospital string, b *ledger.Block, positions []ledger.Position) (int, error)
}

// Held is the entries that a node has, as scope.Entries is at a scoped node.
type Held interface {
	// Read returns the entries at ascending positions of consecutive blocks. With an error, it returns those before the first that it lacks.
	Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]pack.Proved, error)
}

// scopedNodesServe rules out a call at or through a scoped node, if its answer could hold entries that are not for that node's hospital.
// A certificate is no secret, so the node could otherwise read the whole log in another reader's name.
func (s *server) scopedNodesServe(c *call) bool {
	return mayServe(&s.credentials.Identity, c) && (!c.passedOn() || mayServe(&c.sender, c))
}

func mayServe(node *enrol.Identity, c *call) bool {
	own := c.caller.Hospital == node.Hospital
	switch c.path {
	case api.LogReadProcedure, api.LogReadPageProcedure, api.LogLookupProcedure, api.LogReceiptProcedure:
		return !node.Scoped || own && c.caller.Scoped
	case api.LogTraceProcedure:
		return !node.Scoped || own
	}
	return true
}

// grant returns how many of a block's positions, from the first, the caller may be given. The error says why not the next.
func (s *server) grant(ctx context.Context, b *ledger.Block, positions []ledger.Position) (int, error) {
	id := caller(ctx)
	if !id.Scoped || len(positions) == 0 {
		return len(positions), nil
	} else if s.scopes == nil {
		return 0, errNoScopes
	}
	n, refusal := s.scopes.Grant(ctx, id.Hospital, b, positions)
	if n == len(positions) {
		return n, nil
	}
	owed, err := s.scopes.Owed(ctx, id.Hospital, b)
	if err == nil && !slices.Contains(owed, positions[n]) {
		return n, outOfScopeError{positions[n]}
	}
	return n, refusal
}

// owed returns the positions of a block that a choice picks, and that the caller's hospital is owed.
func (s *server) owed(ctx context.Context, b *ledger.Block, want choice) ([]ledger.Position, error) {
	if s.scopes == nil {
		return nil, errNoScopes
	}
	picked, err := want.positions(b)
	if err != nil || len(picked) == 0 {
		return nil, err
	}
	owed, err := s.scopes.Owed(ctx, caller(ctx).Hospital, b)
	return slices.DeleteFunc(picked, func(p ledger.Position) bool {
		_, found := slices.BinarySearch(owed, p)
		return !found
	}), err
}
