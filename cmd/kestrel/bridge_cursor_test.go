package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
)

// editCursor sets a field of a cursor, as an operator would.
func editCursor(t *testing.T, cursor, field string, position uint64) {
	t.Helper()
	var fields map[string]any
	saved, err := os.ReadFile(cursor)
	check(t, err)
	check(t, json.Unmarshal(saved, &fields))
	fields[field] = position
	saved, err = json.Marshal(fields)
	check(t, err)
	check(t, os.WriteFile(cursor, saved, 0o600))
}

func TestBridgeLosesNothingToAWrongFilterOrASecondBridge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	wantAck(t, c.inbound(c.ProfilePath()).insist(hl7Message("RDE", "m1", "ann", "NTE|warfarin")), "\rMSA|AA|")
	var d dispensary
	cursor := filepath.Join(t.TempDir(), "cursor")
	to := []string{"--deliver", listen(t, d.handle), "--cursor", cursor}
	command := "bridge mllp " + strings.Join(to, " ")

	c.run("", command+" --hospital mercey").exits(cli.ExitUsage, "has no node in this log")
	c.run("", command+" --hospital-has-no-node --hospital mercy,westfield").exits(cli.ExitUsage, "takes one name")
	c.run("", command+" --order log --connections 2").exits(cli.ExitUsage, "only one connection")
	if _, err := os.Stat(cursor); err == nil {
		t.Fatal("a command that was refused has made a cursor")
	}

	out := c.bridge(c.ProfilePath(), append(to, "--key", "SECRET-anne")...)
	out.reaches(hl7.Lag{Next: 1})
	c.run("", command+" --key SECRET-anne").exits(cli.ExitFailed, "another bridge is delivering")
	out.kill()

	for _, corrected := range []string{"", " --key SECRET-ann"} {
		c.run("", command+corrected).exits(cli.ExitFailed, `set "next_position" to 0`, `"from" to 1`)
	}
	editCursor(t, cursor, "next_position", 0)
	c.bridge(c.ProfilePath(), append(to, "--key", "SECRET-ann")...).reaches(hl7.Lag{Next: 1, Delivered: 1})
	d.has(t, "warfarin")
}

func TestByDefaultARefusedMessageHoldsUpOnlyItsPatient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	in := c.inbound(c.ProfilePath())
	for i, note := range []string{"ann", "ann-cancelled", "bob", "cy"} {
		patient, _, _ := strings.Cut(note, "-")
		wantAck(t, in.insist(hl7Message("RDE", fmt.Sprint("m", i), patient, "NTE|"+note)), "\rMSA|AA|")
	}
	for _, place := range [][]string{{"--cursor", filepath.Join(t.TempDir(), "cursor"), "--retry-every", "20ms"}, {"--consumer", "pharmacy"}} {
		var d dispensary
		var mended atomic.Bool
		passed := make(chan struct{})
		notePassed := sync.OnceFunc(func() { close(passed) })
		d.refuse(func(note string) (string, bool) {
			if note == "cy" {
				notePassed()
			}
			return "AE", note == "ann" && !mended.Load()
		})
		c.bridge(c.ProfilePath(), append(place, "--deliver", listen(t, d.handle))...)
		select {
		case <-passed:
		case <-deadline(t).Done():
			t.Fatalf("with %v, other patients' messages wait behind a refused one", place)
		}
		mended.Store(true)
		await(t, "the refused patient's messages are delivered", func() bool { return len(d.filed()) == 4 })
		d.has(t, "bob", "cy", "ann", "ann-cancelled")
	}
}

func TestBridgeKeepsTheLogsOrderIfAsked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	in := c.inbound(c.ProfilePath())
	for _, patient := range []string{"ann", "bob"} {
		wantAck(t, in.insist(hl7Message("RDE", "m1", patient, "NTE|"+patient)), "\rMSA|AA|")
	}
	var d dispensary
	d.refuse(func(note string) (string, bool) { return "AE", note == "ann" })
	to := []string{"--deliver", listen(t, d.handle), "--cursor", filepath.Join(t.TempDir(), "cursor"), "--retry-every", "20ms", "--order", "log"}
	for range 2 {
		out := c.bridge(c.ProfilePath(), to...)
		out.reaches(hl7.Lag{Next: 1, Entries: 1, Waiting: 1})
		out.kill()
	}
	d.has(t)
	d.refuse(nil)
	c.bridge(c.ProfilePath(), to...).reaches(hl7.Lag{Next: 2, Delivered: 2})
	d.has(t, "ann", "bob")
}
