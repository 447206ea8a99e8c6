package light

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
)

// HurryLasts is how long a source sends every root after it is told to. Otherwise it spaces out the pages that have no other hospital's entry.
const HurryLasts = 2 * time.Second

// Hurry says that a caller is about to wait for a new root. The source hears of it while the caller's barrier is on its way. It does not block.
func (n *Node) Hurry() { n.hurry.Raise() }

// passHurry tells the source of such callers, until ctx ends. A word that is lost costs them a quarter of a second.
func (f *follower) passHurry(ctx context.Context) {
	var told *attempt
	var toldAt time.Time
	for {
		select {
		case <-f.hurry:
		case <-ctx.Done():
			return
		}
		if a := f.current.Load(); a != nil && (a != told || time.Since(toldAt) > HurryLasts/2) {
			told, toldAt = a, time.Now()
			asking, cancel := context.WithTimeout(ctx, HurryLasts/2)
			_, _ = a.CompareFeeds(asking, &api.CompareFeedsRequest{Hurry: true})
			cancel()
		}
	}
}
