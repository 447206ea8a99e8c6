package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/slowtest"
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
func TestKnownBugNoOneServesARevokedNodesLastCopy(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f, _ := archiveOnly(t, faults.Options{Replicas: 1})
	f.reconfigure("n4", keepAll)
	await(t, "the replica has copied it all", func() bool { return cluster{t: t}.metric(f.node("n4"), "held_from_height") == 1 })
	await(t, "n4 is revoked", func() bool { return strings.HasPrefix(f.run("", "revoke", "n4").stdout, "Revoked") })
	f.awaitStatus("every acceptor knows of that", func(s *client.Status) bool { return s.Healthy })
	check(t, os.Remove(f.ArchivedBodies()[0]))
	var broken error
	if o := f.run("", "read", "--raw", "--limit", "1", "--node", "n1", "--timeout", "5s"); o.stdout == "" {
		broken = errors.New("the first order cannot be read: " + o.stderr)
	}
	knownbug.Expect(t, broken, "cannot be read")
}
