//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
)

// A drilledLog has one entry in each of four blocks.
type drilledLog struct {
	*ledgertest.Log
	t       *testing.T
	genesis string
}

func newDrilledLog(t *testing.T) drilledLog {
	t.Parallel()
	l := ledgertest.New(1, 3, 1)
	for i := range 4 {
		l.Append(fmt.Sprint("order ", i))
	}
	return drilledLog{l, t, saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis)}
}

func (l drilledLog) drill(code int, address string, more ...string) (r drillReport) {
	l.t.Helper()
	said := kestrel(l.t, "", append([]string{"archive", "drill", "--json", "--genesis", l.genesis, "file://" + address}, more...)...).exits(code)
	check(l.t, json.Unmarshal([]byte(said.stdout), &r))
	if r.Whole != (code == cli.ExitDone) {
		l.t.Errorf("it exits with %d, and says %s", code, said.stdout)
	}
	return r
}

// receiptsOf saves the receipts of all of a log's entries.
func receiptsOf(t *testing.T, l *ledgertest.Log) string {
	dir, head := t.TempDir(), l.Head()
	for position := range head.End() {
		saveJSON(t, fmt.Sprintf("%s/%d.json", dir, position), l.Receipt(position))
	}
	return dir
}

func fates(r drillReport) (all []recovery.ReceiptFate) {
	for _, miss := range r.Unrestored {
		all = append(all, miss.Fate)
	}
	return all
}

// filesIn returns the contents of every file, and nothing for each folder, by path.
func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		files[path] = string(data)
		return err
	}))
	return files
}

// damageBlock applies harm to each of the archive's objects of the given kinds that has the block of an entry.
func (l drilledLog) damageBlock(folder string, entry int, harm func(path string), kinds ...string) {
	height := l.Head().Height
	for l.Block(height).Count == 0 || int(l.Block(height).First) != entry {
		height--
	}
	whole := filesIn(l.t, folder)
	harmed := 0
	for _, kind := range kinds {
		paths := slices.Sorted(maps.Keys(whole))
		paths = slices.DeleteFunc(paths, func(path string) bool { return whole[path] == "" || !strings.Contains(path, "/"+kind+"/") })
		if len(paths) == int(l.Head().Height) { // one for each block, in order
			harm(paths[height-1])
			harmed++
		}
	}
	if harmed != len(kinds) {
		l.t.Fatalf("the archive is not laid out as expected: %q", slices.Sorted(maps.Keys(whole)))
	}
}

func TestADrillVerifiesEverythingAndLeavesNoTrace(t *testing.T) {
	l := newDrilledLog(t)
	folder, scratch := archiveFolder(t, l.Log), t.TempDir()
	before := filesIn(t, folder)
	r := l.drill(cli.ExitDone, folder, "--receipt", receiptsOf(t, l.Log), "--dir", scratch)
	if r.NextPosition != 4 || r.Entries != 4 || r.Bytes != 28 || r.Receipts != 4 || len(r.Unrestored) > 0 || r.Lost > 0 {
		t.Errorf("it reports %+v", r)
	}
	if !maps.Equal(before, filesIn(t, folder)) || len(filesIn(t, scratch)) != 1 {
		t.Error("it has changed the archive, or left patient data behind")
	}
	text := kestrel(t, "", "archive", "drill", "--genesis", l.genesis, "file://"+folder).exits(cli.ExitDone).stdout
	if !strings.Contains(text, "go on from position 4") || !strings.Contains(text, "No receipt was given") {
		t.Errorf("it says:\n%s", text)
	}
}

func TestADrillCountsWhatAStaleArchiveLacks(t *testing.T) {
	l := newDrilledLog(t)
	folder := archiveFolder(t, l.Log)
	l.Append("too late", "too late as well")
	r := l.drill(cli.ExitFailed, folder, "--receipt", receiptsOf(t, l.Log))
	if r.Lost != 2 || r.LostAtEnd != 2 || !slices.Equal(fates(r), []recovery.ReceiptFate{recovery.BeyondTheEnd, recovery.BeyondTheEnd}) {
		t.Errorf("it reports %+v", r)
	}
}

func TestADrillFindsAnEntryThatIsGoneOrHasRotted(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, path string){
		"gone": func(t *testing.T, path string) { check(t, os.Remove(path)) },
		"rotten": func(t *testing.T, path string) {
			data, err := os.ReadFile(path)
			check(t, err)
			data[len(data)/2] ^= 1
			check(t, os.Remove(path))
			saveBytes(t, path, data)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newDrilledLog(t)
			folder := archiveFolder(t, l.Log)
			l.damageBlock(folder, 1, func(path string) { harm(t, path) }, "bodies")
			r := l.drill(cli.ExitFailed, folder, "--receipt", receiptsOf(t, l.Log))
			if r.Lost == 0 || len(r.Unrestored) == 0 || r.Unrestored[0].Position != 1 || r.Entries+r.Lost != 4 {
				t.Errorf("it reports %+v", r)
			}
		})
	}
}

func TestADrillNamesAReceiptOfAnotherBranch(t *testing.T) {
	l := newDrilledLog(t)
	other := l.Fork()
	other.Append("50 mg")
	receipt := saveJSON(t, t.TempDir()+"/4.json", other.Receipt(4))
	l.Append("5 mg")
	if r := l.drill(cli.ExitFork, archiveFolder(t, l.Log), "--receipt", receipt); !slices.Equal(fates(r), []recovery.ReceiptFate{recovery.OnAnotherBranch}) {
		t.Errorf("it reports %+v", r)
	}
}

func TestADrillRefusesWhatIsNoArchiveOrNoReceipt(t *testing.T) {
	l := newDrilledLog(t)
	drill := []string{"archive", "drill", "--genesis", l.genesis}
	empty := t.TempDir()
	kestrel(t, "", append(drill, "file://"+empty)...).exits(cli.ExitFailed, "could not be restored")
	if len(filesIn(t, empty)) != 1 {
		t.Error("it has written to the empty place")
	}
	foreign := ledgertest.New(2, 3, 0)
	foreign.Append("of another log")
	kestrel(t, "", append(drill, "file://"+archiveFolder(t, l.Log), "--receipt", receiptsOf(t, foreign))...).exits(cli.ExitUsage, "not a receipt of this log")
}

func TestADrillOnARunningLogAndAfterARecovery(t *testing.T) {
	slowtest.Mark(t)
	d, receipts := newDisaster(t, 3, true), t.TempDir()
	l := drilledLog{t: t, genesis: d.GenesisPath()}
	folder := strings.TrimPrefix(d.options.Archive, "file://")
	d.run("first\n", "append --receipts "+receipts).exits(cli.ExitDone)
	await(t, "the entry is archived", d.archived(0, "first"))
	check(t, d.Down())
	stale := filepath.Join(t.TempDir(), "stale")
	check(t, os.CopyFS(stale, os.DirFS(folder)))
	d.up()
	d.run("given up\n", "append --receipts "+receipts).exits(cli.ExitDone)
	await(t, "the entry is archived", d.archived(1, "given up"))
	if r := l.drill(cli.ExitDone, folder, "--receipt", receipts); r.Entries != 2 || r.Receipts != 2 {
		t.Errorf("it reports %+v", r)
	}
	await(t, "the second store has both entries", func() bool {
		return kestrel(t, "", "archive", "read", "--genesis", l.genesis, "--receipt", receipts+"/1.json", "file://"+d.OwnStoreDir()).code == cli.ExitDone
	})
	l.drill(cli.ExitDone, d.OwnStoreDir(), "--receipt", receipts)
	d.run("", "status --wait").exits(cli.ExitDone)

	d.strike()
	check(t, os.RemoveAll(d.OwnStoreDir()))
	check(t, os.Mkdir(d.OwnStoreDir(), 0o700))
	check(t, os.RemoveAll(folder))
	check(t, os.Rename(stale, folder))
	d.restore()
	d.run("in its place\n", "append").exits(cli.ExitDone)
	await(t, "the new era is archived", d.archived(1, "in its place"))
	if r := l.drill(cli.ExitDone, folder, "--receipt", receipts); r.Era != 1 || !slices.Equal(fates(r), []recovery.ReceiptFate{recovery.AlreadyOrphaned}) {
		t.Errorf("it reports %+v", r)
	}
}
