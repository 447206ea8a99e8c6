package main

import (
	"regexp"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestStatusShowsADeadGatewayAndFailsWhenNotHealthy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	gateway, err := c.AddGateway(deadline(t))
	check(t, err)
	shows := func(pattern string) (o outcome) {
		await(t, "the status shows "+pattern, func() bool {
			o = c.run("", "status")
			return regexp.MustCompile(pattern).MatchString(o.stdout)
		})
		return o
	}
	shows(`(?s)^Healthy.*1 of 1 gateways are up\..*gateway only +up`).exits(cli.ExitDone)
	check(t, c.Kill(gateway.Name))
	shows(`(?s)0 of 1 gateways are up; not ` + gateway.Name + `.*gateway only +DOWN`)

	check(t, c.Kill("n3"))
	shows(`^NOT HEALTHY. One more failure`).exits(cli.ExitFailed, "not healthy")
	c.run("", "status --json").exits(cli.ExitDone)
}

func TestTheDemoDoesNotTickAMiss(t *testing.T) {
	for ratio, want := range map[float64]string{0.827: "✗ One second fell to 82.7%", 0.8999: "✗ One second fell to 89.9%", 0.9: "✓ No second fell below 90.0%"} {
		var story strings.Builder
		(&narrator{out: &story}).judgeWindow(ratio, 20)
		if !strings.Contains(story.String(), want) {
			t.Errorf("the demo says %q, want %q", story.String(), want)
		}
	}
}

func TestWording(t *testing.T) {
	afterRecovery := ledger.Round{Generation: ledger.Generation(0).NextEra() + 1, Number: 3}
	if got := afterRecovery.String(); got != "1:1.3" {
		t.Errorf("a round of era 1 is %s", got)
	}
	if table := describeMembers(&client.Status{Members: []client.Member{{Standing: "released"}}}); !strings.Contains(table, "Not shown: 1 released.") {
		t.Errorf("the table is:\n%s", table)
	}
	if help := kestrel(t, "", "node", "init", "--help").exits(cli.ExitDone).stdout; !strings.Contains(help, "(default for ever)\n") {
		t.Errorf("the help is:\n%s", help)
	}
}
