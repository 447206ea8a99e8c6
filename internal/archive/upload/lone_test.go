package upload

import (
	"sync/atomic"
	"testing"
	"time"
)

// Beside earlier segments, a lone one's uploader would seem far behind. The limit is the first one of the stories of whole nodes.
func TestALoneSegmentIsUploadedOnceWhenAllBecomeSlow(t *testing.T) {
	const once = 1.5
	simulateWith(t, 1, 3, 4, func(c *cluster) {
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
		if slow := upload(1); slow > once*calm {
			c.Errorf("the uploaders read %.1f times the segment", slow/calm)
		}
	})
}
