package archiver

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// The log gains 4 MiB a second, which is a thirtieth of the peak.
func TestKnownBugTheScrubReadsLittleOfABusyLog(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.start()
		random, order := rand.NewChaCha8([32]byte{}), make([]byte, 512<<10)
		for range 64 {
			_, err := random.Read(order)
			c.must(err)
			c.locked(func() { c.log.Append(string(order)) })
			c.grow(1)
			time.Sleep(time.Second / 8)
		}
		k, read := c.nodes[0], 0
		k.mu.Lock()
		for _, run := range k.scrub.reading.vouched {
			read += run.Len()
		}
		k.mu.Unlock()
		var broken error
		if archived := int(c.keepFrom()) - 1; read < archived/2 {
			broken = fmt.Errorf("the scrub has read only %d blocks of %d", read, archived)
		}
		knownbug.Expect(c.T, broken, "has read only")
	})
}
