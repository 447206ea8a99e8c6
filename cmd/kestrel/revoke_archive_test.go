package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
)

func TestNoSeatedNodeIsRevokedWhileTheArchiveIsLost(t *testing.T) {
	archive := filepath.Join(t.TempDir(), "archive")
	check(t, os.Mkdir(archive, 0o700))
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Retain: 1 << 20, Archive: "file://" + archive, DieWithParent: true})
	c.run("first\n", "append").exits(cli.ExitDone)
	await(t, "the log counts on the archive", func() bool { return c.status().Archive.KeepFrom > 1 })
	check(t, os.Rename(archive, archive+".lost"))
	c.run("second\n", "append").exits(cli.ExitDone)
	await(t, "the loss is noticed", func() bool {
		status := c.status()
		return status.Tolerates == 1 && slices.Contains(status.Problems, "the archive needs attention")
	})
	c.runAs("hospital-01", "revoke n1").exits(cli.ExitUsage, "last copy")
}
