package main

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/console"
)

// awaitMetrics reads a node's metrics, as an eager reader, until they have the lines.
func (c *cluster) awaitMetrics(name string, lines ...string) (metrics string) {
	node, err := c.Node(name)
	check(c.t, err)
	await(c.t, fmt.Sprintf("%s has the metrics %q", name, lines), func() bool {
		req, err := http.NewRequestWithContext(deadline(c.t), http.MethodGet, node.MetricsURL+"?probe", nil)
		check(c.t, err)
		res, err := http.DefaultClient.Do(req)
		check(c.t, err)
		defer res.Body.Close()
		body, err := io.ReadAll(res.Body)
		check(c.t, err)
		metrics = string(body)
		return !slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(metrics, "\nkestrel_"+line+"\n") })
	})
	return metrics
}

func TestEachKindOfNodeProbesItsServiceAndLeavesNoEntry(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Spares: 1, Replicas: 1, Scoped: 1, DieWithParent: true})
	scoped := scopedCluster{c, c.Scoped()[0]}
	light, err := c.EnrolLight(scoped.scoped.Hospital)
	check(t, err)
	check(t, c.Start(deadline(t), light))
	gateway, err := c.AddGateway(deadline(t))
	check(t, err)
	scoped.awaitStore(c.callNode(scoped.scoped.Profile, light))
	c.run("first\n", "append --key ann --node n1").exits(cli.ExitDone)

	const spare, replica = "n4", "n5"
	c.awaitMetrics(spare)
	for name, feeds := range map[string]int{"n2": 0, replica: 1, scoped.scoped.Node: 1, light: 1, gateway.Name: 0} {
		metrics := c.awaitMetrics(name, `probes_total{probe="lookup"} 1`)
		for _, want := range []string{
			`probes_total{probe="append"} 1`, fmt.Sprintf(`probes_total{probe="feed"} %d`, feeds), "append_refusals_total 0", "append_wait_seconds_count 0",
			`probe_failing{probe="append"} 0`, `probe_failing{probe="feed"} 0`, `probe_failing{probe="lookup"} 0`,
		} {
			if !strings.Contains(metrics, "\nkestrel_"+want+"\n") {
				t.Errorf("%s lacks %s: %q", name, want, regexp.MustCompile(`\nkestrel_probe.*`).FindAllString(metrics, -1))
			}
		}
	}
	c.awaitMetrics(spare, `probes_total{probe="append"} 0`, "packs_signed_total 0")
	c.run("second\n", "append --key ann").exits(cli.ExitDone)
	c.run("", "read --fresh --raw").exits(cli.ExitDone).prints("first\nsecond\n")
	scoped.runScoped("", "read --fresh --raw --node "+light).exits(cli.ExitDone).prints("")
	await(t, "the status calls the light node light", func() bool {
		return regexp.MustCompile(`(?s)1 of 1 light nodes are up.*\n` + light + ` [^\n]* light +up`).MatchString(c.run("", "status").stdout)
	})

	check(t, c.Kill("n2", "n3"))
	c.awaitMetrics("n1", `probe_failing{probe="append"} 1`, `probe_failures_total{probe="append"} 1`)
}

func TestTheStatusAndTheConsoleShowAHospitalWithNoNode(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Replicas: 1, DieWithParent: true})
	const problem = "hospital-04 has no node that is up: start n4"
	check(t, c.Kill("n4"))
	await(t, "the status names the hospital", func() bool {
		status := c.run("", "status")
		return strings.Contains(status.stdout, problem) && status.code == cli.ExitFailed
	})
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	page, err := console.Start(deadline(t), anyLoopbackPort, profile, client.Options{})
	check(t, err)
	defer page.Close()
	t.Run("console", func(t *testing.T) { browse(t, page.URL, problem, ">no node<", "1 of 1 answer", " ms</td>") })

	check(t, c.Start(deadline(t), "n4"))
	check(t, c.WaitHealthy(deadline(t)))
}
