package budget

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

func TestKnownBugByDefaultOneWriterMayFillTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			peakEntries = 120_000 // of all sixty hospitals, in a second
			entryCost   = 1536    // more than a node charges for an entry of 1 KB
			batch       = 100
		)
		accounts := New(DefaultRates.AppendBytes)
		var debt time.Duration
		for range 10 * peakEntries / batch {
			debt = max(debt, accounts.ChargeFraction(ledger.Key{1}, batch*entryCost))
			time.Sleep(time.Second * batch / peakEntries)
		}
		var broken error
		if debt == 0 {
			broken = errors.New("one key sent the whole peak for ten seconds, and was never held back")
		}
		knownbug.Expect(t, broken, "never held back")
	})
}
