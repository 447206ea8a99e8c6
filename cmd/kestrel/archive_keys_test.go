package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/shares"
	"example.com/kestrel/internal/tools/cli"
)

const plantedPatient, plantedDrug = "patient-7f3a9c51", "xylometazoline-4b8e"

func startSealing(t *testing.T, o dev.Options) (d *storesDrill, main, second frailStore) {
	slowtest.Mark(t)
	t.Parallel()
	main, second = frailFolder(t), frailFolder(t)
	o.Dir, o.Acceptors, o.Retain, o.DieWithParent = t.TempDir(), 3, 1<<20, true
	o.Archive, o.Stores = main.address, map[string]string{"second": second.address}
	return &storesDrill{disaster: disaster{startClusterWith(t, o), o}}, main, second
}

// plant appends an order on the patient, and looks the patient up, so that there is a record of access too.
func (d *storesDrill) plant(main frailStore) {
	d.run(plantedDrug+"\n", "append --key "+plantedPatient).exits(cli.ExitDone)
	d.orders = append(d.orders, plantedDrug+"\n")
	d.mustFindPatient()
	await(d.t, "a store has a record of access", func() bool {
		paths, _ := filepath.Glob(strings.TrimPrefix(main.address, "file://") + "/*/records/*/*/*/[0-9]*")
		return len(paths) > 0
	})
}

func (d *storesDrill) mustFindPatient() {
	d.t.Helper()
	if found := d.run("", "lookup "+plantedPatient).exits(cli.ExitDone).stdout; !strings.Contains(found, plantedDrug) {
		d.t.Fatalf("a lookup of the patient gives %q", found)
	}
}

// leaks returns which of the patient, the drug and the patient's hash are in some object of a store.
func leaks(t *testing.T, store frailStore) (found []string) {
	hash := pack.HashKey(plantedPatient)
	secrets := map[string][]byte{"patient": []byte(plantedPatient), "drug": []byte(plantedDrug), "hash": hash[:8]}
	check(t, filepath.WalkDir(strings.TrimPrefix(store.address, "file://"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, _ := os.ReadFile(path) // an upload's temporary file may have gone
		for what, secret := range secrets {
			if bytes.Contains(data, secret) && !slices.Contains(found, what) {
				found = append(found, what)
			}
		}
		return nil
	}))
	slices.Sort(found)
	return found
}

func (d *storesDrill) mustNotLeak(stores ...frailStore) {
	d.t.Helper()
	for _, store := range stores {
		if found := leaks(d.t, store); len(found) > 0 {
			d.t.Fatalf("%s has in the clear: %v", store.address, found)
		}
	}
}

// offline runs a command of `kestrel archive` on one store.
func (d *storesDrill) offline(command string, store frailStore, flags ...string) outcome {
	return kestrel(d.t, "", append([]string{"archive", command, "--genesis", d.GenesisPath(), store.address}, flags...)...)
}

func (d *storesDrill) mustOpen(store frailStore, keys ...string) {
	d.t.Helper()
	d.offline("read", store, append(keys, "--raw")...).exits(cli.ExitDone).prints(strings.Join(d.orders, ""))
}

func (d *storesDrill) awaitKey(number int) {
	d.t.Helper()
	d.whileAppending(fmt.Sprint("the log has key ", number), func(a *admin.ArchiveStatus) bool { return a.LogKeys >= number && !a.LogKeyDue })
}

// splitArchiveKey leaves the trial's archive key only as five shares, as a real consortium has it.
func (d *storesDrill) splitArchiveKey() (paths []string) {
	whole := filepath.Join(d.options.Dir, "consortium", setup.ArchiveKeyFile)
	text, err := os.ReadFile(whole)
	check(d.t, err)
	key, _ := logkey.ParseArchiveKey(text)
	half := key.Public()
	all, err := shares.Split(key.Secret(), shares.Label{Log: "trial", Holds: shares.ArchiveKey, Public: fmt.Sprintf("%x", half[:])}, []string{"a", "b", "c", "d", "e"}, 3)
	check(d.t, err)
	dir := d.t.TempDir()
	for _, share := range all {
		paths = append(paths, filepath.Join(dir, share.FileName()))
		check(d.t, os.WriteFile(paths[len(paths)-1], share.Encode(), 0o600))
	}
	check(d.t, os.Remove(whole))
	return paths
}

func TestASealedLogIsRestoredFromOneStoreAfterEveryNodeAndTwoSharesAreDestroyed(t *testing.T) {
	d, main, second := startSealing(t, dev.Options{Sealed: true})
	left := d.splitArchiveKey()[2:]
	enough, tooFew := strings.Join(left, ","), strings.Join(left[:2], ",")
	d.plant(main)
	d.agree("archive", "rotate")
	d.awaitKey(2)
	d.awaitWhole()
	d.mustNotLeak(main, second)

	d.offline("read", main).exits(cli.ExitFailed, "is sealed under", "--shares")
	d.offline("read", main, "--shares", tooFew).exits(cli.ExitUsage, "needs 3 shares")
	d.mustOpen(main, "--keys", d.node("n3").DataDir)
	d.mustOpen(second, "--shares", enough)
	unlocked := filepath.Join(t.TempDir(), "keys")
	d.offline("unlock", main, "--shares", enough, "--out", d.GenesisPath()).exits(cli.ExitUsage, "has no log keys")
	d.offline("unlock", main, "--shares", enough, "--out", unlocked).exits(cli.ExitDone)
	d.mustOpen(second, "--keys", unlocked)
	audit := []string{"audit", "--genesis", d.GenesisPath(), "--out", t.TempDir() + "/proof.json", main.address}
	kestrel(t, "", audit...).exits(cli.ExitDone, "passed over")
	if said := kestrel(t, "", append(audit, "--keys", unlocked)...).exits(cli.ExitDone).stderr; strings.Contains(said, "passed over") {
		t.Errorf("an audit with the keys says: %s", said)
	}

	d.strike()
	main.wipe()
	d.offline("drill", second).exits(cli.ExitFailed, "is sealed under")
	d.offline("drill", second, "--shares", enough).exits(cli.ExitDone)
	restore := []string{"dev", "restore", "--give-up", "10m", "--json", "--dir", d.options.Dir}
	if o := kestrel(t, "", append(restore, "--declare-lost")...); o.code == cli.ExitDone || !strings.Contains(o.stderr, "is sealed under") {
		t.Fatalf("a restore with no key exits %d: %s", o.code, o.stderr)
	}
	var r restored
	if kestrel(t, "", append(restore, "--shares", enough)...).decode(&r); r.Next != len(d.orders) {
		t.Fatalf("the log goes on at position %d, and %d orders were acknowledged", r.Next, len(d.orders))
	}
	d.up()
	d.mustRead()
	d.mustFindPatient()
	d.awaitKey(3) // the era's own
	d.awaitWhole()
	d.mustOpen(main, "--shares", enough)
	d.mustNotLeak(main, second)
}

func TestLogKeysOutliveTheLeaderAndEveryAcceptor(t *testing.T) {
	d, main, second := startSealing(t, dev.Options{Sealed: true, Spares: 3, Replicas: 1, Scoped: 1})
	d.plant(main)
	d.pushOffTheNodes()

	d.agree("archive", "rotate")
	leader := d.status().Leader
	check(t, d.Kill(leader))
	d.awaitKey(2)
	check(t, d.Start(deadline(t), leader))
	for i := 1; i <= 3; i++ {
		d.appendOrders(5)
		d.run("", fmt.Sprintf("member replace n%d=n%d", i, i+3)).exits(cli.ExitDone)
	}
	d.agree("revoke", filepath.Join(filepath.Dir(d.node("n7").Config), "certificate.pem"))
	d.awaitKey(3)
	keysOf := func(node string) logkey.Ring {
		text, _ := os.ReadFile(filepath.Join(d.node(node).DataDir, logkey.File)) // a node may have none
		return logkey.Parse(text)
	}
	d.awaitStatus("the stores have every order", func() {}, func(s *client.Status) bool { return s.Archive.LagSeconds == 0 })
	if revoked, scoped := keysOf("n7"), keysOf("n8"); len(revoked) != 2 || len(scoped) != 0 {
		t.Fatalf("of 3 log keys, the revoked replica has %d and the scoped node %d", len(revoked), len(scoped))
	}
	check(t, d.Kill("n1", "n2", "n3", "n7"))
	d.mustRead()

	check(t, d.Stop("n5"))
	check(t, os.Remove(filepath.Join(d.node("n5").DataDir, logkey.File)))
	check(t, d.Start(deadline(t), "n5"))
	await(t, "the node has its keys again", func() bool {
		if a := d.status().Archive; a != nil && slices.ContainsFunc(a.Stores, func(s admin.StoreStatus) bool { return s.DamagedBlocks > 0 }) {
			t.Fatalf("a store is called damaged: %+v", a)
		}
		return len(keysOf("n5")) >= 3
	})
	d.run("", "read --fresh --raw --node n5").prints(strings.Join(d.orders, ""))
	if log, _ := os.ReadFile(d.node("n5").LogFile); bytes.Contains(log, []byte("damaged")) || bytes.Contains(log, []byte("has lost")) {
		t.Errorf("the node without its keys has logged:\n%s", log)
	}
	await(t, "one node's keys open every order", func() bool {
		return d.offline("read", second, "--raw", "--keys", d.node("n5").DataDir).stdout == strings.Join(d.orders, "")
	})
	d.mustNotLeak(main, second)
}

func TestAnOldArchiveIsSealedByFillingNewStores(t *testing.T) {
	d, main, _ := startSealing(t, dev.Options{})
	d.plant(main)
	d.pushOffTheNodes()
	if found := leaks(t, main); len(found) != 3 {
		t.Fatalf("the search finds only %v in a store in the clear", found)
	}
	d.run("", "archive rotate").exits(cli.ExitUsage, "in the clear")
	dealt := t.TempDir()
	d.consortium("archive-key", "--out", dealt).exits(cli.ExitDone)
	d.consortium("archive-key", "--out", dealt).exits(cli.ExitUsage, "never overwritten")
	d.run("", "archive seal "+filepath.Join(dealt, "custodian-1.archive.share")).exits(cli.ExitUsage, "is not the signed public half")
	d.agree("archive", "seal", filepath.Join(dealt, logkey.PublicFile))
	d.awaitKey(1)
	if caveats := d.awaitWhole().Caveats; !slices.ContainsFunc(caveats, func(s string) bool { return strings.Contains(s, "entries in the clear") }) {
		t.Errorf("the status has the caveats %q", caveats)
	}
	d.mustOpen(main, "--shares", dealt)

	third, fourth := frailFolder(t), frailFolder(t)
	d.addAddress("third", third)
	d.addAddress("fourth", fourth)
	for _, command := range []string{"add third", "add fourth", "drop main", "drop second"} {
		d.agree(strings.Fields("archive " + command)...)
	}
	d.whileAppending("the old stores are dropped", func(a *admin.ArchiveStatus) bool { return len(a.Stores) == 2 })

	replaced := t.TempDir()
	d.consortium("archive-key", "--out", replaced).exits(cli.ExitDone)
	d.agree("archive", "seal", filepath.Join(replaced, logkey.PublicFile))
	d.awaitKey(2)
	d.awaitWhole()
	d.mustNotLeak(third, fourth)
	d.mustRead()
	d.offline("read", third, "--shares", dealt).exits(cli.ExitFailed, "is sealed under")
	d.mustOpen(third, "--shares", replaced)
	d.offline("drill", fourth, "--shares", replaced).exits(cli.ExitDone)
}

func TestANewConsortiumIsSealedUnlessItDeclines(t *testing.T) {
	dir := t.TempDir()
	run := runIn(t, dir)
	for name, sealed := range map[string]bool{"usual": true, "declined --unsealed": false} {
		run("consortium found --name Meridian --dir DIR/" + name).exits(cli.ExitDone)
		name, _, _ = strings.Cut(name, " ")
		run = runIn(t, filepath.Join(dir, name))
		run("node init --dir DIR/n1 --name n1 --peer localhost:7401 --client localhost:7400").exits(cli.ExitDone)
		run("consortium enrol --dir DIR --hospital mercy --rights node,seat DIR/n1/request.json").exits(cli.ExitDone)
		run("consortium genesis --dir DIR --acceptors n1").exits(cli.ExitDone)
		_, err := os.Stat(filepath.Join(dir, name, "issued", "n1", logkey.PublicFile))
		dealt, _ := shares.In(filepath.Join(dir, name, setup.SharesDir), shares.ArchiveKey)
		if (err == nil) != sealed || (len(dealt) == 5) != sealed {
			t.Errorf("the %s consortium has %d shares of an archive key, and its node's file gives %v", name, len(dealt), err)
		}
		run = runIn(t, dir)
	}
}

func TestARecoveryRecordsAgainAKeyWhoseBlockItGivesUp(t *testing.T) {
	d, _, _ := startSealing(t, dev.Options{Sealed: true, Scoped: 1})
	d.awaitKey(1)
	d.awaitWhole()
	check(t, d.Stop("n2"))
	d.agree("archive", "rotate")
	d.awaitStatus("the log has a second key", func() {}, func(s *client.Status) bool { return s.Archive.LogKeys == 2 })
	newer := filepath.Join(t.TempDir(), "newer")
	check(t, d.Kill("n1", "n3"))
	check(t, os.Rename(filepath.Join(d.node("n1").DataDir, logkey.File), newer))
	d.strike("n2")
	check(t, os.Remove(filepath.Join(d.node("n2").DataDir, logkey.File)))

	restore := []string{"--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3", "--give-up", "10m", "--give-up-pending"}
	d.consortium("recover", restore...).exits(cli.ExitUsage, "was not given", "--lost-key")
	d.consortium("recover", append(restore, "--keys", newer)...).exits(cli.ExitDone)
	file := filepath.Join(d.options.Dir, "consortium", "recovery-1")
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, file).exits(cli.ExitDone)
	}
	text, err := os.ReadFile(newer)
	check(t, err)
	forScoped, err := os.ReadFile(filepath.Join(filepath.Dir(file), "scoped-recovery-1"))
	check(t, err)
	for _, held := range logkey.Parse(text) {
		if _, err := os.Stat(filepath.Join(d.node("n4").DataDir, logkey.File)); err == nil || bytes.Contains(forScoped, held.Key[:]) {
			t.Fatal("the recovery gives a scoped node a log key")
		}
	}
	d.up()
	d.awaitKey(3) // the first, the one that was given up, and the era's own
	d.awaitWhole()
	d.mustRead()
}
