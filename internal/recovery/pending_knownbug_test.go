package recovery

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

// Block 10 was acknowledged, and the only survivor, one acceptor of three, crashed before it had the certificate.
// Whoever acknowledged it is lost too. The disk would be the same if the block had lost to a rival.
func TestLimitARecoveryGivesUpAPendingBlockWithNoCertificate(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, withPending(t, l, survivor{top: 9}.write(t, l, snapshot), l.Block(10).Block))
	var broken error
	if base := plan.Base().Height; base != 10 {
		broken = fmt.Errorf("the log goes on after block %d", base)
	}
	knownbug.ExpectLimit(t, broken, "after block 9")
}
