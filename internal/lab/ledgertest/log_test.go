package ledgertest_test

import (
	"bytes"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func story(seed uint64) *ledgertest.Log {
	l := ledgertest.New(seed, 3, 2)
	l.Append("a", "b", "c")
	l.Open(l.ByYield(l.Seat(1), l.Group(1, 2, 3)))
	l.Checkpoint()
	l.Open(l.ByPromises(l.Seat(2), l.Group(2, 3, 4)))
	l.Open(l.ByStops(l.Seat(2), l.Group(2, 3, 4), l.Group(2, 3, 4)))
	l.Append("d")
	return l
}

func TestLogVerifiesFromGenesis(t *testing.T) {
	l := story(1)
	for position := range ledger.Position(4) {
		if err := ledger.NewLineage(l.Genesis).CheckReceipt(l.Receipt(position)); err != nil {
			t.Errorf("position %d: %v", position, err)
		}
	}
}

func TestSeedFixesTheBytes(t *testing.T) {
	encode := func(seed uint64) []byte { return ledger.Marshal(story(seed).Span(1, 7)) }
	if first := encode(1); !bytes.Equal(first, encode(1)) || bytes.Equal(first, encode(2)) {
		t.Error("the log is not a function of its seed")
	}
}
