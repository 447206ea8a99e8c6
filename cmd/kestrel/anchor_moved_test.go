package main

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/dev"
)

func TestKnownBugNoAnchorOnceEveryNodeHasMoved(t *testing.T) {
	d := newDisaster(t, 3, false)
	addresses, err := dev.ReserveAddresses(d.options.Dir, 6)
	check(t, err)
	for i, name := range []string{"n1", "n2", "n3"} {
		d.move(name, addresses[2*i:])
	}
	check(t, d.Stop("n4"))

	var broken error
	if anchor := d.consortium("anchor", "--timeout", "3s"); anchor.code != cli.ExitDone {
		broken = errors.New(anchor.stderr)
	}
	knownbug.Expect(t, broken, "the cluster is unavailable")
}
