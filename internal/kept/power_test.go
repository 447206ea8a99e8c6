package kept

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/audit"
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

// confirmWhenAsked stands in for a holder whose commits are all in the log.
func confirmWhenAsked(t *testing.T, w *Folder) {
	go func(ctx context.Context) {
		for {
			select {
			case <-w.set.Crowded():
				w.set.Release(w.set.Waiting())
			case <-ctx.Done():
				return
			}
		}
	}(t.Context())
}

// appendInTime is Append by the real clock with a short syncWait, which a busy machine can outlast. It hangs if Append cannot succeed.
func appendInTime(t *testing.T, w *Folder) {
	for w.Append(t.Context()) != nil {
		t.Log("the commit was not confirmed in time")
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
			if err := w.Append(t.Context()); err != nil {
				t.Error(err)
			}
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
	must(t, w.Append(t.Context()))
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
		confirmWhenAsked(t, w)
		warned := make(chan error, 1)
		go w.Run(t.Context(), func(err error) { warned <- err })
		began := time.Now()
		var commit *ledger.Commit
		for range 3 {
			height := l.Append("5 mg").Height
			commit = l.Commit(height, height)
			must(t, w.set.Add(l.Lineage, commit))
			must(t, w.Append(t.Context()))
			if len(w.set.Waiting()) > 0 {
				t.Errorf("a kill or a power cut would lose block %d, which is not confirmed", height)
			}
		}
		if waited := time.Since(began); waited != syncWait {
			t.Errorf("the holder waited for %v", waited)
		}
		time.Sleep(writeEvery)
		synctest.Wait()
		found := New()
		if data, err := os.ReadFile(w.file.Name()); err == nil {
			_, _ = audit.ReadBundle(bytes.NewReader(data), found.Inherit)
		}
		if tipOf(found.highest) != tipOf(commit) {
			t.Error("writes do not go on during the sync")
		}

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

// No one confirms the commit, as when a liar has dropped its block.
func TestAHolderNeverActsOnACommitThatAPowerCutWouldLose(t *testing.T) {
	limit := syncWait
	for name, c := range map[string]struct {
		takes time.Duration
		fails error
		want  error
	}{
		"a slow sync":   {takes: 2 * limit},
		"a hung sync":   {takes: 100 * limit, want: ErrUnsaved},
		"a failed sync": {fails: errors.New("the disk is full"), want: ErrUnsaved},
	} {
		t.Run(name, func(t *testing.T) {
			disk := useVolatileDisk(t)
			syncWait = limit
			synctest.Test(t, func(t *testing.T) {
				sound := syncFile
				syncFile = func(file *os.File) error {
					if time.Sleep(c.takes); c.fails != nil {
						return c.fails
					}
					return sound(file)
				}
				l := ledgertest.New(1, 3, 0)
				w := Open(New(), t.TempDir(), l.ID)
				must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
				if err := w.Append(t.Context()); !errors.Is(err, c.want) {
					t.Errorf("the holder is told %v", err)
				} else if err == nil {
					disk.wantDurable(t, l.Commit(1, 1))
				}
				began := time.Now()
				if _, _ = w.Close(); time.Since(began) > patience() {
					t.Errorf("closing took %v", time.Since(began))
				}
				time.Sleep(3 * c.takes)
			})
		})
	}
}

func TestACommitThatThinningDroppedIsNotTakenForConfirmed(t *testing.T) {
	l, k := ledgertest.New(1, 3, 0), New()
	var marks []uint64
	for range 3 {
		height := l.Append("5 mg").Height
		must(t, k.Add(l.Lineage, l.Commit(height, height)))
		marks = append(marks, k.mark())
	}
	k.thin()
	k.Release([]*ledger.Commit{l.Commit(2, 2)})
	if k.isSafe(marks[1]) {
		t.Error("the middle commit is safe, with only its parent confirmed")
	}
	if k.Release(k.Waiting()); !k.isSafe(marks[2]) {
		t.Error("all is confirmed, and is not safe")
	}
}

// A lock stops the clock of a synctest, so this takes real time. It fails only by hanging.
func TestADiskThatHangsDuringARewriteStopsNoHolder(t *testing.T) {
	for name, failed := range map[string]error{"it has grown": nil, "a write has failed": errors.New("the disk was full")} {
		t.Run(name, func(t *testing.T) {
			disk := useVolatileDisk(t)
			syncWait = 10 * time.Millisecond
			hung, mended, replaced := make(chan struct{}), make(chan struct{}), make(chan struct{})
			sound := syncFile
			hang := sync.OnceFunc(func() {
				close(hung)
				<-mended
			})
			syncFile = func(file *os.File) error {
				hang()
				return sound(file)
			}
			l, dir := ledgertest.New(1, 3, 0), t.TempDir()
			w := Open(New(), dir, l.ID)
			w.failure = failed
			go func() {
				defer close(replaced)
				w.replace()
			}()
			<-hung
			commit := l.Commit(1, 1)
			must(t, w.set.Add(l.Lineage, commit))
			confirmWhenAsked(t, w)
			appendInTime(t, w)

			close(mended)
			<-replaced
			must(t, w.Append(t.Context()))
			flushed, _ := w.flushSoon()
			<-flushed
			syncWait = time.Hour
			disk.wantDurable(t, commit)
			if next := Open(New(), dir, l.ID); tipOf(next.set.highest) != tipOf(commit) {
				t.Error("the new bundle lacks what was appended during the rewrite")
			}
			_, err := w.Close()
			must(t, err)
		})
	}
}

func TestAHungRewriteIsWarnedOf(t *testing.T) {
	useVolatileDisk(t)
	synctest.Test(t, func(t *testing.T) {
		mended, warned := make(chan struct{}), make(chan error, 1)
		syncFile = func(*os.File) error {
			<-mended
			return nil
		}
		w := Open(New(), t.TempDir(), ledger.Hash{})
		w.failure = errors.New("the disk was full")
		go w.Run(t.Context(), func(err error) { warned <- err })
		if err := <-warned; !errors.Is(err, errHung) {
			t.Errorf("the warning is %v", err)
		}
		close(mended)
		synctest.Wait()
		_, err := w.Close()
		must(t, err)
	})
}

// A full pipe stands in for the disk. This fails only by hanging.
func TestADiskThatHangsAWriteStopsNoHolder(t *testing.T) {
	useVolatileDisk(t)
	syncWait = 10 * time.Millisecond
	syncFile = func(*os.File) error { return nil }
	out, in, err := os.Pipe()
	must(t, err)
	defer in.Close()
	go in.Write(make([]byte, 4<<20)) //nolint:errcheck // it ends when the pipe is closed
	_, err = out.Read(make([]byte, 1))
	must(t, err)

	l := ledgertest.New(1, 3, 0)
	w := Open(New(), t.TempDir(), l.ID)
	w.file = in
	confirmWhenAsked(t, w)
	must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { w.Run(ctx, func(error) {}) })
	appendInTime(t, w)
	stop()
	running.Wait()

	must(t, out.Close())
	flushed, _ := w.flushSoon()
	<-flushed
	syncWait = time.Hour
	_, _ = w.Close()
}
