package history

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// A client gives a node five seconds for a call.
func TestASilentStoreHoldsUpNoReadThatPeersCanServe(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	simulate(t, 30, func(c *historyCluster) {
		hang := func(context.Context, string, string) (net.Conn, error) {
			<-c.Context().Done()
			return nil, net.ErrClosed
		}
		silent, err := archive.OpenThrough(hang, "s3://orders?region=test&endpoint=http://store.invalid", c.log.ID)
		c.must(err)
		c.keepFrom.Store(21)
		c.start(1, Config{}).followOutlines(1, 30, true)
		n := c.start(0, Config{Archive: archive.Only(silent), Archiver: new(fakeArchiver)}).followOutlines(11, 30, false)
		n.notePeersLack(21)
		for _, from := range []ledger.Height{5, 12} { // it has the outline of the second
			ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
			if span, err := n.Read(ctx, from, 1); ctx.Err() != nil || err != nil || !span.Blocks[0].Whole() {
				c.Errorf("block %d has not come in time: %v", from, err)
			}
			cancel()
		}
	})
}
