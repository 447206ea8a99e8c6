package client

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// The appender looks for another packer only when it sees an entry wait.
func TestAnEntryThatIsHeldBackIsSeenToWait(t *testing.T) {
	held := &pending{acceptedAt: time.Now().Add(-time.Minute)}
	a := &appender{stream: new(stream), unsent: []*pending{held}, underWay: map[ledger.Hash]bool{held.leaf: true}}
	if sent, accepted := a.oldestWait(); sent != 0 || accepted < time.Minute {
		t.Errorf("it was sent %v ago, and has waited %v", sent, accepted)
	}
}
