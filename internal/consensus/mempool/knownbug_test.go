package mempool

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
)

// These are the first limits on copies, with one added for the packer's own, which was not counted then.
func TestKnownBugAPackTakesOneMoreCopyThanAtFirst(t *testing.T) {
	expectOver := func(r *rig, limit int) {
		r.Helper()
		if len(r.listed) != int(r.written) {
			r.Fatalf("%d of %d packs are listed", len(r.listed), r.written)
		}
		copies := 0
		for _, n := range r.copies {
			copies += n
		}
		var broken error
		if copies > limit*len(r.listed) {
			broken = fmt.Errorf("each pack took %g copies", float64(copies)/float64(len(r.listed)))
		}
		knownbug.Expect(r.T, broken, fmt.Sprintf("took %d copies", limit+1))
	}
	eachWay(t, func(r *rig) {
		r.load(200 * time.Millisecond)
		r.run(10 * time.Millisecond)
		expectOver(r, 4)
	})
	t.Run("after a loss", func(t *testing.T) {
		r := loseCopies(t)
		r.run(3 * time.Second)
		expectOver(r, 7)
	})
}
