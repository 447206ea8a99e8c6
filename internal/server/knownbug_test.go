package server

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// Each hospital has a limit, and nothing limits their sum.
func TestKnownBugANodesMemoryHasNoCap(t *testing.T) {
	const hospitals, nodeBytes = 60, 1 << 30
	var limits usages
	var held int64
	for i := range hospitals {
		a := limits.allowance(enrol.Identity{Key: ledger.Key{byte(i)}, Hospital: fmt.Sprint("hospital-", i)}, answerBytes)
		for a.try(1 << 20) {
			held += 1 << 20
		}
	}
	var broken error
	if held > nodeBytes {
		broken = fmt.Errorf("one key of each hospital may leave %d MiB of answers unread, which is over 1 GiB", held>>20)
	}
	knownbug.Expect(t, broken, "over 1 GiB")
}

func TestKnownBugByDefaultOneWriterMayFillTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peakEntries, batch = 120_000, 100 // of all sixty hospitals, in a second
		entries := make([][]byte, batch)
		for i := range entries {
			entries[i] = make([]byte, 1<<10)
		}
		meter := newMeters(budget.Rates{}, nil).appendBytes
		var debt time.Duration
		for range 10 * peakEntries / batch {
			debt = max(debt, meter.ChargeFraction(ledger.Key{1}, float64(entriesCost(entries))))
			time.Sleep(time.Second * batch / peakEntries)
		}
		var broken error
		if debt == 0 {
			broken = errors.New("one key sent the whole peak for ten seconds, and was never held back")
		}
		knownbug.Expect(t, broken, "never held back")
	})
}
