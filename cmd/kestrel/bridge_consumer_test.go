package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
)

// orderFor appends an order to a facility, with a note by which a dispensary knows it.
func (c cluster) orderFor(facility, patient, note string) {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), "order")
	check(c.t, os.WriteFile(file, []byte(strings.Replace(hl7Message("RDE", note, patient, "NTE|"+note), "|SOUTH|", "|"+facility+"|", 1)), 0o600))
	c.run("", "append --key SECRET-"+patient+" --file "+file).exits(0)
}

func TestBridgeConsumerTakesOverACursorAndOutlivesItsMachine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.orderFor("SOUTH", "ann", "old")
	c.orderFor("SOUTH", "bob", "refused")
	var before, after dispensary
	before.refuse(func(note string) (string, bool) { return "AE", note == "refused" })
	cursor := filepath.Join(t.TempDir(), "cursor")
	old := c.bridge(c.ProfilePath(), "--deliver", listen(t, before.handle), "--cursor", cursor)
	old.reaches(hl7.Lag{Next: 2, Delivered: 1, Waiting: 1})

	command := "bridge mllp --order patient --consumer pharmacy --deliver " + listen(t, after.handle)
	c.run("", command+" --cursor "+cursor).exits(cli.ExitFailed, "another bridge is delivering")
	old.kill()
	c.run("", command+" --cursor "+cursor+"x").exits(cli.ExitFailed, "no cursor to take over")
	c.run("", command+" --cursor "+cursor).exits(cli.ExitFailed, "passed 1 messages")
	check(t, os.RemoveAll(cursor+".waiting"))

	after.refuse(func(note string) (string, bool) { return "AE", note == "order" })
	c.orderFor("SOUTH", "ann", "order")
	c.orderFor("SOUTH", "ann", "cancel")
	c.orderFor("SOUTH", "bob", "other")
	first, _ := c.instance(command + " --cursor " + cursor)
	await(t, "Bob's order passes Ann's", func() bool { return len(after.filed()) > 0 })
	after.has(t, "other")
	check(t, first.Process.Kill())
	check(t, os.RemoveAll(filepath.Dir(cursor)))
	after.refuse(nil)
	c.instance(command)
	c.caughtUp("pharmacy")
	after.has(t, "other", "order", "cancel")
	c.run("", command+" --type RDS").exits(cli.ExitUsage, "another filter")
}

func TestBridgeChoosesByAddresseeAndItsConsumerStopsAtARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	for _, facility := range []string{"SOUTH", "RIVERSIDE", "", "Riverside ^1.2.3^ISO", "RIVERSIDE2", "^1.2.9^ISO"} {
		c.orderFor(facility, "ann", "to "+facility)
	}
	want := []string{"to RIVERSIDE", "to Riverside ^1.2.3^ISO", "to ^1.2.9^ISO"}
	var byCursor, byConsumer dispensary
	const addressees = "--addressee=RIVERSIDE,1.2.9"
	c.bridge(c.ProfilePath(), "--deliver", listen(t, byCursor.handle), "--cursor", filepath.Join(t.TempDir(), "cursor"), addressees).reaches(hl7.Lag{Next: 6, Delivered: 3})
	byCursor.has(t, want...)

	command := "bridge mllp --consumer pharmacy --deliver " + listen(t, byConsumer.handle) + " " + addressees
	first, _ := c.instance(command)
	c.caughtUp("pharmacy")
	check(t, first.Process.Kill())
	c.backup()()
	c.orderFor("RIVERSIDE", "ann", "new")
	c.run("", command).exits(cli.ExitFailed, "may be lost", "--era 1")
	c.instance(command + " --era 1")
	c.caughtUp("pharmacy")
	byConsumer.has(t, append(want, "new")...)
}
