package hl7

import (
	"errors"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
)

// Senders' control ids clash, and a listener that ignores repeats would then drop orders. So the bridge gives its own.
func TestLimitADeliveredMessageHasAnotherControlID(t *testing.T) {
	sent := split(anOrder)
	var entry client.Entry
	entry.Payload = []byte(anOrder)
	delivered := split(forDelivery(sent, entry.Payload, deliveryID(&entry)))
	var broken error
	if delivered.header(mshControlID) != sent.header(mshControlID) {
		broken = errors.New("the message is delivered with another control id")
	}
	knownbug.ExpectLimit(t, broken, "another control id")
}

// A listener that does not read MSH-11 would file such a message as a real order.
func TestKnownBugATrainingMessageIsNotDelivered(t *testing.T) {
	var entry client.Entry
	entry.Payload = []byte(strings.Replace(anOrder, "|P|", "|T|", 1))
	d := new(delivery)
	var broken error
	if _, wanted := d.choose(&entry); !wanted && d.training.Load() == 1 {
		broken = errors.New("an HL7 message of the log is passed over")
	}
	knownbug.Expect(t, broken, "is passed over")
}
