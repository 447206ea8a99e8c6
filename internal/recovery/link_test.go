package recovery

import (
	"crypto/rand"
	"maps"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func TestARecoveryNeedsNoRoomForASecondCopyOfTheBodies(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{10, []ledger.Height{10}}.write(t, l, snapshot) // so it has one block more than the era keeps
	outcome, err := planFrom(t, l, dir).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	var holders []os.FileInfo
	for name, data := range contentsOf(t, filepath.Dir(outcome.SetAside)) {
		if strings.Contains(name, packstore.Dir) && strings.Contains(data, string(l.Block(2).Packs[0].Body)) {
			info, err := os.Stat(name)
			check(t, err)
			holders = append(holders, info)
		}
	}
	if len(holders) != 2 || !os.SameFile(holders[0], holders[1]) {
		t.Errorf("%d files have the body, and they are not one file with two names", len(holders))
	}
	wantWhole(t, l, dir, 9)
}

// Retention reuses the files of dropped segments, which must not write over those of the folder that is set aside.
func TestANodeNeverWritesToASegmentThatItShares(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{10, []ledger.Height{10}}.write(t, l, snapshot)
	outcome, err := planFrom(t, l, dir).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	before := contentsOf(t, outcome.SetAside)
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.packs.Drop(math.MaxUint64))
	for range 3 { // one segment was made ready before the drop
		for range 8 {
			l.Append(rand.Text())
			pack := l.Block(l.Head().Height).Packs[0].Pack
			pack.Body = make([]byte, 1<<20)
			synced := make(chan struct{})
			f.packs.Put(&pack, func() { close(synced) })
			<-synced
		}
	}
	check(t, f.Close())
	if !maps.Equal(before, contentsOf(t, outcome.SetAside)) {
		t.Error("the folder that was set aside has changed")
	}
}
