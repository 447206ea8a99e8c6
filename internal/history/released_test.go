package history

import (
	"errors"
	"testing"
	"time"
)

func TestAReleasedNodeGivesNoOutlines(t *testing.T) {
	simulate(t, 30, func(c *historyCluster) {
		source := c.start(0, Config{}).follow(1, 30)
		spare := c.start(3, Config{}).follow(29, 30)
		spare.wantLog(1, 10)
		source.dismissed.Store(true)
		time.Sleep(time.Minute)
		if _, err := spare.Outlines(c.Context(), 20, 1); !errors.Is(err, errNoPeer) {
			c.Errorf("reading what only a released node has: %v", err)
		}
	})
}
