package server

import (
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/peer/budget"
)

// Two hospitals can take a whole common part, and a reserve holds only one entry of the largest size.
func TestKnownBugTwoHospitalsCanKeepOutAThirdsLargeCalls(t *testing.T) {
	limits := newUsages(budget.DefaultMemoryBytes)
	hoard(limits, 2)
	for _, r := range []resource{bodyBytes, answerBytes} {
		var broken error
		if full := limits.allowance(clientOf(2, 0), r).take(3 << 20); full != nil {
			broken = full
		}
		knownbug.Expect(t, broken, "no room")
	}
}
