package hl7

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/kestrel/internal/lab/knownbug"
)

const halfAnOrder = anOrder + "RXE||warfarin" // its other segments have yet to be sent

// The bridge does not require the last carriage return, so the bytes are those of a whole message.
func TestLimitAStallAtAStrayEndByteStoresHalfAnOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(lateLog)
		l.bridge().answerToBytes(t, "\x0b"+halfAnOrder+frameEnd)
		var beyond error
		if l.copies(halfAnOrder) > 0 {
			beyond = errors.New("half of the order is stored")
		}
		knownbug.ExpectLimit(t, beyond, "half of the order")
	})
}

func TestAnAgreedLastSegmentTellsAWholeMessageFromAStall(t *testing.T) {
	for _, requireFinalCR := range []bool{true, false} {
		for text, status := range map[string]string{
			halfAnOrder: "AE", halfAnOrder + "\rZEN|1": "AA", halfAnOrder + "\r": "AA", halfAnOrder + "\rNTE|see\nZEN": "AE",
		} {
			synctest.Test(t, func(t *testing.T) {
				l := new(lateLog)
				s := l.bridge()
				s.RequireFinalCR, s.EndsWith = requireFinalCR, []string{"ZEN"}
				if ack := s.answerToBytes(t, "\x0b"+text+frameEnd); !strings.Contains(ack, "MSA|"+status) || (len(l.entries) > 0) != (status == "AA") {
					t.Errorf("%q is answered %q, and the log has %d entries", text, ack, len(l.entries))
				}
			})
		}
	}
}

func TestLimitAnOldResendWaitsForTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectLimit(t, errors.New(resend(t, digestedStay("north", 5), withID(3), 1)), errUnconfirmed.Error())
	})
}
