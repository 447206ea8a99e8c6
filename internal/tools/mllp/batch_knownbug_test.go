package mllp

import (
	"errors"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/lab/knownbug"
)

// The sender has escaped neither the carriage returns in its note nor given a count, so this is also a valid batch of two.
func TestKnownBugAnOrderQuotedAfterACarriageReturnLands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, x := longStay("north", 0)
		resend(t, s, batchOf(numbered("1")+"NTE|replaces:\r"+numbered("2")), 1)
		var broken error
		if len(x.entries) == 2 {
			broken = errors.New("the quoted order has landed")
		}
		knownbug.Expect(t, broken, "has landed")
	})
}
