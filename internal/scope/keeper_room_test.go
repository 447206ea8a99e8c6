package scope

import (
	"testing"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

func TestChartsThatMadeRoomComeBackOnceThereIsPlenty(t *testing.T) {
	t.Parallel()
	l := wards()
	k := l.keeper(t, pebblevfs.NewMem())
	k.awaitWhole()
	k.wantGiven(2, 3, 5)
	k.cramped.Store(true)
	k.excess.Store(1 << 30)
	k.await("the entries are gone", func() bool { return len(k.given()) == 0 })
	k.excess.Store(0)
	after := l.write("north", 1, "ann")
	k.await("it reports the new block", func() bool { return k.Use().Whole.High == 5 })
	k.wantGiven(after)

	k.offDisk.Store(true)
	k.cramped.Store(false)
	k.awaitWhole()
	k.wantGiven(2, 3, 5, after)
}
