package main

import (
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
)

func TestWhatARevokedNodeGaveWhileItWasCutOffCanBeImported(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Replicas: 1, DieWithParent: true})
	nodes, err := c.Nodes()
	check(t, err)
	acceptors, replica := nodes[:3], nodes[3]
	c.run("warfarin\n", "append --key ann").exits(cli.ExitDone)
	c.run("", "lookup ann --fresh --node "+replica.Name).exits(cli.ExitDone)
	plain := c.callNode(c.ProfilePath(), replica.Name)
	for ctx := deadline(t); ; check(t, ctx.Err()) { // such a caller is answered once the node has a second hospital's word for the block
		if _, err := plain.Lookup(ctx, &api.LookupRequest{Key: "ann"}); err == nil {
			break
		}
	}
	importing := "access import " + replica.Name + " " + replica.DataDir

	for _, n := range acceptors {
		check(t, c.Stop(n.Name))
	}
	_, err = plain.Lookup(deadline(t), &api.LookupRequest{Key: "ann", User: "dr-cut-off", Purpose: "round"})
	check(t, err)
	check(t, c.Stop(replica.Name))
	for _, n := range acceptors {
		check(t, c.Start(deadline(t), n.Name))
	}
	c.run("", importing).exits(cli.ExitUsage, "neither revoked nor released")
	c.runAs(c.hospitalOf(replica.Name), "revoke "+replica.Name).exits(cli.ExitDone)
	if report := c.run("", "access --key ann").exits(cli.ExitDone).stdout; strings.Contains(report, "dr-cut-off") {
		t.Fatalf("the node was not cut off:\n%s", report)
	}

	reader := c.enrol("officer", "reader")
	c.runWith(reader+"/profile.toml", "", importing).exits(cli.ExitFailed, "denied")
	c.run("", "access import n9 "+replica.DataDir).exits(cli.ExitUsage, "no records of a node named n9")
	for range 2 {
		c.run("", importing).exits(cli.ExitDone)
	}
	line, all := c.awaitDisclosure("ann", "the late lookup", func(d admin.Disclosure) bool { return d.User == "dr-cut-off" })
	missing := func(d admin.Disclosure) bool { return d.Kind == admin.RecordsMissing && d.Node == replica.Name }
	if !line.Late || line.Node != replica.Name || line.Count != 1 || !slices.ContainsFunc(all, missing) {
		t.Errorf("the report is %+v", all)
	}
	if lines := kestrel(t, "", "access", "export", replica.DataDir, "--key", "ann").exits(cli.ExitDone).stdout; !strings.Contains(lines, `"user":"dr-cut-off"`) {
		t.Errorf("the folder's lines are:\n%s", lines)
	}
}

func (c cluster) hospitalOf(node string) string {
	for _, m := range c.status().Members {
		if m.Name == node {
			return m.Hospital
		}
	}
	c.t.Fatalf("%s is no member", node)
	return ""
}
