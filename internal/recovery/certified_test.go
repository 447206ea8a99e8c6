package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// withKept adds to a folder the commits that its node has passed on.
func withKept(t *testing.T, dir string, commits ...*ledger.Commit) string {
	var records []audit.Record
	for _, c := range commits {
		records = append(records, audit.Record{Commit: c})
	}
	check(t, os.MkdirAll(filepath.Join(dir, kept.NodeFolder), 0o700))
	check(t, os.WriteFile(filepath.Join(dir, kept.NodeFolder, "passed-on"+audit.BundleSuffix), kept.Bundle(records), 0o600))
	return dir
}

func blocksOf(l *ledgertest.Log, from, through ledger.Height) []*ledger.Block {
	return l.Span(from, through).Blocks
}

func TestARecoveryKeepsThePendingBlocksThatASurvivingCertificateCommits(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	early := l.Fork()
	early.Append("rival")
	l.Append("acknowledged")
	late := l.Fork()
	late.Append("rival")
	late.Append("on top of the rival")
	l.Append("acknowledged too")
	l.Append("never certified")
	forged := l.Commit(12, 12)
	forged.Certificate.Votes = forged.Certificate.Votes[:1]

	type folders func(t *testing.T) []string
	crashed := func(t *testing.T, top ledger.Height, pending ...*ledger.Block) string {
		return withPending(t, l, survivor{top: top}.write(t, l, snapshot), pending...)
	}
	alone := func(pending []*ledger.Block, commits ...*ledger.Commit) folders {
		return func(t *testing.T) []string { return []string{withKept(t, crashed(t, 10, pending...), commits...)} }
	}
	all := blocksOf(l, 11, 13)
	for name, c := range map[string]struct {
		folders folders
		base    ledger.Height
	}{
		"its own folder has passed it on": {alone(all, l.Commit(12, 12)), 12},
		"another folder has passed it on": {func(t *testing.T) []string {
			return []string{crashed(t, 10, all...), withKept(t, crashed(t, 7), l.Commit(11, 11), l.Commit(12, 12))}
		}, 12},
		"each folder has some of the bodies": {func(t *testing.T) []string {
			return []string{crashed(t, 10, all[0], all[1].Outline()), withKept(t, crashed(t, 10, all[0].Outline(), all[1]), l.Commit(11, 12))}
		}, 12},
		"it has rotted in the folder that committed it": {func(t *testing.T) []string {
			committed := crashed(t, 11)
			rot(t, filepath.Join(committed, disk.SegmentsDir), all[0].Packs[0].Signature[:])
			return []string{crashed(t, 10, all[0]), committed}
		}, 11},
		"its body only rides in the pending copy": {func(t *testing.T) []string {
			dir := crashed(t, 10)
			f, err := openFolder(dir, l.ID)
			check(t, err)
			check(t, f.sync(chain.Write{Block: all[0]}))
			check(t, f.Close())
			return []string{dir, survivor{11, []ledger.Height{11}}.write(t, l, snapshot)}
		}, 11},
		"too few have voted":              {alone(all, l.Commit(11, 11), forged), 11},
		"a body is lost":                  {alone([]*ledger.Block{all[0], all[1].Outline()}, l.Commit(11, 11), l.Commit(12, 12)), 11},
		"a rival is certified":            {alone(all, l.Commit(11, 11), l.Commit(12, 12), late.Commit(12, 12)), 11},
		"a rival's child is certified":    {alone(all, l.Commit(11, 11), l.Commit(12, 12), late.Commit(13, 13)), 11},
		"its parent's rival is certified": {alone(all, l.Commit(12, 12), early.Commit(11, 11)), 10},
		"a folder has committed a rival": {func(t *testing.T) []string {
			return []string{survivor{top: 11}.write(t, early, snapshot), withKept(t, crashed(t, 10, all...), l.Commit(12, 12))}
		}, 11},
	} {
		t.Run(name, func(t *testing.T) {
			dirs := c.folders(t)
			for _, declareLost := range []bool{true, false} {
				survivors, err := Open(t.Context(), l.Genesis, dirs, nil)
				check(t, err)
				draft, err := survivors.Draft(t.Context(), declareLost)
				check(t, err)
				check(t, survivors.Close())
				if draft.Base().Height != c.base || len(draft.Lost) > 0 {
					t.Fatalf("the base is block %d, and %v are declared lost", draft.Base().Height, draft.Lost)
				}
			}
			plan := planFrom(t, l, dirs...)
			_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dirs[0], t.TempDir())
			check(t, err)
			wantWhole(t, l, dirs[0], c.base)
		})
	}
}

// No folder has the headers that link the blocks before the checkpoint to the base.
func TestARecoveryKeepsAPendingCheckpoint(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	l.Append("before")
	l.Checkpoint()
	l.Append("after")
	l.Append("last")
	for _, commits := range [][]*ledger.Commit{{l.Commit(14, 14)}, {l.Commit(11, 11), l.Commit(14, 14)}} {
		dir := withKept(t, withPending(t, l, survivor{top: 10}.write(t, l, snapshot), blocksOf(l, 11, 14)...), commits...)
		plan := planFrom(t, l, dir)
		_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
		check(t, err)
		wantWhole(t, l, dir, 14)
	}
}

func TestACertificateBringsBackNothingThatAnEraGaveUp(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	l.Append("given up")
	first := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	dir := withKept(t, withPending(t, l, survivor{top: 10}.write(t, l, snapshot), l.Block(11).Block), l.Commit(11, 11))
	wantBase := func(earlier ...*ledger.Recovery) {
		t.Helper()
		survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil, earlier...)
		check(t, err)
		defer survivors.Close()
		draft, err := survivors.Draft(t.Context(), false)
		if check(t, err); draft.Base().Height != 10 {
			t.Errorf("the base is block %d", draft.Base().Height)
		}
	}
	wantBase(&first.Recovery.Signed) // the folder missed that era
	_, err := first.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	wantBase() // it has entered it, and the record is lost
}
