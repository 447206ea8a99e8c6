package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func TestTheStatusIsNotHealthyWhileAReplicaHasALastingFault(t *testing.T) {
	slowtest.Mark(t)
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Replicas: 1, Archive: "file://" + t.TempDir(), DieWithParent: true})
	replica, err := c.Node("n4")
	check(t, err)
	settings, err := config.Read(replica.Config)
	check(t, err)
	settings.RemoveStores()
	check(t, c.Stop("n4"))
	check(t, os.WriteFile(replica.Config, settings.Encode(), 0o600))
	check(t, c.Start(deadline(t), "n4"))
	c.run("order\n", "append").exits(cli.ExitDone)
	const problem = "set history.archive"
	for ctx := deadline(t); !strings.Contains(c.run("", "status --node n4").stdout, problem); time.Sleep(200 * time.Millisecond) {
		check(t, ctx.Err())
	}
	c.run("", "status --wait --timeout 10s").exits(cli.ExitLater)
	for ctx := deadline(t); ; time.Sleep(200 * time.Millisecond) {
		status := c.run("", "status")
		if strings.Contains(status.stdout, "kestrel status --node n4 says why") {
			if status.code == cli.ExitDone {
				t.Errorf("the cluster is called healthy:\n%s", status.stdout)
			}
			return
		} else if ctx.Err() != nil {
			t.Fatalf("n4 says to %s, and the status does not name it:\n%s", problem, status.stdout)
		}
	}
}
