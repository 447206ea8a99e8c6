package main

import (
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func TestARevokedLeaversDiskIsNotCalledFree(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f, _ := archiveOnly(t, faults.Options{Spares: 1})
	var revoked string
	await(t, "n1 is revoked", func() bool { // the guard refuses while another node lags
		revoked = f.run("", "revoke", "n1").stdout
		return strings.HasPrefix(revoked, "Revoked")
	})
	replaced := f.run("", "member", "replace", "n1=n4")
	replaced.exits(cli.ExitDone)
	for _, said := range []string{revoked, replaced.stdout} {
		if !strings.Contains(said, "until `kestrel archive read` has passed") {
			t.Errorf("the operator is told only: %s", said)
		}
	}
}

// A revocation cannot wait for a reading, and no node takes entries from a revoked one.
func TestARevocationTakesNoLastCopyThoughAStoreLosesEveryEntry(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f, orders := archiveOnly(t, faults.Options{})
	f.reconfigure("n1", keepAll)
	await(t, "n1 has copied it all", func() bool { return cluster{t: t}.metric(f.node("n1"), "held_from_height") == 1 })
	f.reconfigure("n1", func(s *config.File) { s.RemoveStores() }) // as when its credentials are withdrawn
	await(t, "n1 is revoked", func() bool { return strings.HasPrefix(f.run("", "revoke", "--force", "n1").stdout, "Revoked") })
	await(t, "n2 knows of that", func() bool { return f.run("order\n", "append", "--node", "n2").code == cli.ExitDone })
	for _, object := range f.ArchivedBodies() {
		check(t, os.Remove(object))
	}
	f.mustRead(orders, "--node", "n2")
}
