package state_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A change's time is its leader's word. The block's time would be harder to forge, but wrong clocks can put that ahead for good.
func TestKnownBugALeaderCanBackdateAnExpiredOperatorsRequest(t *testing.T) {
	c := newClerk(t, 3, 1)
	until := c.Head().Time - 1
	change := c.Request(c.operatorUntil(until), ledger.Replacing("n1=n4"))
	change.Time = until
	var broken error
	if c.try(change) == nil {
		broken = errors.New("a block obeyed an operator who had expired before its parent was made")
	}
	knownbug.Expect(t, broken, "had expired")
}
