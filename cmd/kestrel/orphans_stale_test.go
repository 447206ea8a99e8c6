//go:build unix

package main

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

// An idle spare has not followed the era, so its evidence has no recovery.
func TestOrphansTakesNoIdleSparesWordForTheEra(t *testing.T) {
	d := newDisaster(t, 1, false)
	d.run("first\n", "append").exits(cli.ExitDone)
	check(t, d.Down())
	d.restore()
	await(t, "the spare has the era", func() bool {
		o := d.orphansIn("--node n2 " + d.ProfilePath() + ".kept")
		if strings.Contains(o.stderr, "has not gone on from a recovery") {
			t.Fatal(o.stderr)
		}
		return o.code == cli.ExitDone
	})
}
