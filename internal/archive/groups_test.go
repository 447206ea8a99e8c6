package archive

import (
	"context"
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func (s *sample) certified(log *ledgertest.Log, h ledger.Height) *CertifiedRound {
	block := log.Block(h).Proposal
	return &CertifiedRound{*log.Lineage.Charter(block.Charter), block, log.Certificate(h), log.Lineage.Recovery(block.Round.Generation.Era())}
}

func (s *sample) putRounds(log *ledgertest.Log, heights ...ledger.Height) {
	s.Helper()
	for _, h := range heights {
		check(s.T, s.PutRound(s.Context(), log.Lineage, &log.Block(h).Proposal, new(log.Certificate(h))))
	}
}

// findAbove searches as a node would whose disk ends at a height.
func (s *sample) findAbove(h ledger.Height) (RoundSearch, error) {
	lineage, own := ledger.NewLineage(s.log.Genesis), s.log.Block(h)
	check(s.T, lineage.Add(s.log.Lineage.Path(own.Charter, ledger.Round{})...))
	return s.FindLaterRound(s.Context(), lineage, own.Round, 0, lineage.Charter(own.Charter).Base.Height+1)
}

func (s *sample) wantLater(above, want ledger.Height) {
	s.Helper()
	search, err := s.findAbove(above)
	check(s.T, err)
	var got ledger.Height
	if search.Later != nil {
		got = search.Later.Tip.Height
	}
	if got != want {
		s.Errorf("a disk that ends at %d is shown block %d, want %d", above, got, want)
	}
}

func TestAStoreShowsAnOldDiskTheNextRound(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address)
		s.putRounds(s.log, 2, 9, 16, 21)
		s.wantLater(7, 9)
		s.wantLater(19, 21)
		s.wantLater(20, 0)
		for _, c := range []struct {
			round, from ledger.Height
			want        bool
		}{{20, 20, true}, {20, 22, false}, {15, 15, true}} {
			has, err := s.HasRound(t.Context(), s.log.Lineage, s.log.Block(c.round).Round, c.from)
			if check(t, err); has != c.want {
				t.Errorf("%+v: it is %v", c, has)
			}
		}
	})
}

func TestALaterRoundIsVerifiedWithTheStoresCharters(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	s.putRounds(s.log, 21)
	if _, err := s.findAbove(7); !errors.Is(err, ErrUnproven) {
		t.Errorf("with no charters between, it gives %v", err)
	}
	s.fill(20).wantLater(7, 21)
}

func TestALaterEraIsShownThoughItsBlocksAreLower(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address)
		restored := s.log.Fork()
		for range 10 {
			s.log.Append("lost")
		}
		s.log.Open(s.log.ByYield(s.log.Seat(1), s.log.Group(0, 1, 2)))
		first := restored.Open(restored.ByRecovery(nil, restored.Seat(0), restored.Group(0, 1, 2), restored.Group(0, 1, 2)))
		s.putRounds(s.log, 51)
		s.putRounds(restored, first.Height)
		s.wantLater(51, first.Height)

		search, err := s.FindLaterRound(t.Context(), restored.Lineage, first.Round, 1, first.Height)
		if check(t, err); !search.Found || search.Later != nil {
			t.Errorf("the new era finds %+v", search)
		}
	})
}

func TestAFalseRoundMakesNoDiskOldAndCountsForNoStore(t *testing.T) {
	for name, spoil := range map[string]func(*sample, *CertifiedRound){
		"too few votes":    func(_ *sample, r *CertifiedRound) { r.Certificate.Votes = r.Certificate.Votes[:1] },
		"one vote twice":   func(_ *sample, r *CertifiedRound) { r.Certificate.Votes[1] = r.Certificate.Votes[0] },
		"a forged vote":    func(_ *sample, r *CertifiedRound) { r.Certificate.Votes[0].Signature[0]++ },
		"a forged block":   func(_ *sample, r *CertifiedRound) { r.Proposal.Signature[0]++ },
		"another charter":  func(s *sample, r *CertifiedRound) { r.Charter = s.certified(s.log, 16).Charter },
		"a false anchor":   func(_ *sample, r *CertifiedRound) { r.Charter.Anchor = new(ledger.Anchor) },
		"a stray recovery": func(_ *sample, r *CertifiedRound) { r.Recovery = new(ledger.Recovery) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample(t, "file://"+t.TempDir())
			r := s.certified(s.log, 20)
			spoil(s, r)
			_, err := s.put(t.Context(), groups, r.name(), r)
			check(t, err)
			s.wantLater(19, 0)
			if has, err := s.HasRound(t.Context(), s.log.Lineage, r.Proposal.Round, 20); has || err != nil {
				t.Errorf("the store has the round: %v, %v", has, err)
			}
			s.putRounds(s.log, 21)
			s.wantLater(19, 21)
		})
	}
}

// A countingBucket counts the requests that a search makes, and the names that it is given.
type countingBucket struct {
	bucket
	requests, names int
}

func (b *countingBucket) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	page, err := b.bucket.list(ctx, dir, after, limit)
	b.requests, b.names = b.requests+1, b.names+len(page)
	return page, err
}

func (b *countingBucket) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	b.requests++
	return b.bucket.get(ctx, name, maxBytes)
}

func TestASearchCostsTheSameAfterAnyNumberOfRounds(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address)
		for range 60 {
			s.putRounds(s.log, s.log.Open(s.log.ByYield(s.log.Seat(0), s.log.Group(0, 1, 2))).Height)
		}
		for disk, later := range map[ledger.Height]ledger.Height{41: 42, 100: 0} {
			counter := &countingBucket{bucket: s.bucket}
			s.bucket = counter
			if s.wantLater(disk, later); counter.requests > 3 || counter.names > firstListed {
				t.Errorf("a disk that ends at %d takes %d requests, and is given %d names", disk, counter.requests, counter.names)
			}
			s.bucket = counter.bucket
		}
	})
}
