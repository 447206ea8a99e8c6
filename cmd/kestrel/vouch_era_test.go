//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

func TestAVouchBeginsAnEraOfNewNodesOfWhichOneIsAway(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 3, true)
	d.run("kept\n", "append").exits(cli.ExitDone)
	await(t, "the entry is archived", func() bool {
		return kestrel(t, "", "archive", "read", "--genesis", d.GenesisPath(), "--raw", d.options.Archive).stdout != ""
	})
	d.strike()
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		check(t, os.RemoveAll(filepath.Dir(d.node(name).Config)))
	}
	kestrel(t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--dir", d.options.Dir).exits(cli.ExitDone)
	nodes, err := d.Nodes()
	check(t, err)
	var addresses string
	for _, n := range nodes[:2] {
		check(t, d.Start(deadline(t), n.Name))
		addresses += strings.TrimPrefix(n.ClientURL, "https://") + "\n"
	}
	check(t, os.WriteFile(d.ProfilePath()+".members", []byte(addresses), 0o600))
	check(t, os.RemoveAll(d.ProfilePath()+".kept"))
	d.run("", "vouch "+nodes[0].Name+" "+nodes[1].Name).exits(cli.ExitDone)
	d.run("", "read --fresh --raw").exits(cli.ExitDone).prints("kept\n")
}
