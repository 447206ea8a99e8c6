package auditpage

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func orders(log *ledgertest.Log, positions ...ledger.Position) (list []*Order) {
	for _, p := range positions {
		r := log.Receipt(p)
		block := &r.Commit.Proposals[0].Header
		list = append(list, NewOrder("", block, block.Hash(), p, &r.Entry))
	}
	return list
}

func TestADifferenceIsCalledTheFirstOnlyIfAllBeforeItIsShownToAgree(t *testing.T) {
	left := ledgertest.New(1, 3, 0)
	left.Append("0", "1")
	right := left.Fork()
	left.Append("2", "3", "5 mg", "5", "left")
	right.Append("2", "3", "50 mg", "5", "right")
	whole := listed(orders(left, 1, 2, 3, 4, 5, 6))
	for want, others := range map[string][]Source{
		"[4 6] true":  {listed(orders(right, 1, 2, 3, 4, 5, 6))},
		"[4] true":    {listed(orders(right, 4)), whole, listed(orders(right, 1, 2, 3, 4))},
		"[4 6] false": {listed(orders(right, 1, 2, 4, 5, 6))},
		"[6] false":   Receipts(append(orders(left, 6, 6), orders(right, 6, 3)...)),
		"[] false":    {whole},
	} {
		c := Compare(append(others, whole))
		var at []ledger.Position
		for _, pair := range c.Differences {
			at = append(at, pair[0].Position)
		}
		if got := fmt.Sprint(at, c.First); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	broken := Source{"disk", func(func(*Order) error) error { return errors.New("rot") }}
	if c := Compare([]Source{whole, broken}); fmt.Sprint(c.Unread) != "[disk: rot]" {
		t.Errorf("got %+v", c)
	}
}

func TestContrastMarksWhatDiffers(t *testing.T) {
	long := strings.Repeat("é ", 1<<18)
	for _, c := range [][3]string{
		{"take 0.5 mg", "take 0.6 mg", "take <mark>0.5</mark> mg"},
		{"<b>", "<i>", "&lt;<mark>b</mark>&gt;"},
		{"5\u202e0", "50", `<mark>5<span class="code">U+202E</span>0</mark>`},
		{"a \xff", "a \xfe", `a <mark><span class="code">FF</span></mark>`},
		{long + "50 " + long, long + "5 " + long, "é <mark>50</mark> é"},
	} {
		if got := string(contrast(c[0], c[1])); !strings.Contains(got, c[2]) || len(got) > 2*shownBytes {
			t.Errorf("got %.3000q, want %q", got, c[2])
		}
	}
}

func FuzzUsersTextStaysText(f *testing.F) {
	f.Add(`<script>alert("x")</script>`, "\x80\x80\x80\x80\xc3")
	f.Add("ab", "abab")
	ours := strings.NewReplacer("<mark>", "", "</mark>", "", `<span class="code">`, "", "</span>", "", "<br>", "")
	f.Fuzz(func(t *testing.T, a, b string) {
		if got := ours.Replace(string(contrast(a, b) + contrast(b, a))); strings.ContainsAny(got, "<>\"\x00\u202e") || !utf8.ValidString(got) {
			t.Errorf("got %q", got)
		}
	})
}
