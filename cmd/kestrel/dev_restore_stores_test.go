//go:build unix

package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
)

func TestADevClusterIsRestoredFromItsSecondStoreWhenAllElseIsLost(t *testing.T) {
	d := newDisaster(t, 3, true)
	d.run("first\nsecond\n", "append").exits(cli.ExitDone)
	read := []string{"archive", "read", "--raw", "--genesis", d.GenesisPath(), d.Stores()[dev.OwnStore]}
	for ctx := deadline(t); kestrel(t, "", read...).stdout != "first\nsecond\n"; time.Sleep(100 * time.Millisecond) {
		check(t, ctx.Err())
	}
	d.strike()
	check(t, os.RemoveAll(strings.TrimPrefix(d.options.Archive, "file://")))
	var r struct {
		Next    int `json:"next_position"`
		LeftOut int `json:"stores_left_out"`
	}
	kestrel(t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--json", "--dir", d.options.Dir).exits(cli.ExitDone).decode(&r)
	if r.Next != 2 || r.LeftOut != 1 {
		t.Errorf("the log goes on at position %d, with %d stores left out", r.Next, r.LeftOut)
	}
}
