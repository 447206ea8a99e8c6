package ledger_test

import (
	"testing"

	"example.com/kestrel/ledger"
)

func TestAMarkOfAChartHasTwoTexts(t *testing.T) {
	for _, c := range []struct {
		mark        ledger.Mark
		shown, kept string
	}{
		{ledger.Mark{Position: 5120}.With(ledger.WholeChart), "L5120", "4611686018427387904:5120"},
		{ledger.Mark{Era: 2, Position: 7}.With(ledger.WholeChart), "L2:7", "4611686018427387906:7"},
		{ledger.Mark{Position: 7}.With(ledger.WholeChart | ledger.Joins), "6917529027641081856:7", "6917529027641081856:7"},
	} {
		if kept, _ := c.mark.MarshalText(); c.mark.String() != c.shown || string(kept) != c.kept {
			t.Errorf("%s is shown as %s, and kept as %s", c.shown, c.mark, kept)
		}
		for _, text := range []string{c.shown, c.kept} {
			if got, err := ledger.ParseMark(text); err != nil || got != c.mark {
				t.Errorf("%s was read as %s: %v", text, got, err)
			}
		}
	}
	for _, text := range []string{"L", "LL5", "L0:5", "l5", "L4611686018427387904:5"} {
		if got, err := ledger.ParseMark(text); err == nil {
			t.Errorf("%s was read as %s", text, got)
		}
	}
}
