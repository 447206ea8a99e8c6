package archive

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// storeWithTail stores some blocks under the certificate of a later one.
func (s *sample) storeWithTail(low, high, certified ledger.Height) Name {
	span := s.log.Span(low, certified)
	span.Blocks = slices.Clone(span.Blocks)
	for i := high + 1 - low; i <= certified-low; i++ {
		span.Blocks[i] = span.Blocks[i].Outline()
	}
	n, err := s.Put(s.Context(), marker, s.log.Lineage, Spans{*span})
	check(s.T, err)
	return n
}

// aroundTwoLosses has blocks 21 to 25 under one certificate, less the bodies of 22 and 24.
func aroundTwoLosses(t *testing.T, address string) (*sample, []Name) {
	s := newSample(t, address).fill(20)
	return s, []Name{s.storeWithTail(21, 21, 25), s.storeWithTail(23, 23, 25), s.store(s.log, 25, 25)}
}

func TestBlocksAreReadUnderACertificateBeyondALoss(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s, names := aroundTwoLosses(t, address)
		for _, lost := range []Kind{"", Evidence} {
			for _, n := range names {
				if lost != "" {
					s.lose(lost, n)
				}
			}
			span, err := s.reader().Read(t.Context(), 21, 1)
			check(t, errors.Join(err, s.log.Lineage.JudgeSpan(span)))
			for _, b := range span.Blocks {
				if b.Whole() != (b.Height%2 == 1) {
					t.Errorf("block %d is whole: %v", b.Height, b.Whole())
				}
			}
			some, err := s.reader().ReadSome(t.Context(), 23, 1, EveryPack)
			if check(t, err); !some.Blocks[0].Whole() || some.Certificate.Tip.Height != 25 {
				t.Errorf("a read of single packs gives %+v", some)
			}
		}
	})
}

func TestATailPassesForNoCopyOfItsBlocks(t *testing.T) {
	s, _ := aroundTwoLosses(t, "file://"+t.TempDir())
	gaps, err := s.reader().Gaps(t.Context(), Bodies, disk.Range{Low: 1, High: 25})
	if check(t, err); !slices.Equal(gaps, disk.Ranges{{Low: 22, High: 22}, {Low: 24, High: 24}}) {
		t.Errorf("the listing lacks %v", gaps)
	}
	if next := s.reader().ReadBack(t.Context(), disk.Range{Low: 21, High: 25}); next != 22 {
		t.Errorf("it is read back as far as block %d", next)
	}
	if _, err := s.reader().Read(t.Context(), 22, 1); !Lacks(err) {
		t.Errorf("a lost block gives %v", err)
	}
}

func TestBlocksAreReadUnderBareHeaders(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(20)
	span := s.log.Span(21, 25)
	span.Blocks, span.Beyond = span.Blocks[:2], span.Commit(2).Proposals
	n, err := s.Put(t.Context(), marker, s.log.Lineage, Spans{*span})
	if check(t, err); n.High != 22 {
		t.Errorf("it is stored as %v", n.Range)
	}
	whole, err := s.reader().Read(t.Context(), 21, 1)
	check(t, err)
	some, err := s.reader().ReadSome(t.Context(), 21, 1, EveryPack)
	check(t, err)
	for _, page := range []*ledger.Span{whole, some} {
		if check(t, s.log.Lineage.JudgeSpan(page)); len(page.Blocks) != 2 || !page.Blocks[1].Whole() || len(page.Beyond) != 3 {
			t.Errorf("a page has %d blocks, and %d headers beyond", len(page.Blocks), len(page.Beyond))
		}
	}
}

func TestASegmentMustBeginWithAWholeBlock(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	if n, err := s.Put(t.Context(), marker, s.log.Lineage, Spans{*s.log.Span(21, 22)}.outlines()); err == nil {
		t.Errorf("it is stored as %v", n.Range)
	}
}
