package archiver

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// archiveByRounds grows the log, and stores each three blocks as a segment.
func (c *cluster) archiveByRounds(segments int) {
	c.grow(segments)
	marker := c.record()
	for low := ledger.Height(1); low <= c.top(); low += 3 {
		_, err := c.open().Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(low, min(low+2, c.top()))})
		c.must(err)
	}
}

// onDownload calls f for each segment that a keeper fetches.
func onDownload(k *Keeper, f func()) {
	accept := k.reader.Accept
	k.reader.Accept = func(ctx context.Context, p *archive.Segment) error {
		f()
		return accept(ctx, p)
	}
}

func TestARunOfRottenSegmentsIsNotFetchedOverAndOver(t *testing.T) {
	const segments = 8
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveByRounds(segments)
		objects := c.objects(archive.Bodies)
		for _, path := range objects {
			c.flipBit(path)
		}
		k := c.keeper(0)
		var downloads atomic.Int64
		onDownload(k, func() { downloads.Add(1) })
		below := k.Release(c.Context(), disk.Range{Low: 1, High: c.top()})
		if n := int(downloads.Load()); below > 1 || !k.Damaged().Has(c.top()) || n > 2*len(objects) {
			c.Errorf("after %d downloads of %d segments it finds %v damaged, and would drop below %d", n, len(objects), k.Damaged(), below)
		}
	})
}

func TestTheEndOfDamageVoidsOnlyOldReadings(t *testing.T) {
	for age, again := range map[time.Duration]bool{2 * choreEvery: false, freshFor + choreEvery: true} {
		t.Run(age.String(), func(t *testing.T) {
			simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
				c.archiveByRounds(4)
				k, all := c.keeper(0), disk.Range{Low: 1, High: c.top()}
				var downloads atomic.Int64
				onDownload(k, func() { downloads.Add(1) })
				k.Release(c.Context(), all, all.Bottom(3))
				time.Sleep(age)
				downloads.Store(0)
				if below, n := k.Release(c.Context(), all), downloads.Load(); below <= all.High || n == 0 || n > 1 != again {
					c.Errorf("after %v it fetched %d segments, and would drop below %d", age, n, below)
				}
			})
		})
	}
}

func TestAMendersReadingEndsDamageThatWasRecordedDuringItsPass(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveByRounds(3)
		k, gap := c.keeper(0), disk.Range{Low: 1, High: 6}
		c.must(k.noteGaps(c.Context(), c.status(0), os.ErrNotExist, gap))
		onDownload(k, func() {
			if len(c.custody().Damaged) == 0 {
				c.commit(state.Finding{Fact: state.Damaged, Blocks: gap, At: c.top()})
			}
		})
		k.mend(c.Context())
		if mended := k.mended.since(c.custody().DamagedAt, time.Now()); !mended.Has(1) || mended.Has(6) {
			c.Errorf("it read blocks 1 to 3 after the record, and would witness the end of the damage to %v", mended)
		}
	})
}

func TestMendingInVainLeavesMostOfTheLinkToDrops(t *testing.T) {
	simulateAt(t, ledger.Protocol7, 3, 0, func(c *cluster) {
		c.archiveByRounds(3)
		c.flipBit(c.objects(archive.Bodies)[0])
		c.bodiesDropped = c.top()
		k := c.keeper(0)
		c.must(k.noteGaps(c.Context(), c.status(0), archive.ErrDamaged, disk.Range{Low: 1, High: 3}))
		onDownload(k, func() { time.Sleep(choreEvery) })
		k.damage.sweepAt = time.Now().Add(time.Hour)
		began := time.Now()
		if rest, took := k.mend(c.Context()), time.Since(began); took == 0 || rest <= took || !k.Damaged().Has(1) {
			c.Errorf("it tried for %v, left %v damaged, and rests for %v", took, k.Damaged(), rest)
		}
	})
}
