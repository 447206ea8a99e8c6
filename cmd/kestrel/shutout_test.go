//go:build unix

package main

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

// A spare serves the whole log to any hospital's key, and may be an acceptor before the order ends.
func TestAKeyIsShutOutOfOtherHospitalsSparesToo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	path, err := c.ProfileFor("south")
	check(t, err)
	order := "shut-out " + filepath.Join(filepath.Dir(path), "certificate.pem")
	read := func(timeout string) outcome {
		return kestrel(t, "", "read", "--profile", path, "--node", "n4", "--timeout", timeout)
	}
	awaitTaken := func(order string) {
		await(t, "the spare takes the order", func() bool { // on a busy machine, the command's 5 s may not do
			var took struct{ At []string }
			_ = json.Unmarshal([]byte(c.runAs("south", order+" --json").stdout), &took)
			return slices.Contains(took.At, "n4")
		})
	}
	read("1m").exits(cli.ExitDone)
	awaitTaken(order)
	read("2s").exits(cli.ExitLater)
	awaitTaken(order + " --for 0")
	read("1m").exits(cli.ExitDone)
}
