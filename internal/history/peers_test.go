package history

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/follow"
)

// After a recovery from the archive alone, no node has the old headers.
func TestOldReadsDoNotWaitForADeadSpare(t *testing.T) {
	simulate(t, 100, func(c *historyCluster) {
		config := c.archived("file://"+c.TempDir(), 100)
		c.keepFrom.Store(99)
		for i := range 3 {
			c.start(i, Config{}).follow(99, 100)
		}
		reader := c.start(3, config).follow(99, 100)
		began := time.Now()
		reader.wantLog(5, 5)
		if took := time.Since(began); took > follow.AnswerTimeout {
			c.Errorf("with a spare down, one archived block takes %v", took)
		}
	})
}

func TestNeitherPeersNorTheArchiveHoldUpTheOther(t *testing.T) {
	type source = func(context.Context) (string, error)
	gives := func(answer string, after time.Duration) source {
		return func(context.Context) (string, error) {
			time.Sleep(after)
			return answer, nil
		}
	}
	fails := func(err error) source { return func(context.Context) (string, error) { return "", err } }
	hangs := func(ctx context.Context) (string, error) {
		<-ctx.Done()
		return "", ctx.Err()
	}
	unasked := func(context.Context) (string, error) {
		t.Error("the archive was asked for what a peer gave at once")
		return "", archive.ErrNotArchived
	}
	synctest.Test(t, func(t *testing.T) {
		h := &History{archive: new(archive.SetReader)}
		for i, step := range []struct {
			peers, archive source
			want           string
			err            error
			takes          time.Duration
		}{
			{hangs, gives("archive", 0), "archive", nil, hedgeTime},
			{hangs, gives("archive", 0), "archive", nil, 0},
			{gives("peer", time.Second), hangs, "peer", nil, time.Second},
			{gives("peer", 0), unasked, "peer", nil, 0},
			{gives("peer", time.Second), fails(archive.ErrNotArchived), "peer", nil, time.Second},
			{fails(errNoPeer), fails(archive.ErrNotArchived), "", archive.ErrNotArchived, 0},
			{fails(errNoPeer), gives("archive", time.Second), "archive", nil, time.Second},
		} {
			began := time.Now()
			got, err := peersOrArchive(t.Context(), h, step.peers, step.archive)
			if took := time.Since(began); got != step.want || !errors.Is(err, step.err) || took != step.takes {
				t.Errorf("step %d: got %q and %v after %v", i, got, err, took)
			}
		}
	})
}
