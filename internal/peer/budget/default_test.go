package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/ledger"
)

// debtAtThePeak returns how far a key that sends the whole peak for ten seconds is held back.
func debtAtThePeak(bytesPerSecond int) (debt time.Duration) {
	const (
		peakEntries = 120_000 // of all sixty hospitals, in a second
		entryCost   = 1536    // more than a node charges for an entry of 1 KB
		batch       = 100
	)
	accounts := New(bytesPerSecond)
	for range 10 * peakEntries / batch {
		debt = max(debt, accounts.ChargeFraction(ledger.Key{1}, batch*entryCost))
		time.Sleep(time.Second * batch / peakEntries)
	}
	return debt
}

func TestByDefaultANodeMaySendThePeakAndOneWriterMayNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if debt := debtAtThePeak(DefaultRates.AppendBytes); debt < 10*time.Second {
			t.Errorf("a writer got over half of the peak: it was held back for %v", debt)
		}
		if debt := debtAtThePeak(PeakAppendBytes); debt > 0 {
			t.Errorf("a node was held back for %v", debt)
		}
	})
}
