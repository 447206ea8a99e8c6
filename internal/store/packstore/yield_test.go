package packstore

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// These tests run on a fake clock, on which the disk takes no time.

func largePack(n int) *ledger.Pack {
	p := packOf(n)
	p.Body = bytes.Repeat([]byte{byte(n)}, fillStepBytes)
	return p
}

func openLarge(t *testing.T) *rig {
	s := must(Open(testDir, Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { s.Close() })
	return &rig{Store: s, t: t}
}

// pressLive makes the live journal seem to be behind, for good.
func (r *rig) pressLive() { r.backlog[disk.LiveJournal].Add(busyBytes + 1) }

func (r *rig) putHistory(low, high int) {
	synced := make(chan struct{}, high-low+1)
	for n := low; n <= high; n++ {
		r.PutHistory(largePack(n), func() { synced <- struct{}{} })
	}
	for range cap(synced) {
		<-synced
	}
}

// wantSteps requires that work stands aside for about as long as that many large packs take at the floor.
func wantSteps(t *testing.T, what string, steps time.Duration, work func()) {
	t.Helper()
	began := time.Now()
	work()
	const step = fillStepBytes * time.Second / leastHistoryBytesPerSecond
	if took := time.Since(began); took < steps*step || took > steps*(step+await.PollEvery) {
		t.Errorf("%s took %v, and not %v", what, took, steps*step)
	}
}

func TestHistoryGoesToTheFillJournalHoweverRecent(t *testing.T) {
	r := openLarge(t)
	r.putHistory(1, 1)
	<-r.put(largePack(2))
	for n, want := range map[int]disk.JournalID{1: disk.FillJournal, 2: disk.LiveJournal} {
		if g, _, err := r.find(packOf(n).ID(), packOf(n).Last); g == nil || g.ID.Journal != want {
			t.Errorf("pack %d is not in journal %v: %v", n, want, err)
		}
	}
}

func TestWritesOfHistoryStandAsideDownToTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openLarge(t)
		wantSteps(t, "history on an idle disk", 0, func() { r.putHistory(1, 8) })
		r.pressLive()
		wantSteps(t, "history on a busy disk", 8, func() { r.putHistory(9, 16) })
		wantSteps(t, "a new pack", 0, func() { <-r.put(largePack(17)) })
		r.backlog[disk.FillJournal].Add(maxYieldingBytes)
		wantSteps(t, "history that has piled up", 0, func() { r.putHistory(18, 25) })
	})
}

func TestOnlyReadsOfHistoryStandAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openLarge(t)
		r.putHistory(1, 1)
		by := func(read func([]Key, int) ([][]byte, error)) func() {
			return func() {
				if p := largePack(1); !bytes.Equal(must(read([]Key{KeyOf(&p.PackHeader)}, 0))[0], p.Body) {
					t.Error("the body is wrong")
				}
			}
		}
		wantSteps(t, "history on an idle disk", 0, by(r.ReadHistory))
		r.pressLive()
		wantSteps(t, "history on a busy disk", 1, by(r.ReadHistory))
		wantSteps(t, "another read", 0, by(r.Read))
	})
}
