package server

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// The second commit comes while the folder pauses after writing the first.
func TestAKillLosesNoCommitThatANodeHasPassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgertest.New(1, 3, 0)
		l.Append("a")
		l.Append("b")
		dir := t.TempDir()
		s := &server{lineage: l.Lineage, gatewayOnly: true, forkDetector: noAlarm{}, kept: kept.New()}
		s.keptFolder = kept.Open(s.kept, dir, l.ID)
		go s.keptFolder.Run(t.Context(), func(err error) { t.Error(err) })
		// afterKill is the highest block that a new process would find.
		afterKill := func() (highest ledger.Height) {
			synctest.Wait()
			found := kept.New()
			kept.Open(found, dir, l.ID)
			for _, r := range found.All() {
				if r.Commit != nil {
					highest = max(highest, r.Commit.Certificate.Tip.Height)
				}
			}
			return highest
		}
		last := l.Head().Height
		if err := s.keep(l.Commit(last-1, last-1)); err != nil || afterKill() != last-1 {
			t.Fatalf("the first commit was not written: %v", err)
		}
		if err := s.keep(l.Commit(last, last)); err != nil {
			t.Fatal(err)
		}
		if afterKill() != last {
			t.Error("a commit may be passed on before it is in the node's folder")
		}
		time.Sleep(time.Second / 2) // so that the folder's pause is over
	})
}
