package verify

import (
	"cmp"
	"context"
	"errors"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// HasRound reports whether the store with a marker has a round under groups/, at or above a height.
func (s *Store) HasRound(ctx context.Context, marker ledger.Hash, round ledger.Round, from ledger.Height) (has bool, _ error) {
	_, err := s.marked(ctx, marker, func(*Result) (err error) {
		has, err = bounded(ctx, func(ctx context.Context) (bool, error) { return s.archive.HasRound(ctx, s.lineage, round, from) })
		return err
	})
	return has && err == nil, err
}

// PutRound stores a certified block's round under groups/.
func (s *Store) PutRound(ctx context.Context, marker ledger.Hash, block *ledger.Proposal, certificate *ledger.Certificate) error {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout) // a release waits for it, so a put that hangs is soon tried again
	defer cancel()
	if err := s.checkMarker(ctx, marker); err != nil {
		return err
	}
	return s.archive.PutRound(ctx, s.lineage, block, certificate)
}

// FindLaterRound is [archive.Archive.FindLaterRound] at whatever place the address leads to. It also returns the marker that the place had
// both before and after, which is zero if it has none. A later round counts wherever it is found, since it is verified.
func (s *Store) FindLaterRound(ctx context.Context, recorded ledger.Hash, own ledger.Round, era uint64, from ledger.Height) (ledger.Hash, archive.RoundSearch, error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	before, err := s.markerOrNone(ctx, recorded)
	if err != nil {
		return ledger.Hash{}, archive.RoundSearch{}, err
	}
	search, err := s.archive.FindLaterRound(ctx, s.config.Lineage, own, era, from)
	if search.Later != nil || err != nil {
		return before, search, err
	}
	after, err := s.markerOrNone(ctx, cmp.Or(before, recorded))
	if err == nil && after != before {
		err = errors.New("its marker has changed meanwhile")
	}
	return before, search, err
}

func (s *Store) markerOrNone(ctx context.Context, wanted ledger.Hash) (ledger.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, markerTimeout)
	defer cancel()
	marker, err := s.archive.FindMarker(ctx, wanted)
	if errors.Is(err, archive.ErrNoMarker) {
		return ledger.Hash{}, nil
	}
	return marker, err
}
