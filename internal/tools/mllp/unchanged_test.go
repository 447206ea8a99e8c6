package mllp

import (
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
)

// Senders' control ids clash, and a listener that ignores repeats would then drop orders. So the bridge gives its own.
func TestKnownBugADeliveredMessageHasAnotherControlID(t *testing.T) {
	sent := split(anOrder)
	var entry client.Entry
	entry.Payload = []byte(anOrder)
	delivered := split(forDelivery(sent, &entry))
	var broken error
	if delivered.header(mshControlID) != sent.header(mshControlID) {
		broken = errors.New("the message is delivered with another control id")
	}
	knownbug.Expect(t, broken, "another control id")
}
