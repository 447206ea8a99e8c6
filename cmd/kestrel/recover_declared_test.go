//go:build unix

package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/cli"
)

func TestEntriesBeforeADeclaredLossOutliveTheNodeThatHadThem(t *testing.T) {
	slowtest.Mark(t)
	for _, rots := range []string{"bodies", "outlines"} {
		t.Run(rots, func(t *testing.T) {
			d := newDisaster(t, 1, false)
			key := d.appendAroundTwoLosses()
			if hash := pack.HashKey(key); rots == "outlines" {
				d.passACheckpoint()
				check(t, d.Down())
				zero(t, filepath.Join(d.node("n1").DataDir, "segments", "*"), hash[:])
			} else {
				check(t, d.Down())
				d.rotPacks(key)
			}
			d.declareAndReplace(0)
		})
	}
}

// A node that has copied its history has a certificate for only some blocks.
func TestEntriesBetweenTwoDeclaredLossesOfACopiedHistoryAreKept(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	d := declareTwoLossesOfACopiedHistory(t, "bodies")
	o := d.options
	d.run("", "member replace --timeout 2m n2=n3").exits(cli.ExitDone)
	d.run("", "read --fresh --last 1 --node n3").exits(cli.ExitDone)
	check(t, d.Down())
	check(t, os.RemoveAll(filepath.Dir(d.node("n2").Config)))
	kestrel(t, "", "dev", "restore", "--dir", o.Dir).exits(cli.ExitDone) // a later recovery keeps them too
	d.up()
	for at, want := range map[int]string{0: "first", 2: "third", 4: "fifth"} {
		d.run("", fmt.Sprint("read --raw --limit 1 --from ", at)).exits(cli.ExitDone).prints(want + "\n")
	}
}

// declareTwoLossesOfACopiedHistory returns a running cluster with no archive, whose one acceptor is n2. Either bodies or outlines have rotted.
func declareTwoLossesOfACopiedHistory(t *testing.T, rots string) disaster {
	o := dev.Options{Dir: t.TempDir(), Acceptors: 1, Spares: 2, DieWithParent: true}
	d := disaster{startClusterWith(t, o), o}
	key := d.appendAroundTwoLosses()
	d.passACheckpoint()
	d.run("", "member replace --timeout 2m n1=n2").exits(cli.ExitDone)
	check(t, d.Down())
	check(t, errors.Join(os.RemoveAll(filepath.Dir(d.node("n1").Config)), os.RemoveAll(d.node("n3").DataDir)))
	if hash := pack.HashKey(key); rots == "outlines" {
		zero(t, filepath.Join(d.node("n2").DataDir, "segments", "*"), hash[:])
	} else {
		d.rotPacks(key)
	}
	kestrel(t, "", "dev", "restore", "--declare-lost", "--dir", o.Dir).exits(cli.ExitDone)
	check(t, os.RemoveAll(d.node("n3").DataDir))
	d.up()
	return d
}

func TestAnArchiveThatIsAddedAfterADeclaredLossIsGivenEverySoundEntry(t *testing.T) {
	slowtest.Mark(t)
	for _, rots := range []string{"bodies", "outlines"} {
		t.Run(rots, func(t *testing.T) {
			t.Parallel()
			d := declareTwoLossesOfACopiedHistory(t, rots)
			d.wantEntriesAroundTwoLosses()
			address := "file://" + t.TempDir()
			d.rollSettings(func(f *config.File) {
				f.History.Archive, f.History.Copies, f.History.DeletableArchive = address, 1, new(true)
			}, "n3", "n2")
			d.awaitWholeStores("main")
			d.options.Archive = address
			for at, want := range map[int]string{0: "first", 2: "third", 4: "fifth"} {
				await(t, want+" is archived", d.archived(at, want))
			}
			d.run("", "member replace --timeout 2m n2=n3").exits(cli.ExitDone)
			check(t, d.Stop("n2"))
			d.wantEntriesAroundTwoLosses()
		})
	}
}

// wantEntriesAroundTwoLosses reads them in each form of page: as spans, as outlines and as a selection.
func (d disaster) wantEntriesAroundTwoLosses() {
	d.t.Helper()
	origin := " --hospital " + d.dial().Hospital()
	for _, flags := range []string{"", origin} {
		d.run("", "read --raw --timeout 1m"+flags).exits(cli.ExitFailed, "position 2").prints("first\n")
		d.run("", "read --raw --timeout 1m --from 2"+flags).exits(cli.ExitFailed, "position 4").prints("third\n")
	}
	d.run("", "read --raw --timeout 1m --from 4 --limit 1").exits(cli.ExitDone).prints("fifth\n")
}

func TestEntriesBeforeADeclaredLossAreArchived(t *testing.T) {
	slowtest.Mark(t)
	archiveAroundTwoLosses(t, func(d disaster) { d.declareAndReplace(1) })
}

func TestARestoreFromTheArchiveGoesPastARecentDeclaredLoss(t *testing.T) {
	slowtest.Mark(t)
	d := archiveAroundTwoLosses(t, func(d disaster) { d.declare() }) // a replacement would bring a checkpoint of its own
	d.run("sixth\n", "append").exits(cli.ExitDone)
	await(t, "the archive has the last entry, and a snapshot", func() bool {
		snapshots, err := filepath.Glob(filepath.Join(strings.TrimPrefix(d.options.Archive, "file://"), "*/snapshots/*/*/*/*-*-1-*"))
		check(t, err)
		return len(snapshots) > 0 && d.archived(6, "sixth")()
	})
	d.strike()
	var r restored
	kestrel(t, "", "dev", "restore", "--json", "--give-up", "1h", "--dir", d.options.Dir).decode(&r)
	if r.Next != 7 {
		t.Fatalf("the archive has position 6, and the restore goes on from position %d", r.Next)
	}
	d.up()
	for at, want := range map[int]string{5: "fifth", 6: "sixth"} {
		d.run("", fmt.Sprint("read --raw --limit 1 --from ", at)).exits(cli.ExitDone).prints(want + "\n")
	}
}

// archived returns a condition: that the archive has an entry at a position.
func (d disaster) archived(at int, want string) func() bool {
	return func() bool {
		read := kestrel(d.t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", "--from", fmt.Sprint(at), d.options.Archive)
		return strings.HasPrefix(read.stdout, want)
	}
}

// archiveAroundTwoLosses declares two entries lost that the archive never had, and requires that it gets those before each.
func archiveAroundTwoLosses(t *testing.T, declare func(disaster)) disaster {
	t.Parallel()
	o := dev.Options{Dir: t.TempDir(), Acceptors: 3, Spares: 1, DieWithParent: true, Archive: "file://" + t.TempDir()}
	d := disaster{startClusterWith(t, o), o}
	d.run("archived\n", "append").exits(cli.ExitDone)
	await(t, "the entry is archived", d.archived(0, "archived"))
	await(t, "the log has recorded its archive", func() bool { s := d.status(); return s.Archive != nil && s.Archive.KeepFrom > 1 })
	away := map[string]string{}
	for _, folder := range []string{strings.TrimPrefix(o.Archive, "file://"), d.OwnStoreDir()} {
		away[folder] = filepath.Join(t.TempDir(), "away")
		check(t, os.Rename(folder, away[folder]))
	}
	key := d.appendAroundTwoLosses()
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, d.Down())
	for folder, moved := range away {
		check(t, os.RemoveAll(folder))
		check(t, os.Rename(moved, folder))
	}
	d.rotPacks(key)
	declare(d)
	await(t, "the first sound entry is archived", d.archived(1, "first"))
	await(t, "the second sound entry is archived", d.archived(3, "third"))
	return d
}

func TestALaterRecoveryNeedsTheBlocksBeforeADeclaredLoss(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 1, false)
	key := d.appendAroundTwoLosses()
	check(t, d.Down())
	d.rotPacks(key)
	d.declareAndReplace(0)
	d.passACheckpoint()
	check(t, d.Down())
	check(t, os.RemoveAll(filepath.Dir(d.node("n1").Config)))
	check(t, filepath.WalkDir(d.node("n2").DataDir, func(path string, _ fs.DirEntry, err error) error { // it may be in a pack, in its block, or both
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("third")) {
			zero(t, path, []byte("third"))
		}
		return err
	}))
	kestrel(t, "", "dev", "restore", "--dir", d.options.Dir).exits(cli.ExitFailed, "declare them lost")
	kestrel(t, "", "dev", "restore", "--declare-lost", "--dir", d.options.Dir).exits(cli.ExitDone)
	d.up()
	d.run("", "read --raw --limit 1").exits(cli.ExitDone).prints("first\n")
	d.run("", "read --from 2").exits(cli.ExitFailed, "position 4")
}

func TestTheOutlineOfADeclaredLossOutlivesTheNodeThatHadIt(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 1, false)
	d.run("before\n", "append --key anna").exits(cli.ExitDone)
	key := d.appendAroundTwoLosses()
	d.run("after\n", "append --key anna").exits(cli.ExitDone)
	d.passACheckpoint() // or the newcomer might replay the lost blocks
	check(t, d.Down())
	d.rotPacks(key)
	newcomer := d.declare()
	d.run("", "member replace --timeout 2m n1="+newcomer).exits(cli.ExitDone)
	check(t, d.Stop("n1"))
	d.run("", "read --timeout 1m --key anna --raw").exits(cli.ExitDone).prints("before\nafter\n")
	d.run("", "lookup --timeout 1m anna --node "+newcomer).exits(cli.ExitDone) // it fails unless the history is complete
}

// The holes are below the last checkpoint, so the restart replays the block that writes them off.
func TestANodeRestartsInAnEraThatDeclaredALoss(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 1, false)
	key := d.appendAroundTwoLosses()
	d.passACheckpoint()
	check(t, d.Down())
	d.rotPacks(key)
	kestrel(t, "", "dev", "restore", "--declare-lost", "--dir", d.options.Dir).exits(cli.ExitDone)
	d.up()
	d.run("in the new era\n", "append").exits(cli.ExitDone)
	check(t, d.Down())
	d.up()
	d.run("after the restart\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --raw --from 1105").exits(cli.ExitDone).prints("in the new era\nafter the restart\n")
	d.run("", "read --raw").exits(cli.ExitFailed, "position 2").prints("first\n")
}

// appendAroundTwoLosses appends five entries, and returns the key of the second and the fourth.
// Their payloads have the key in the middle, and can neither be compressed nor ride in a block.
func (d disaster) appendAroundTwoLosses() (key string) {
	key = rand.Text()
	payload := make([]byte, 600<<10)
	rand.Read(payload)
	copy(payload[1<<10:], key)
	c := d.dial()
	w, err := c.NewWriter(deadline(d.t))
	check(d.t, err)
	for _, sound := range []string{"first", "third"} {
		d.run(sound+"\n", "append").exits(cli.ExitDone)
		_, err := w.Append(deadline(d.t), key, payload)
		check(d.t, err)
	}
	d.run("fifth\n", "append").exits(cli.ExitDone)
	check(d.t, c.Close())
	return key
}

// passACheckpoint makes enough blocks that a recovery need not replay those before.
func (d disaster) passACheckpoint() {
	w, err := d.dial().NewWriter(deadline(d.t))
	for range 1100 {
		check(d.t, err)
		_, err = w.Append(deadline(d.t), "", []byte("later"))
	}
}

func (d disaster) rotPacks(key string) {
	zero(d.t, filepath.Join(d.options.Dir, "n*", "data", "packs", "*", "*"), []byte(key))
}

// declare recovers the log and starts it. It returns the name of a spare that has no entries.
func (d disaster) declare() string {
	newcomer := fmt.Sprint("n", d.options.Acceptors+1)
	check(d.t, os.RemoveAll(d.node(newcomer).DataDir))
	kestrel(d.t, "", "dev", "restore", "--declare-lost", "--dir", d.options.Dir).exits(cli.ExitDone)
	check(d.t, os.RemoveAll(d.node(newcomer).DataDir)) // or the recovery itself would have given it the entries
	d.up()
	return newcomer
}

// declareAndReplace recovers the log, replaces n1, and reads the five entries from its newcomer.
func (d disaster) declareAndReplace(first int) {
	newcomer := d.declare()
	d.run("", "member replace --timeout 2m n1="+newcomer).exits(cli.ExitDone)
	check(d.t, d.Stop("n1"))
	for offset, want := range map[int]string{0: "first", 2: "third", 4: "fifth"} {
		d.run("", fmt.Sprint("read --raw --limit 1 --node ", newcomer, " --from ", first+offset)).exits(cli.ExitDone).prints(want + "\n")
	}
	d.run("", fmt.Sprint("read --raw --from ", first)).exits(cli.ExitFailed, fmt.Sprint("position ", first+2)).prints("first\n")
	d.run("", fmt.Sprint("read --from ", first+1)).exits(cli.ExitFailed, fmt.Sprint("position ", first+2))
}
