package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// The folder has only the blocks from where the log was trimmed, and they are all sound.
func TestKnownBugATrimmedSurvivorWithNoSnapshotPassesForEmpty(t *testing.T) {
	l, snapshot := trimmed()
	dir := filepath.Join(t.TempDir(), "data")
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.FillCharters(l.Charters...))
	for h := ledger.Height(11); h <= l.Head().Height; h++ {
		outlines, err := f.keep([]*ledger.Block{l.Block(h).Block})
		check(t, err)
		check(t, f.sync(chain.Write{Block: outlines[0]}, chain.Write{Commit: &ledger.Span{Blocks: outlines, Certificate: l.Certificate(h)}}))
		if h == snapshot.Height {
			check(t, f.sync(chain.Write{Snapshot: snapshot}))
		}
	}
	check(t, f.Close())
	if base := draftFrom(t, l, "", dir).Base(); *base != l.Head().Header {
		t.Fatalf("with its snapshot, the base is block %d", base.Height)
	}

	check(t, os.Remove(filepath.Join(dir, "snapshot")))
	survivors, err := Open(t.Context(), l.Genesis, []string{dir}, "")
	check(t, err)
	defer survivors.Close()
	_, broken := survivors.Draft(t.Context(), true)
	knownbug.Expect(t, broken, "hold no committed block")
}

// The plan has a snapshot, and the folder has the block that it belongs to already.
func TestARecoveryGivesItsSnapshotToASurvivorThatHasLostIt(t *testing.T) {
	l, snapshot := trimmed()
	dir := survivor{top: l.Head().Height}.write(t, l, snapshot)
	check(t, os.Remove(filepath.Join(dir, "snapshot")))
	plan := planFrom(t, l, dir, survivor{top: l.Head().Height}.write(t, l, snapshot))
	if plan.Snapshot == nil {
		t.Fatal("the plan has no snapshot")
	}
	_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	if f.found.Snapshot == nil {
		t.Error("the recovered folder has no snapshot")
	}
}
