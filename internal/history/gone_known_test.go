package history

import (
	"errors"
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugGoneSkipsEntriesThatAreLeft(t *testing.T) {
	simulate(t, 50, func(c *historyCluster) {
		c.keepFrom.Store(31)
		n := c.start(0, Config{Discard: true}).followOutlines(21, 50, true)
		n.wantLog(21, 40)
		_, err := n.Read(c.Context(), 5, 1)
		if gone, ok := errors.AsType[*GoneError](err); ok && gone.First > c.log.Block(21).First {
			err = fmt.Errorf("the reader is sent past %d entries that can be read", gone.First-c.log.Block(21).First)
		} else if ok {
			err = nil
		}
		knownbug.Expect(c.T, err, "entries that can be read")
	})
}
