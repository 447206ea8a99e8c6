package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Blocks 4 and 5 come under one certificate, and the page says that it ends before block 5, which holds f.
func TestAPageMayEndBeforeItsCertificateButHidesNothing(t *testing.T) {
	t.Parallel()
	for _, withheld := range []bool{false, true} {
		f := newLetters(t, 1)
		f.do(func() {
			short, next := f.log.Span(4, 5), f.log.Block(4).End()
			short.Blocks = []*ledger.Block{short.Blocks[0], short.Blocks[1].Outline()}
			f.nodes[0].onSpan = func(*ledger.Span) error { return nil }
			f.nodes[0].onPage = func(page *api.ReadResponse) {
				var span ledger.Span
				switch {
				case ledger.Unmarshal(page.GetSpan(), &span) != nil:
				case span.Blocks[0].Height == 4:
					page.Span = ledger.Marshal(short)
					page.Next = uint64(next)
				case span.Blocks[0].Height == 5 && withheld:
					page.Span = nil
				}
			}
		})
		if !withheld {
			if got, err := read(t, f.dial(client.Options{}), client.Query{}); got != "abcdefgh" || err != nil {
				t.Errorf("read %q, %v", got, err)
			}
		} else if got, err := read(t, f.dial(client.Options{Timeout: time.Second}), client.Query{}); len(got) > 5 || !client.Retryable(err) {
			t.Errorf("with block 5 withheld, read %q, %v", got, err)
		}
	}
}

// A block has two packs, with i and j. The page says that it ends between them.
func TestAPageMayEndInsideABlockButHidesNothing(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 1)
	f.do(func() {
		i, j := ledgertest.Entry(9, "i"), ledgertest.Entry(1, "j")
		j.Origin = "south"
		b := f.log.Add(state.Controls{}, i, j)
		f.log.Append("k")
		short := f.log.Span(b.Height, b.Height)
		short.Blocks = []*ledger.Block{b.Outline()}
		short.Blocks[0].Packs[0].Body = b.Packs[0].Body
		f.nodes[0].onSpan = func(*ledger.Span) error { return nil }
		f.nodes[0].onPage = func(page *api.ReadResponse) {
			var span ledger.Span
			if ledger.Unmarshal(page.GetSpan(), &span) == nil && span.Blocks[0].Height == b.Height {
				page.Span = ledger.Marshal(short)
				page.Next = uint64(b.First + 1)
			}
		}
	})
	if got, err := read(t, f.dial(client.Options{}), client.Query{Limit: 9}); got != "abcdefghi" || err != nil {
		t.Errorf("up to the cut, read %q, %v", got, err)
	}
	var got string
	var err error
	for e, failure := range f.dial(client.Options{}).Read(deadline(t), client.Query{}) {
		got, err = got+string(e.Payload), failure
		if got == "abcdefghi" {
			break
		}
	}
	if got != "abcdefghi" || err != nil {
		t.Errorf("a read of more gives %q before the cut, and %v", got, err)
	}
	// The node goes on with the next block each time, and that is neither delivered nor taken for progress.
	if got, err := read(t, f.dial(client.Options{Timeout: time.Second}), client.Query{}); len(got) > 9 || !client.Retryable(err) {
		t.Errorf("with j withheld, read %q, %v", got, err)
	}
}

// The reader has had i. The next node cannot read that entry's block, and has empty blocks after it.
func TestAFollowerGoesOnThoughItsLastEntryCannotBeRead(t *testing.T) {
	for name, story := range map[string]struct{ gone, lies bool }{
		"discarded":                  {gone: true},
		"in an archive that is away": {},
		"a liar then sends a page of another branch": {gone: true, lies: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLetters(t, 2)
			undo := f.silenceOthers()
			var other *ledgertest.Log
			f.do(func() {
				other = f.log.Fork()
				other.Append("X")
				for range 30 {
					other.Add(state.Controls{})
				}
				rival := other.Append("Y").Height
				f.log.Append("i")
				n := f.nodes[1]
				n.saysGone(9)
				gone := n.onSpan
				n.onSpan = func(s *ledger.Span) error {
					switch {
					case s.Blocks[0].First < 9 && story.gone:
						return gone(s)
					case s.Blocks[0].First < 9:
						return errors.New("the archive is away")
					}
					return nil
				}
				if forged := ledger.Marshal(other.Span(rival, rival)); story.lies {
					n.onPage = func(page *api.ReadResponse) { page.Span = forged } // in place of a sign of life
				}
			})
			ctx, cancel := context.WithCancel(deadline(t))
			defer cancel()
			var got string
			var err error
			for e, failure := range f.dial(client.Options{}).Read(ctx, client.Query{From: 8, Limit: 2, Follow: true}) {
				if got, err = got+string(e.Payload), failure; got != "i" || err != nil {
					break
				}
				f.nodes[0].kill()
				f.do(func() {
					for range 5 {
						f.log.Add(state.Controls{})
					}
					if !story.lies { // j and Y would show the fork by themselves
						f.log.Append("j")
					}
				})
				if undo(); story.lies { // no node will ever show that the read may go on
					time.AfterFunc(3*time.Second, cancel)
				}
			}
			if story.lies && (got != "i" || err == nil) || !story.lies && (got != "ij" || err != nil) {
				t.Errorf("read %q, %v", got, err)
			}
		})
	}
}

// The liar sends one entry of each stream, and then says that all before the next is discarded.
func TestALiarCannotKeepAReadBySendingOneEntryAtATime(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	undo := f.silenceOthers()
	var sent int
	f.do(func() {
		for letter := 'i'; letter <= 'z'; letter++ {
			f.log.Append(string(letter))
		}
		n := f.nodes[0]
		n.saysGone(9)
		gone := n.onSpan
		refused := ledger.Position(0)
		n.onSpan = func(s *ledger.Span) error {
			if first := s.Blocks[0].First; first > 8 && first > refused {
				refused = first
				undo()
				return gone(s)
			}
			sent++
			return nil
		}
	})
	got, err := read(t, f.dial(client.Options{}), client.Query{From: 8})
	f.do(func() {
		if len(got) != 18 || err != nil || sent > 9 {
			t.Errorf("read %q, %v, and %d blocks came from the liar", got, err, sent)
		}
	})
}
