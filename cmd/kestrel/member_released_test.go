package main

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/faults"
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
