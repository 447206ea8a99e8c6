package ledger_test

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// The root key can anchor a charter of an era's last generation. One quorum of stops then leads into the next era.
func TestOnlyARecoveryBeginsAnEra(t *testing.T) {
	l := ledgertest.NewAt(ledger.FirstProtocol, 1, 3, 0)
	group := l.Group(0, 1, 2)
	last := *l.Charter()
	last.Round.Generation = ledger.Generation(0).NextEra() - 1
	last.Base = l.Head()
	l.Open(l.Lineage.SignAnchor(last, l.Root))
	first := l.ByStops(l.Seat(0), group, group)
	if first.Round.Generation.Era() != 1 {
		t.Fatalf("the charter is of round %v", first.Round)
	}
	if l.Lineage.Add(first) == nil {
		t.Error("a charter of era 1 is valid with no recovery")
	}
}
