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

// A scoped key is given only the entries that its hospital is owed, but for a recorded lookup (lookup_scoped.go).
// Every handler that gives entries asks grant or owed first. That rests on the caller's certificate, and never on a request.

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
	// Owed returns those of a block's ascending positions whose entries the hospital is owed. It fails if it cannot tell.
	Owed(ctx context.Context, hospital string, b *ledger.Block, among []ledger.Position) ([]ledger.Position, error)
	// Admit limits how fast a hospital gains patients. It returns how many of the owed entries may be given now, and why not the next.
	Admit(ctx context.Context, hospital string, b *ledger.Block, owed []ledger.Position) (int, error)
	// Treats reports whether a key is the hospital's patient now. It fails if it cannot tell.
	Treats(ctx context.Context, hospital string, key pack.KeyHash) (bool, error)
	CopyPatients(context.Context, *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error)
}

// Held is the entries that a node has, as scope.Entries is at a scoped node.
type Held interface {
	// Read returns the entries at ascending positions of consecutive blocks. With an error, it returns those before the first that it lacks.
	Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]pack.Proved, error)
}

// scopedNodesServe rules out a call at or through a scoped node, if its answer could hold entries that are not for that node's hospital.
// A certificate is no secret, so the node could otherwise read the whole log in another reader's name.
func (s *rights) scopedNodesServe(c *call) bool {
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
func (s *host) grant(ctx context.Context, b *ledger.Block, positions []ledger.Position) (int, error) {
	id := caller(ctx)
	if !id.Scoped || len(positions) == 0 {
		return len(positions), nil
	} else if s.scopes == nil {
		return 0, errNoScopes
	}
	owed, err := s.scopes.Owed(ctx, id.Hospital, b, positions)
	if err != nil {
		return 0, err
	}
	for i, position := range positions {
		if i == len(owed) || owed[i] != position {
			return 0, outOfScopeError{position}
		}
	}
	return s.scopes.Admit(ctx, id.Hospital, b, owed)
}

// owed returns the positions of a block that a choice picks, and that the caller's hospital is owed. It fails unless all may be given now.
func (s *host) owed(ctx context.Context, b *ledger.Block, want choice, blind bool) ([]ledger.Position, error) {
	if s.scopes == nil {
		return nil, errNoScopes
	}
	positions, err := want.positions(b)
	picked := positions
	if blind && err == nil {
		positions, err = choice{from: want.from, stop: want.stop}.positions(b)
	}
	if err == nil && len(positions) > 0 {
		positions, err = s.scopes.Owed(ctx, caller(ctx).Hospital, b, positions)
	}
	if blind {
		positions = slices.DeleteFunc(picked, func(p ledger.Position) bool { _, isOwed := slices.BinarySearch(positions, p); return !isOwed })
	}
	if err == nil && len(positions) > 0 {
		_, err = s.scopes.Admit(ctx, caller(ctx).Hospital, b, positions)
	}
	return positions, err
}

// admitted cuts a page of owed positions before the first block that the limit on gains holds up. It returns the positions and the
// number of blocks that are left, and fails if no block is.
func (s *host) admitted(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) (_ []ledger.Position, count int, _ error) {
	for rest := positions; len(rest) > 0; {
		at := blockWith(blocks, rest[0])
		n := countBefore(rest, blocks[at].End())
		if _, err := s.scopes.Admit(ctx, caller(ctx).Hospital, blocks[at], rest[:n]); err != nil && at == 0 {
			return nil, 0, err
		} else if err != nil {
			return positions[:len(positions)-len(rest)], at, nil
		}
		rest = rest[n:]
	}
	return positions, len(blocks), nil
}
