package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func TestAnAnchorIsSignedOnceEveryNodeHasMoved(t *testing.T) {
	d := newDisaster(t, 3, false)
	addresses, err := dev.ReserveAddresses(d.options.Dir, 6)
	check(t, err)
	for i, name := range []string{"n1", "n2", "n3"} {
		d.move(name, addresses[2*i:])
	}
	check(t, d.Stop("n4"))

	// A client saves the addresses only if two hospitals have listed them in time. The last resort asks with this reader too.
	await(t, "the registrar knows the new addresses", func() bool {
		d.consortium("anchor", "--timeout", "1m", "--addresses", addresses[1]).exits(cli.ExitDone)
		reader, err := d.Consortium().Reader()
		check(t, err)
		return slices.Contains(reader.Addresses, addresses[3])
	})
	d.consortium("anchor", "--timeout", "1m").exits(cli.ExitDone)

	request, err := enrol.NewRequest("ward", enrol.NewKey(), enrol.NewP256Key(), nil)
	check(t, err)
	check(t, d.Consortium().Enrol(request, "north", []string{"reader"}))
	profile, err := os.ReadFile(filepath.Join(d.Consortium().Issued("ward"), setup.ProfileFile))
	check(t, err)
	if !strings.Contains(string(profile), addresses[3]) {
		t.Errorf("a new profile has only the old addresses:\n%s", profile)
	}
}

func TestANewProfileComesWithTheLastAnchoredCharter(t *testing.T) {
	d := newDisaster(t, 3, false)
	check(t, d.Stop("n1"))
	check(t, d.Start(t.Context(), "n1"))
	await(t, "a profile has a charter with its age", func() bool {
		d.consortium("anchor", "--timeout", "1m").exits(cli.ExitDone)
		profile, err := d.OperatorFor(fmt.Sprint("hospital-", time.Now().UnixNano()))
		check(t, err)
		status := kestrel(t, "", "status", "--profile", profile)
		return strings.Contains(status.stdout, "This profile begins with the groups of round")
	})
}
