package kept

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// No one confirms a commit in these tests, as when a liar has dropped its block.

// withBadDisk runs a test in which every sync fails.
func withBadDisk(t *testing.T, test func(*testing.T)) {
	usual := syncFile
	defer func() { syncFile = usual }()
	syncFile = func(*os.File) error { return errors.New("the disk has failed") }
	synctest.Test(t, test)
}

func wantUnsaved(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, ErrUnsaved) {
		t.Errorf("the commit is on no disk, and the holder is told %v", err)
	}
}

func TestABundleThatHasBeenRemovedSavesNothing(t *testing.T) {
	withBadDisk(t, func(t *testing.T) {
		syncFile = (*os.File).Sync
		l, dir := ledgertest.New(1, 3, 0), t.TempDir()
		w := Open(New(), dir, l.ID)
		defer w.Close()
		must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
		must(t, w.Append(t.Context()))

		must(t, os.Remove(w.file.Name()))
		height := l.Append("5 mg").Height
		must(t, w.set.Add(l.Lineage, l.Commit(height, height)))
		wantUnsaved(t, w.Append(t.Context()))

		w.retry()
		must(t, w.Append(t.Context()))
		if next := Open(New(), dir, l.ID); tipOf(next.set.highest).Height != height {
			t.Error("the new bundle lacks the commit")
		}
	})
}

// The first process has written the commit, and could not sync it. The second is the same command, run again.
func TestACommitThatAnotherProcessCouldNotSyncIsNotTakenForSaved(t *testing.T) {
	withBadDisk(t, func(t *testing.T) {
		l, dir := ledgertest.New(1, 3, 0), t.TempDir()
		for range 2 {
			w := Open(New(), dir, l.ID)
			must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
			wantUnsaved(t, w.Append(t.Context()))
			_, _ = w.Close()
		}
	})
}

func TestACommitThatARecoveryGaveUpIsNotTakenForConfirmed(t *testing.T) {
	withBadDisk(t, func(t *testing.T) {
		l := ledgertest.New(1, 3, 0)
		w := Open(New(), t.TempDir(), l.ID)
		defer w.Close()
		must(t, w.set.Add(l.Lineage, l.Commit(1, 1)))
		told := make(chan error)
		go func() { told <- w.Append(t.Context()) }()
		synctest.Wait()
		w.set.Forget(func(*ledger.Commit) bool { return true })
		wantUnsaved(t, <-told)
		wantUnsaved(t, w.Append(t.Context())) // for an answer that was waiting behind the first

		time.Sleep(patience())
		must(t, w.Append(t.Context()))
	})
}

func TestARivalThatOutlastsARecoveryIsNotTakenForSaved(t *testing.T) {
	withBadDisk(t, func(t *testing.T) {
		l := ledgertest.New(1, 3, 0)
		lost := l.Fork()
		height := l.Append("5 mg").Height
		lost.Append("50 mg")
		w := Open(New(), t.TempDir(), l.ID)
		defer w.Close()
		w.set.Insist(lost.Commit(height, height))
		must(t, w.set.Add(l.Lineage, l.Commit(height, height)))
		w.set.Forget(func(c *ledger.Commit) bool { return tipOf(c) == tipOf(lost.Commit(height, height)) })
		time.Sleep(patience())
		wantUnsaved(t, w.Append(t.Context()))
	})
}
