package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func TestTheStatusNeverSaysToWaitForADeadNewcomer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	check(t, c.Kill("n4"))
	c.run("", "member replace n3=n4 --timeout 2s").exits(cli.ExitLater)
	var status client.Status
	await(t, "the leader has the replacement", func() bool {
		status = c.status()
		return status.Fresh && status.Node == status.Leader && status.Members[2].Standing == "leaving"
	})
	if advice := strings.Join(status.Advice, "\n"); status.Working || !strings.Contains(advice, "Start n4") || !strings.Contains(advice, "member cancel n3") {
		t.Errorf("the advice is %q", advice)
	}
	c.run("", "member cancel n3").exits(cli.ExitDone)
	c.run("", "member remove n3").exits(cli.ExitUsage, "genesis requires 3 acceptors")
	if actions := c.run("", "actions").exits(cli.ExitDone).stdout; !strings.Contains(actions, "remove n3; REFUSED") {
		t.Errorf("the actions are:\n%s", actions)
	}
}

func TestReplaceWaitsForANewcomerToBeAdmitted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.run("", "member replace n3=n44 --timeout 5s").exits(cli.ExitUsage, `no member is named "n44"`)
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	operator, err := client.Dial(deadline(t), profile, client.Options{})
	check(t, err)
	defer operator.Close()
	added := false
	_, err = operator.Replace(deadline(t), []client.Swap{{Old: "n3", New: "n4"}}, func(p client.Progress) {
		if !added && strings.Contains(p.Waiting, "no member is named") {
			_, err := c.Add(deadline(t))
			check(t, err)
			added = true
		}
	})
	if check(t, err); !added || !slices.Contains(c.status().Acceptors, "n4") {
		t.Error("it did not wait for n4")
	}
}

func TestSlipsAreMetWithTheirCures(t *testing.T) {
	dir := t.TempDir()
	run := func(line string) outcome {
		return kestrel(t, "", strings.Fields(strings.ReplaceAll(line, "DIR", dir))...)
	}
	run("stauts --profile p").exits(cli.ExitUsage, `did you mean "status"`)
	run("member repalce a=b --timeout 1s").exits(cli.ExitUsage, `did you mean "replace"`)
	run("status --timeout 1d").exits(cli.ExitUsage, "days as hours")
	run("--version").exits(cli.ExitDone).prints(run("version").stdout)

	run("consortium found --dir DIR/c --name Meridian").exits(cli.ExitDone)
	run("node init --dir DIR/a --name a --peer a:1 --client a:2 --retain 1TB --retain-age 30d --archive s3://orders/log").exits(cli.ExitDone)
	settings, err := config.Read(filepath.Join(dir, "a", "node.toml"))
	if check(t, err); settings.History.RetainAge != config.Age(720*time.Hour) || settings.History.RetainBytes != 1e12 || settings.History.Archive == "" {
		t.Errorf("the settings are %+v", settings.History)
	}
	run("consortium enrol --dir DIR/c --hospital mercy --rights node,seat DIR/a/request.json").exits(cli.ExitDone)
	run("profile init --dir DIR/b --name b").exits(cli.ExitDone)
	for _, slip := range []string{"mercyy", "mrecy", "marcy"} {
		run("consortium enrol --dir DIR/c --rights reader,scoped DIR/b/request.json --hospital "+slip).exits(cli.ExitUsage, `did you mean "mercy"`)
	}
	run("consortium enrol --dir DIR/c --rights reader,scoped DIR/b/request.json --hospital marcy --new-hospital").exits(cli.ExitDone)
}
