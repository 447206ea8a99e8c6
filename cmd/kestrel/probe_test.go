package main

import (
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestARecoveryDoesNotTakeARefusalForSilence(t *testing.T) {
	d := newDisaster(t, 3, false)
	backup := d.replaceRoot()
	d.up()
	d.run("second\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, d.Stop("n1"))

	// The backup's root key enrols a reader that the nodes do not know.
	d.recoverFrom(backup, "--new-root", "--dry-run").exits(cli.ExitFailed, "could not be asked", "n2", "n3")
	d.recoverFrom(backup, "--new-root", "--dry-run", "--despite", "n2,n3,n4").exits(cli.ExitDone)
}

// The spare has missed the era, and so lists the other nodes for a caller that they turn away.
func TestARecoveryDoesNotTakeANodeThatIsListedForOneThatAnswered(t *testing.T) {
	d := newDisaster(t, 3, false)
	backup := d.replaceRootOf("n1", "n2", "n3")
	for _, name := range []string{"n2", "n3", "n4"} {
		check(t, d.Start(deadline(t), name))
	}
	d.recoverFrom(backup, "--new-root", "--dry-run", "--despite", "n4").exits(cli.ExitFailed, "could not be asked", "n2", "n3")
}
