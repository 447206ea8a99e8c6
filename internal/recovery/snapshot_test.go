package recovery

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// trimmedSurvivor returns a folder that has only the blocks from where the log was trimmed, all sound.
func trimmedSurvivor(t *testing.T, l *ledgertest.Log, snapshot *state.Snapshot) string {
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
	return dir
}

func TestATrimmedSurvivorsSnapshotIsRebuiltFromItsChunks(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	lose := func(t *testing.T, dir, name string) string {
		check(t, os.RemoveAll(filepath.Join(dir, name)))
		return dir
	}
	for name, damage := range map[string]func(t *testing.T, dir string) []string{
		"the list is lost": func(t *testing.T, dir string) []string { return []string{lose(t, dir, "snapshot")} },
		"the list has rotted": func(t *testing.T, dir string) []string {
			path := filepath.Join(dir, "snapshot")
			data, err := os.ReadFile(path)
			check(t, err)
			data[bytes.Index(data, snapshot.Chunks[0].Hash[:])] ^= 1
			check(t, os.WriteFile(path, data, 0o600))
			return []string{dir}
		},
		"another folder has a stray page of keys": func(t *testing.T, dir string) []string {
			const pageBytes = 1 << 15 * 20 // its keys, and the size of a record
			padded := *snapshot
			padded.Chunks = append(slices.Clone(snapshot.Chunks), state.NewChunk(make([]byte, pageBytes)))
			return []string{lose(t, dir, "snapshot"), lose(t, trimmedSurvivor(t, l, &padded), "snapshot")}
		},
		"only another folder has the chunks": func(t *testing.T, dir string) []string {
			return []string{lose(t, dir, "chunks"), lose(t, trimmedSurvivor(t, l, snapshot), "snapshot")}
		},
	} {
		t.Run(name, func(t *testing.T) {
			dirs := damage(t, trimmedSurvivor(t, l, snapshot))
			plan := planFrom(t, l, dirs...)
			wantWholeLog(t, l, plan)
			_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dirs[0], t.TempDir())
			check(t, err)
			f, err := openExisting(dirs[0], l.ID)
			check(t, err)
			defer f.Close()
			if f.found.Snapshot == nil || f.found.Snapshot.Hash() != snapshot.Hash() {
				t.Error("the recovered folder lacks the snapshot")
			}
		})
	}
}

// draftWithNoState returns a trimmed log's only survivor, which has lost the state itself, and why nothing is drafted from it.
func draftWithNoState(t *testing.T) (*ledgertest.Log, string, error) {
	l, snapshot := trimmed()
	dir := trimmedSurvivor(t, l, snapshot)
	rot(t, filepath.Join(dir, "chunks"), snapshot.Chunks[0].Data)
	before := contentsOf(t, dir)
	survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil)
	check(t, err)
	_, err = survivors.Draft(t.Context(), true)
	if check(t, survivors.Close()); !maps.Equal(contentsOf(t, dir), before) {
		t.Error("the survivor has been changed")
	}
	return l, dir, err
}

func TestASurvivorWithNoStateDoesNotPassForEmpty(t *testing.T) {
	l, dir, err := draftWithNoState(t)
	if want := fmt.Sprintf("committed blocks up to position %d", l.Block(l.Head().Height).End()); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("it says: %v", err)
	}
	remains := NewRemains(l.Genesis)
	check(t, remains.AddFolder(dir))
	list, err := remains.List(t.Context())
	if check(t, err); len(list) != 2 || string(list[0].Payload) != "more" || string(list[1].Payload) != "last" || list[1].Fate != Unknown {
		t.Errorf("it lists %+v", list)
	}
}

// Only a hash of the state is left.
func TestLimitATrimmedLogWhoseStateIsLostEverywhereCannotGoOn(t *testing.T) {
	_, _, broken := draftWithNoState(t)
	knownbug.ExpectLimit(t, broken, "neither a sound snapshot nor the log's first block")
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

// A rebuild cannot try every order of many chunks of one size.
func TestLooseChunksAreInTheOrderOfADamagedList(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	padded := *snapshot
	padded.Chunks = slices.Clone(snapshot.Chunks)
	for i := range byte(12) {
		padded.Chunks = append(padded.Chunks, state.NewChunk([]byte{i}))
	}
	dir := trimmedSurvivor(t, l, &padded)
	path := filepath.Join(dir, "snapshot")
	data, err := os.ReadFile(path)
	check(t, err)
	data[bytes.Index(data, snapshot.Chunks[0].Hash[:])] ^= 1
	check(t, os.WriteFile(path, data, 0o600))

	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	loose, err := f.LooseChunks()
	check(t, err)
	if !slices.EqualFunc(loose, padded.Chunks, func(a, b state.Chunk) bool { return a.Hash == b.Hash }) {
		t.Errorf("its %d chunks are not the list's %d, in order", len(loose), len(padded.Chunks))
	}
}
