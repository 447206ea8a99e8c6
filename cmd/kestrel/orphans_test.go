package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
)

func TestOrphansPassesOverNoSourceInSilence(t *testing.T) {
	d := newDisaster(t, 3, true)
	gathered := t.TempDir()
	receipts := filepath.Join(gathered, "receipts")
	d.run("first\n", "append --receipts "+receipts).exits(cli.ExitDone)
	check(t, d.Down())
	d.restore()
	list := func(source string) outcome {
		return d.run("", "orphans --out "+filepath.Join(t.TempDir(), "lists")+" "+source)
	}
	list(t.TempDir()).exits(cli.ExitUsage, "no data folder and no receipt")
	list(strings.TrimPrefix(d.options.Archive, "file://")).exits(cli.ExitDone)

	check(t, os.WriteFile(filepath.Join(gathered, "n2.tar"), nil, 0o600))
	list(gathered).exits(cli.ExitDone, "passed over", "n2.tar")

	link := filepath.Join(gathered, "linked")
	check(t, os.Symlink(receipts, link))
	list(gathered).exits(cli.ExitUsage, "link to a folder")
	list(link).exits(cli.ExitDone)

	check(t, os.Remove(link))
	check(t, os.Mkdir(filepath.Join(gathered, "not-mounted"), 0o700))
	list(gathered).exits(cli.ExitUsage, "not-mounted")
}

func TestARecoverySaysThatTheArchiveWasLeftOut(t *testing.T) {
	d := newDisaster(t, 3, true)
	const warning = "THE LOG HAS AN ARCHIVE"
	d.run("first\n", "append").exits(cli.ExitDone)
	await(t, "the entry is archived", func() bool {
		return kestrel(t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", d.options.Archive).stdout != ""
	})
	d.run("second\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, d.Down())
	sign := []string{"--nodes", "n1,n2,n3", "--keep", d.node("n1").DataDir, "--dry-run"}
	if out := d.consortium("recover", sign...).exits(cli.ExitDone).stdout; !strings.Contains(out, warning) {
		t.Errorf("without the archive: %s", out)
	}
	if out := d.consortium("recover", append(sign, "--archive", d.options.Archive)...).exits(cli.ExitDone).stdout; strings.Contains(out, warning) {
		t.Errorf("with the archive: %s", out)
	}
}

func TestOrphansListsWhatIsLeftOfALogThatCannotGoOn(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, d.Down())
	lists := filepath.Join(t.TempDir(), "lists")
	kestrel(t, "", "orphans", "--genesis", d.GenesisPath(), "--out", lists, d.node("n1").DataDir).exits(cli.ExitDone, "No node is asked")
	wantOneOrphan(t, lists, "first", recovery.Unknown)
}

func wantOneOrphan(t *testing.T, lists, payload string, fate recovery.Fate) {
	t.Helper()
	var orphan recovery.Orphan
	data, err := os.ReadFile(filepath.Join(lists, "hospital-01.jsonl"))
	if check(t, errors.Join(err, json.Unmarshal(data, &orphan))); string(orphan.Payload) != payload || orphan.Fate != fate {
		t.Errorf("the orphans are %s", data)
	}
}

// The new era archives other blocks at the same heights.
func TestOrphansListsWhatOnlyTheArchiveHad(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 3, true)
	awaitArchived := func(want string) {
		await(t, "the entries are archived", func() bool {
			return kestrel(t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", d.options.Archive).stdout == want
		})
	}
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Down())
	backup := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(backup, os.DirFS(d.node("n2").DataDir)))
	d.up()
	d.run("given up\n", "append").exits(cli.ExitDone)
	awaitArchived("kept\ngiven up\n")
	d.strike()

	var r restored
	d.consortium("recover", "--json", "--keep", backup, "--nodes", "n1,n2,n3").decode(&r)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, "--history", backup, r.Recovery).exits(cli.ExitDone)
	}
	d.up()
	d.run("after\n", "append").exits(cli.ExitDone).prints("1\n")
	awaitArchived("kept\nafter\n")
	lists := filepath.Join(t.TempDir(), "lists")
	d.run("", "orphans --out "+lists+" "+d.options.Archive).exits(cli.ExitDone)
	wantOneOrphan(t, lists, "given up", recovery.Lost)
}
