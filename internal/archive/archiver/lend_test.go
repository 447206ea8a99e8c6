package archiver

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A lender is a replica with one segment due, which no other node says that it retains.
type lender struct {
	*cluster
	*Keeper
	segment disk.Range
}

func (l lender) readsForAll(since ledger.Height) {
	l.must(l.readForAll(l.Context(), l.status(3), l.segment, since))
}

func (l lender) drops() {
	if below := l.Release(l.Context(), l.segment); below <= l.segment.High {
		l.Errorf("the replica may drop only the blocks below %d", below)
	}
}

func simulateLender(t *testing.T, test func(lender)) {
	simulateAt(t, ledger.Protocol7, 3, 1, func(c *cluster) {
		c.archiveByRounds(3)
		test(lender{c, c.keeper(3), disk.Range{Low: 1, High: 3}})
	})
}

func TestOneDownloadServesAReplicasDropAndItsCheckForAll(t *testing.T) {
	for name, story := range map[string]struct {
		play      func(lender)
		downloads int64
	}{
		"the check is first": {func(l lender) { l.readsForAll(0); l.drops() }, 1},
		"the drop is first":  {func(l lender) { l.drops(); l.readsForAll(0) }, 1},
		"they overlap": {func(l lender) {
			var both sync.WaitGroup
			both.Go(l.drops)
			l.readsForAll(0)
			both.Wait()
		}, 1},
		"the check is old":        {func(l lender) { l.readsForAll(0); time.Sleep(lentFor); l.drops() }, 2},
		"the archive was away":    {func(l lender) { l.readsForAll(0); l.noteAway(); l.drops() }, 2},
		"a later check is wanted": {func(l lender) { l.drops(); l.grow(1); l.readsForAll(l.top()) }, 2},
		"it checks twice":         {func(l lender) { l.readsForAll(0); l.readsForAll(0) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			simulateLender(t, func(l lender) {
				var downloads atomic.Int64
				onDownload(l.Keeper, func() { downloads.Add(1); time.Sleep(2 * answersWithin) })
				if story.play(l); downloads.Load() != story.downloads {
					l.Errorf("the segment was fetched %d times, want %d", downloads.Load(), story.downloads)
				}
			})
		})
	}
}

func TestACheckBearsTheDateOfTheDownloadThatItBorrows(t *testing.T) {
	simulateLender(t, func(l lender) {
		before := l.top()
		l.drops()
		l.grow(1)
		l.readsForAll(0)
		if found := l.Keeper.read.findings(time.Now()); len(found) != 1 || found[0].At != before {
			l.Errorf("the segment was read at block %d, and the replica says %v", before, found)
		}
	})
}

func TestADownloadThatFailsIsNotLent(t *testing.T) {
	simulateLender(t, func(l lender) {
		l.flipBit(l.objects(archive.Bodies)[0])
		s := &step{purpose: forAll}
		verify := func(n archive.Name) error { return l.verifyOrBorrow(l.Context(), s, n) }
		for _, s.purpose = range []purpose{forAll, forOwnDrop} {
			p, err := l.reader.Find(l.Context(), 1, archive.EvidenceOnly)
			if l.must(err); verify(p.Name) == nil {
				l.Error("a rotten segment passes for sound")
			}
		}
	})
}
