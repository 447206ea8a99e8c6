//go:build unix

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/birthmark"
	"example.com/kestrel/internal/tools/cli"
)

// awaitRound waits until a store has an object under groups/ whose folder's name begins so.
func (c cluster) awaitRound(address, folder string) {
	await(c.t, "the store has the round", func() bool {
		objects, _ := filepath.Glob(strings.TrimPrefix(address, "file://") + "/*/groups/" + folder + "*/*/*/*-*")
		return len(objects) > 0
	})
}

func TestTwoHospitalsWaiveAStoreThatHoldsUpARelease(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 3, true)
	d.awaitRound(d.options.Archive, "0")
	d.awaitRound(d.Stores()[dev.OwnStore], "0")
	folder := strings.TrimPrefix(d.options.Archive, "file://")
	check(t, os.Rename(folder, filepath.Join(t.TempDir(), "away")))
	check(t, os.WriteFile(folder, nil, 0o600))

	await(t, "the status gives the command", func() bool {
		d.run("", "member replace n1=n4 --timeout 3s").exits(cli.ExitLater)
		return strings.Contains(d.run("", "status").stdout, "operators of two hospitals run kestrel archive waive main")
	})
	d.operate("north", "archive waive third").exits(cli.ExitUsage, "lists no store")
	d.operate("north", "archive waive main").succeeds("Not yet changed")
	await(t, "the status shows the ask", func() bool {
		return strings.Contains(d.run("", "status").stdout, "north has asked for `kestrel archive waive main`")
	})
	d.operate("south", "archive waive main").succeeds("released without the store main")
	d.run("", "member replace n1=n4").exits(cli.ExitDone)
}

func TestARestoredLogIsWitnessedAndStopsAnImageOfTheEraBefore(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 1, true)
	d.run("first\n", "append").exits(cli.ExitDone)
	d.awaitInStore(d.options.Archive, "first\n")
	d.strike("n1")
	n1 := d.node("n1")
	home, image := filepath.Dir(n1.Config), filepath.Join(t.TempDir(), "image")
	check(t, exec.CommandContext(t.Context(), "cp", "-a", home, image).Run())

	d.restore()
	for range 2 { // the era's first start, and a cold start within it
		d.up()
		d.run("next\n", "append").exits(cli.ExitDone)
		d.awaitRound(d.options.Archive, "era")
		d.strike("n1", "n2")
	}

	check(t, os.RemoveAll(home))
	check(t, os.Rename(image, home))
	check(t, birthmark.Make(filepath.Join(home, "birthmark")))
	check(t, d.Start(deadline(t), "n1"))
	await(t, "the image knows that it is old", func() bool {
		log, err := os.ReadFile(n1.LogFile)
		check(t, err)
		return strings.Contains(string(log), `has caught up" round=1:`)
	})
}
