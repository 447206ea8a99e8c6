package main

import (
	"slices"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func TestTwoHospitalsRemoveAThird(t *testing.T) {
	t.Parallel()
	const leaver = "hospital-03"
	c := startCluster(t, 3, 0)
	writer, err := c.ProfileFor(leaver)
	check(t, err)
	operator, err := c.OperatorFor(leaver)
	check(t, err)
	c.runWith(writer, "its order\n", "append --key ann").exits(cli.ExitDone)

	c.run("", "hospital remove hospital-3").exits(cli.ExitUsage, "check the spelling")
	c.run("", "hospital remove "+leaver+" --json").exits(cli.ExitDone).prints(`{"hospital":"hospital-03","seconded":false}` + "\n")
	c.runWith(writer, "its last order\n", "append --key ann").exits(cli.ExitDone)

	// With no spare its keys are refused, and its node keeps the seat.
	second, err := c.OperatorFor("hospital-02")
	check(t, err)
	c.runWith(second, "", "hospital remove "+leaver).exits(cli.ExitLater, "no live spare may take the roles of n3")
	c.awaitOutput("status", "the hospital of n3 is removed")
	later, err := c.SystemProfileFor(leaver, "enrolled-later")
	check(t, err)
	for _, profile := range []string{writer, later} {
		c.runWith(profile, "too late\n", "append --key ann").exits(cli.ExitFailed, "revoked")
		c.runWith(profile, "", "read --fresh").exits(cli.ExitFailed, "revoked")
	}
	c.runWith(operator, "", "member remove n1").exits(cli.ExitFailed, "revoked")

	_, err = c.Add(deadline(t))
	check(t, err)
	var status client.Status
	awaitMember := func(is func(admin.Member) bool) {
		t.Helper()
		for ctx := deadline(t); !slices.ContainsFunc(status.Members, is); check(t, ctx.Err()) {
			c.run("", "status --json").decodeStatus(&status)
		}
	}
	awaitMember(func(m admin.Member) bool { return m.Name == "n4" && m.Heartbeat != nil && m.Heartbeat.Alive })
	for ctx := deadline(t); c.run("", "hospital remove "+leaver).code != cli.ExitDone; check(t, ctx.Err()) { //nolint:revive // a starved spare may seem dead
	}
	awaitMember(func(m admin.Member) bool {
		return m.Name == "n3" && m.Barred && m.Standing == "released" && m.Successor == "n4"
	})
	check(t, c.Stop("n3"))
	c.run("another's order\n", "append --key ann").exits(cli.ExitDone)
	c.run("", "read --fresh --raw").exits(cli.ExitDone).prints("its order\nits last order\nanother's order\n")
}
