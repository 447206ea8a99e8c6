package server

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
)

// The node and the request are the same whichever branch the reader was on.
func TestKnownBugEraFromBelievesARecoveryThatKnewOfNoFork(t *testing.T) {
	l, _ := ledgertest.RecoveredFork(false)
	var broken error
	if from := eraFrom(l.Lineage, 1); from > 1 {
		broken = fmt.Errorf("a reader of the other branch has lost position 1, and is told to go on from %d", from)
	}
	knownbug.Expect(t, broken, "go on from 6")
}
