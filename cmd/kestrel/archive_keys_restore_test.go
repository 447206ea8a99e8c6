package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// startNodes starts the three acceptors, and does not wait for health.
func (d *storesDrill) startNodes() {
	var starting sync.WaitGroup // each may wait for the others
	for _, name := range []string{"n1", "n2", "n3"} {
		starting.Go(func() {
			if err := d.Start(deadline(d.t), name); err != nil {
				d.t.Error(err)
			}
		})
	}
	starting.Wait()
}

// recoverNodes brings the three acceptors into an era.
func (d *storesDrill) recoverNodes(file string) {
	for _, name := range []string{"n1", "n2", "n3"} {
		kestrel(d.t, "", "node", "recover", "--config", d.node(name).Config, filepath.Join(d.options.Dir, "consortium", file)).exits(cli.ExitDone)
	}
}

// awaitAdvice waits until the status says how to give the log its archive key. Meanwhile no store may be given the patient.
func (d *storesDrill) awaitAdvice(advice string, stores ...frailStore) {
	d.t.Helper()
	d.awaitStatus("the status names "+advice, func() { d.mustNotLeak(stores...) }, func(s *client.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, "must be sealed") && strings.Contains(p, advice) })
	})
}

// A join by an earlier release leaves that file out, and so may a hand that fills a secret.
func TestNodesThatLackTheArchiveKeysFileStoreNothingInTheClear(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	main, second := frailFolder(t), frailFolder(t)
	o := dev.Options{Dir: t.TempDir(), Acceptors: 3, Retain: 1 << 20, DieWithParent: true, Sealed: true}
	o.Archive, o.Stores = main.address, map[string]string{"second": second.address}
	check(t, dev.Create(o))
	made, err := dev.Open(o.Dir)
	check(t, err)
	t.Cleanup(func() { check(t, made.Down()) })
	d := &storesDrill{disaster: disaster{cluster{made, t}, o}}
	files, _ := filepath.Glob(filepath.Join(o.Dir, "n?", logkey.PublicFile))
	for _, path := range files {
		check(t, os.Rename(path, path+".aside"))
	}
	d.startNodes()
	d.run(plantedDrug+"\n", "append --timeout 1m --key "+plantedPatient).exits(cli.ExitDone)
	d.orders = append(d.orders, plantedDrug+"\n")
	await(t, "the nodes have made both stores' folders", func() bool {
		return !slices.ContainsFunc([]frailStore{main, second}, func(s frailStore) bool {
			_, err := os.Stat(strings.TrimPrefix(s.address, "file://"))
			return err != nil
		})
	})
	d.awaitAdvice(logkey.PublicFile, main, second)

	check(t, d.Down())
	for _, path := range files {
		check(t, os.Rename(path+".aside", path))
	}
	d.up()
	d.awaitWhole()
	d.mustNotLeak(main, second)
	d.mustOpen(main, "--keys", d.node("n1").DataDir)
}

func TestARestoreTakesTheSharesOfBothKeysHoweverTheyAreGiven(t *testing.T) {
	d, main, _ := startSealing(t, dev.Options{Sealed: true})
	d.plant(main)
	former, stale := strings.Join(d.splitArchiveKey(), ","), filepath.Join(t.TempDir(), "stale")
	d.offline("unlock", main, "--shares", former, "--out", stale).exits(cli.ExitDone)
	ofArchive, ofRecovery, whole := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "key.pem")
	d.consortium("archive-key", "--out", ofArchive).exits(cli.ExitDone)
	d.consortium("split", "--out", ofRecovery).exits(cli.ExitDone)
	check(t, os.Rename(filepath.Join(d.options.Dir, "consortium", setup.RecoveryKeyFile), whole))
	d.agree("archive", "seal", filepath.Join(ofArchive, logkey.PublicFile))
	d.awaitKey(2)
	d.awaitWhole()
	d.strike()

	// The store has the key, so no one may be led to give it up.
	for _, keys := range [][]string{{"--keys", stale}, {"--shares", former}} {
		if said := d.offline("drill", main, keys...).exits(cli.ExitFailed, "is sealed under", "--shares").stderr; strings.Contains(said, "--lost-key") {
			t.Errorf("with %s, a drill says: %s", keys[0], said)
		}
	}

	recoveryFiles, _ := filepath.Glob(ofRecovery + "/*[123].recovery.share")
	archiveFiles, _ := filepath.Glob(ofArchive + "/*[345].archive.share")
	restore := []string{"--archive", main.address, "--nodes", "n1,n2,n3", "--give-up", "10m"}
	d.consortium("recover", append(restore, "--key", whole, "--shares", ofRecovery)...).exits(cli.ExitUsage, ".archive.share")
	for _, keys := range [][]string{
		{"--key", whole, "--shares", ofArchive},
		{"--shares", ofRecovery + "," + ofArchive},
		{"--shares", strings.Join(slices.Concat(recoveryFiles, archiveFiles), ",")},
	} {
		d.consortium("recover", slices.Concat(restore, keys)...).exits(cli.ExitDone)
	}
	d.recoverNodes("recovery-3")
	d.up()
	d.mustRead()
}

func TestARestoreThatGivesUpTheSealStoresNothingInTheClear(t *testing.T) {
	d, main, second := startSealing(t, dev.Options{})
	d.awaitWhole()
	check(t, d.Stop("n2"))
	dealt := t.TempDir()
	d.consortium("archive-key", "--out", dealt).exits(cli.ExitDone)
	seal := []string{"archive", "seal", filepath.Join(dealt, logkey.PublicFile)}
	d.agree(seal...)
	d.awaitStatus("the log has a key", func() {}, func(s *client.Status) bool { return s.Archive.LogKeys == 1 })
	newer := filepath.Join(t.TempDir(), "newer")
	check(t, d.Kill("n1", "n3"))
	check(t, os.Rename(filepath.Join(d.node("n1").DataDir, logkey.File), newer))
	d.strike("n2")

	said := d.consortium("recover", "--keep", d.node("n2").DataDir, "--keys", newer, "--nodes", "n1,n2,n3", "--give-up", "10m", "--give-up-pending").exits(cli.ExitDone).stdout
	if !strings.Contains(said, "kestrel archive seal") {
		t.Errorf("the recovery does not say that it undoes the seal: %s", said)
	}
	d.recoverNodes("recovery-1")
	d.startNodes()
	d.run(plantedDrug+"\n", "append --timeout 1m --key "+plantedPatient).exits(cli.ExitDone)
	d.orders = append(d.orders, plantedDrug+"\n")
	d.awaitAdvice("kestrel archive seal", main, second)
	d.agree(seal...)
	d.awaitKey(2)
	d.awaitWhole()
	d.mustNotLeak(main, second)
	d.mustOpen(second, "--shares", dealt)
}

// No node and no source has a log key or the seal's block. Only the consortium's folder knows that there was an archive key.
func TestNodesWithNoLogKeyStoreNothingInTheClearAfterARestoreGivesUpTheSeal(t *testing.T) {
	d, main, second := startSealing(t, dev.Options{})
	d.awaitWhole()
	check(t, d.Stop("n2"))
	dealt := t.TempDir()
	d.consortium("archive-key", "--out", dealt).exits(cli.ExitDone)
	seal := []string{"archive", "seal", filepath.Join(dealt, logkey.PublicFile)}
	d.agree(seal...)
	check(t, d.Kill("n1", "n3"))
	d.strike("n2")

	d.consortium("recover", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3", "--give-up", "10m", "--give-up-pending").exits(cli.ExitDone)
	d.recoverNodes("recovery-1")
	d.startNodes()
	d.run(plantedDrug+"\n", "append --timeout 1m --key "+plantedPatient).exits(cli.ExitDone)
	d.orders = append(d.orders, plantedDrug+"\n")
	d.awaitAdvice("kestrel archive seal", main, second)
	d.agree(seal...)
	d.awaitKey(1)
	d.awaitWhole()
	d.mustNotLeak(main, second)
	d.mustOpen(second, "--shares", dealt)
}
