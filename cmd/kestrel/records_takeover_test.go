package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/tools/cli"
)

func TestNoLeaverIsReleasedWhileTheNewcomersLackItsRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	var obstacles []string
	for _, name := range []string{"n4", "n5"} {
		n, err := c.Node(name)
		check(t, err)
		check(t, c.Stop(name))
		folder := filepath.Join(n.DataDir, disclosure.Folder)
		check(t, os.RemoveAll(folder))
		check(t, os.WriteFile(folder, nil, 0o600))
		check(t, c.Start(deadline(t), name))
		obstacles = append(obstacles, folder)
	}
	replaced := make(chan outcome, 1)
	go func() { replaced <- c.run("", "member replace n1=n4 n2=n5") }()
	// Each status commits a block, and a release needs only one in the new round.
	for ctx, seen := deadline(t), 0; seen < 20; check(t, ctx.Err()) {
		var status client.Status
		c.run("", "status --json").decodeStatus(&status)
		if len(replaced) > 0 {
			t.Fatalf("the replacement has ended: %+v", <-replaced)
		}
		copying := func(problem string) bool {
			return strings.HasPrefix(problem, "n4") && strings.Contains(problem, "copying history")
		}
		if slices.Contains(status.Acceptors, "n5") && slices.ContainsFunc(status.Problems, copying) {
			seen++
		}
	}
	for _, obstacle := range obstacles {
		check(t, os.Remove(obstacle))
	}
	(<-replaced).exits(cli.ExitDone)
}
