package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func TestKnownBugTheStatusIsHealthyWhileAReplicaHasProblems(t *testing.T) {
	options := dev.Options{Dir: t.TempDir(), Acceptors: 3, Replicas: 1, Archive: "file://" + t.TempDir(), DieWithParent: true}
	options.Configure = func(name string, f *config.File) error {
		if name == "n4" {
			f.History.Archive = ""
		}
		return nil
	}
	c := startClusterWith(t, options)
	c.run("order\n", "append").exits(cli.ExitDone)
	const problem = "set history.archive"
	for ctx := deadline(t); !strings.Contains(c.run("", "status --node n4").stdout, problem); time.Sleep(200 * time.Millisecond) {
		check(t, ctx.Err())
	}
	var broken error
	if status := c.run("", "status --wait"); status.code == cli.ExitDone {
		broken = fmt.Errorf("n4 says to %s, and the cluster is called healthy:\n%s", problem, status.stdout)
	}
	knownbug.Expect(t, broken, "is called healthy")
}
