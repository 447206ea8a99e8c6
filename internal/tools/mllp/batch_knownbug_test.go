package mllp

import (
	"errors"
	"strings"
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

// The first of two messages quotes an order that is in the log, and the batch has no count.
func TestKnownBugAQuotedOrderGetsAnAcknowledgementOfItsOwn(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", strings.ReplaceAll(numbered("2"), "\r", "\n"))
	quoting := numbered("1") + "NTE|replaces:\n" + strings.ReplaceAll(numbered("2"), "\r", "\n")
	var broken error
	if got := statusesOf(t, x, quoting+numbered("3")); got != "AE AE" {
		broken = errors.New("two messages get " + got)
	}
	knownbug.Expect(t, broken, "AE AA AE")
}

// A line that begins with a blank looks like the rest of a note.
func TestKnownBugAnIndentedHeaderIsStoredInTheMessageBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, x := longStay("north", 0)
		resend(t, s, batchOf(strings.ReplaceAll(numbered("1")+" "+numbered("2"), "\r", "\n")), 1)
		var broken error
		if len(x.entries) == 1 && strings.Count(string(x.entries[0].Payload), "MSH|") == 2 {
			broken = errors.New("two messages are one entry")
		}
		knownbug.Expect(t, broken, "one entry")
	})
}
