package archiver

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A lone segment can be compared only with earlier ones, so its uploader seems far behind, and others stand in.
// The limit is the first one of the stories of whole nodes, which break it only now and then.
func TestKnownBugALoneSegmentIsUploadedAgainWhenAllBecomeSlow(t *testing.T) {
	const once = 1.5
	simulate(t, 3, 4, func(c *cluster) {
		var spanTime, spans atomic.Int64
		spanTime.Store(int64(150 * time.Millisecond))
		c.readTime = func(int) time.Duration {
			spans.Add(1)
			return time.Duration(spanTime.Load())
		}
		upload := func(segments int) float64 {
			spans.Store(0)
			c.grow(segments)
			c.awaitArchived()
			return float64(spans.Load())
		}
		c.start()
		upload(7)
		calm := upload(1)
		spanTime.Store(int64(3 * time.Second))
		var broken error
		if slow := upload(1); slow > once*calm {
			broken = fmt.Errorf("the uploaders read %.1f times the segment", slow/calm)
		}
		knownbug.Expect(c.T, broken, "times the segment")
	})
}

// Replicas that retain as much as the acceptors come seconds after them, and would otherwise each read the whole log back.
func TestKnownBugAReplicaDropsOnReadingsOfSecondsBefore(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 2, func(c *cluster) {
		c.archiveQuietly(10)
		c.startWithNoScrub()
		for i := range 4 {
			c.await("a node may drop", func() bool { return c.releases(i, c.top()) })
		}
		c.flipBit(c.objects(archive.Bodies)[0])
		var broken error
		if c.releases(4, c.top()) && c.firstLost(1) != 0 {
			broken = errors.New("the last replica may drop the last sound copy")
		}
		knownbug.Expect(c.T, broken, "the last sound copy")
	})
}
