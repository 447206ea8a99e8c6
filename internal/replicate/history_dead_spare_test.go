package replicate

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

// After a recovery from the archive alone, no node has the old headers.
func TestKnownBugOldReadsWaitForADeadSpare(t *testing.T) {
	const clientPatience = 5 * time.Second
	read := func(spareIsUp bool) (took time.Duration) {
		simulate(t, 100, func(c *historyCluster) {
			config := c.archived("file://"+c.TempDir(), 100)
			c.keepFrom.Store(99)
			for i := range 3 {
				c.start(i, historyConfig{}).follow(99, 100)
			}
			if spareIsUp {
				c.start(4, historyConfig{})
			}
			reader := c.start(3, config).follow(99, 100)
			began := time.Now()
			reader.wantLog(5, 5)
			took = time.Since(began)
		})
		return took
	}
	if took := read(true); took > clientPatience {
		t.Fatalf("with every node up, one block takes %v", took)
	}
	var broken error
	if took := read(false); took > clientPatience {
		broken = fmt.Errorf("with a spare down, one archived block takes %v", took)
	}
	knownbug.Expect(t, broken, "with a spare down")
}
