package server

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/knownbug"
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
