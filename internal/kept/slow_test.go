package kept

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/ledgertest"
)

// A caller that comes during a sync waits for two, which together outlast syncWait.
func TestAPowerCutLosesNothingIfEachSyncIsInTime(t *testing.T) {
	limit := syncWait
	disk := useVolatileDisk(t)
	syncWait = limit
	synctest.Test(t, func(t *testing.T) {
		sound := syncFile
		syncFile = func(file *os.File) error {
			time.Sleep(syncWait * 3 / 4)
			return sound(file)
		}
		l := ledgertest.New(1, 3, 0)
		w := Open(New(), t.TempDir(), l.ID)
		must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
		go w.Append(t.Context()) //nolint:errcheck // the second caller is the one tested
		synctest.Wait()
		height := l.Append("5 mg").Height
		must(t, w.set.Add(l.Lineage, l.Commit(height, height)))
		must(t, w.Append(t.Context()))
		disk.mu.Lock()
		if disk.syncs < 2 {
			t.Error("the holder went on before a sync that began after its write had ended")
		}
		disk.mu.Unlock()
		time.Sleep(2 * syncWait)
		_, err := w.Close()
		must(t, err)
	})
}

// After a restart there is a bundle to take the place of, and that must wait for the sync.
func TestASyncThatHangsAfterARestartIsWarnedOf(t *testing.T) {
	limit := syncWait
	useVolatileDisk(t)
	syncWait = limit
	synctest.Test(t, func(t *testing.T) {
		l := ledgertest.New(1, 3, 0)
		dir := t.TempDir()
		w := Open(New(), dir, l.ID)
		must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
		_, err := w.Close()
		must(t, err)

		w = Open(New(), dir, l.ID)
		mended := make(chan struct{})
		syncFile = func(*os.File) error {
			<-mended
			return nil
		}
		height := l.Append("5 mg").Height
		must(t, w.set.Add(l.Lineage, l.Commit(height, height)))
		confirmWhenAsked(t, w)
		must(t, w.Append(t.Context()))
		warned := make(chan error, 1)
		go w.Run(t.Context(), func(err error) { warned <- err })
		select {
		case err = <-warned:
		case <-time.After(2 * hungAfter):
		}
		if !errors.Is(err, errHung) {
			t.Errorf("the warning is %v", err)
		}
		close(mended)
		time.Sleep(2*retryEvery + retryEvery/2)
		_, err = w.Close()
		must(t, err)
	})
}
