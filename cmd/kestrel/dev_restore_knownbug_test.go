//go:build unix

package main

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/tools/cli"
)

func TestKnownBugDevRestoreGivesUpAcknowledgedEntriesUnasked(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("proved by the client's kept folder\n", "append").exits(cli.ExitDone)
	d.strike("n2")
	var broken error
	if kestrel(t, "", "dev", "restore", "--dir", d.options.Dir).code == cli.ExitDone {
		broken = errors.New("it signs an era with no --give-up")
	}
	knownbug.Expect(t, broken, "no --give-up")
}
