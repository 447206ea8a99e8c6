package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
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
