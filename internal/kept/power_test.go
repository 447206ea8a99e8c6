package kept

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A volatileDisk knows what a power cut would leave of each file: what it held when it was last synced.
type volatileDisk struct {
	mu      sync.Mutex
	durable map[string][]byte
	syncs   int
}

func useVolatileDisk(t *testing.T) *volatileDisk {
	d := &volatileDisk{durable: map[string][]byte{}}
	usual, limit := syncFile, syncWait
	t.Cleanup(func() { syncFile, syncWait = usual, limit })
	syncWait = time.Hour // the folder's own sync is real, and may be slow
	syncFile = func(file *os.File) error {
		data, err := os.ReadFile(file.Name())
		d.mu.Lock()
		defer d.mu.Unlock()
		d.durable[file.Name()] = data
		d.syncs++
		return err
	}
	return d
}

func (d *volatileDisk) wantDurable(t *testing.T, commit *ledger.Commit) {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	var tips []ledger.Tip
	for _, data := range d.durable {
		if _, err := audit.ReadBundle(bytes.NewReader(data), func(r audit.Record) { tips = append(tips, tipOf(r.Commit)) }); err != nil {
			t.Error(err)
		}
	}
	if !slices.Contains(tips, tipOf(commit)) {
		t.Errorf("a power cut would lose block %d", tipOf(commit).Height)
	}
}

func TestAPowerCutLosesNoCommitThatWasActedOn(t *testing.T) {
	disk := useVolatileDisk(t)
	l := ledgertest.New(1, 3, 0)
	w := Open(New(), filepath.Join(t.TempDir(), "not", "yet", "made"), l.ID)
	var commits []*ledger.Commit
	for range 20 {
		height := l.Append("5 mg").Height
		commits = append(commits, l.Commit(height, height))
	}
	var holders sync.WaitGroup
	for _, commit := range slices.Concat(commits, commits) { // the second to bring a commit must wait too
		holders.Go(func() {
			if err := w.set.Add(l.Lineage, commit); err != nil {
				t.Error(err)
			}
			w.Append()
			disk.wantDurable(t, commit)
		})
	}
	holders.Wait()
	if disk.syncs > len(commits) {
		t.Errorf("%d commits took %d syncs", len(commits), disk.syncs)
	}
	_, err := w.Close()
	must(t, err)
}

func TestAPowerCutLosesNoCommitThatAKilledProcessLeftUnsynced(t *testing.T) {
	disk := useVolatileDisk(t)
	l, dir := ledgertest.New(1, 3, 0), t.TempDir()
	commit := l.Commit(1, 1)
	left := filepath.Join(dir, Open(New(), "", l.ID).prefix+"killed"+audit.BundleSuffix)
	must(t, os.WriteFile(left, Bundle([]audit.Record{{Commit: commit}}), 0o600))

	w := Open(New(), dir, l.ID)
	must(t, w.set.Add(l.Lineage, commit))
	w.Append()
	disk.wantDurable(t, commit)
	_, err := w.Close()
	must(t, err)
}

func TestAHungSyncIsWarnedOfAndStopsNoHolder(t *testing.T) {
	limit := syncWait
	disk := useVolatileDisk(t)
	syncWait = limit
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan struct{})
		sound := syncFile
		syncFile = func(file *os.File) error {
			<-mended
			return sound(file)
		}
		l := ledgertest.New(1, 3, 0)
		w := Open(New(), t.TempDir(), l.ID)
		began := time.Now()
		var commit *ledger.Commit
		for range 3 {
			height := l.Append("5 mg").Height
			commit = l.Commit(height, height)
			must(t, w.set.Add(l.Lineage, commit))
			w.Append()
			found := New()
			if data, err := os.ReadFile(w.file.Name()); err == nil {
				_, _ = audit.ReadBundle(bytes.NewReader(data), found.Inherit)
			}
			if tipOf(found.highest) != tipOf(commit) {
				t.Errorf("a kill would lose block %d", height)
			}
		}
		if waited := time.Since(began); waited != syncWait {
			t.Errorf("the holder waited for %v", waited)
		}

		warned := make(chan error, 1)
		go w.Run(t.Context(), func(err error) { warned <- err })
		if err := <-warned; !errors.Is(err, errHung) {
			t.Errorf("the warning is %v", err)
		}
		close(mended)
		time.Sleep(2 * retryEvery)
		disk.wantDurable(t, commit)
		_, err := w.Close()
		must(t, err)
	})
}

func TestKnownBugAPowerCutDuringASlowSyncLosesItsCommits(t *testing.T) {
	limit := syncWait
	disk := useVolatileDisk(t)
	syncWait = limit
	var lost error
	synctest.Test(t, func(t *testing.T) {
		sound := syncFile
		syncFile = func(file *os.File) error {
			time.Sleep(2 * syncWait)
			return sound(file)
		}
		l := ledgertest.New(1, 3, 0)
		w := Open(New(), t.TempDir(), l.ID)
		must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
		w.Append()
		disk.mu.Lock()
		if disk.syncs == 0 {
			lost = errors.New("the holder went on before the sync")
		}
		disk.mu.Unlock()
		time.Sleep(2 * syncWait)
		_, err := w.Close()
		must(t, err)
	})
	knownbug.Expect(t, lost, "before the sync")
}

// A rewrite holds the folder's lock over its sync, so syncWait does not bound that wait.
func TestKnownBugADiskThatHangsDuringARewriteStopsItsHolder(t *testing.T) {
	useVolatileDisk(t)
	syncWait = 10 * time.Millisecond
	hung, mended, appended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	syncFile = func(*os.File) error {
		select {
		case hung <- struct{}{}:
			<-mended
		case <-mended:
		}
		return nil
	}
	l := ledgertest.New(1, 3, 0)
	w := Open(New(), t.TempDir(), l.ID)
	go w.replace()
	<-hung
	must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
	go func() {
		defer close(appended)
		w.Append()
	}()
	var stopped error
	select {
	case <-appended:
	case <-time.After(50 * syncWait):
		stopped = errors.New("the holder waits for as long as the disk hangs")
	}
	close(mended)
	<-appended
	_, err := w.Close()
	must(t, err)
	knownbug.Expect(t, stopped, "as long as the disk hangs")
}
