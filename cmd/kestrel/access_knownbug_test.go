package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/tools/cli"
)

func TestKnownBugACallThatIsPassedOnIsListedTwice(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.run("order\n", "append --key ann").exits(cli.ExitDone)
	gateway, err := c.AddGateway(deadline(t))
	check(t, err)
	log := api.NewLogClient(twinClient(t, filepath.Dir(c.ProfilePath())), gateway.ClientURL)
	user, tries := "", 0
	await(t, "the gateway gives the order", func() bool {
		tries++
		user = fmt.Sprint("dr-", tries) // so that one call has this user
		res, err := log.Lookup(deadline(t), &api.LookupRequest{Key: "ann", User: user, Purpose: "care"})
		return err == nil && len(res.Entries) > 0
	})
	c.awaitDisclosure("ann", "the gateway's line", func(d admin.Disclosure) bool { return d.User == user && d.Node == gateway.Name })
	_, lines := c.awaitDisclosure("ann", "a line that names the gateway", func(d admin.Disclosure) bool { return d.User == user && d.Via == gateway.Name })
	var broken error
	if lines = slices.DeleteFunc(lines, func(d admin.Disclosure) bool { return d.User != user }); len(lines) != 1 {
		broken = fmt.Errorf("one lookup has %d lines: %+v", len(lines), lines)
	}
	knownbug.Expect(t, broken, "one lookup has 2 lines")
}
