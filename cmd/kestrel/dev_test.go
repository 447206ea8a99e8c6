package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestDevCommands(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "cluster")
	run := func(line string) outcome {
		return kestrel(t, "", append(strings.Fields("dev "+line), "--json", "--dir", dir)...)
	}
	nodes := func() []map[string]any {
		var status struct{ Nodes []map[string]any }
		run("status").decode(&status)
		return status.Nodes
	}
	running := func(want string) {
		t.Helper()
		var names []string
		for _, n := range nodes() {
			if n["pid"] != 0.0 {
				names = append(names, n["name"].(string))
			}
		}
		if got := strings.Join(names, " "); got != want {
			t.Fatalf("running: %q, want %q", got, want)
		}
	}

	run("status").exits(cli.ExitUsage, "holds no cluster")
	run("up --acceptors 0").exits(cli.ExitUsage, "1 to 31 acceptors")
	run("up --retain lots").exits(cli.ExitUsage, "256MiB")
	run("up --archive /mnt").exits(cli.ExitUsage, "file:///PATH")

	t.Cleanup(func() { run("down") })
	run("up --acceptors 1 --spares 1").exits(cli.ExitDone)
	first := nodes()[0]
	for _, path := range []any{first["config"], first["data_dir"], filepath.Join(dir, "profile.toml"), filepath.Join(dir, "genesis.json")} {
		_, err := os.Stat(path.(string))
		check(t, err)
	}
	if !strings.HasPrefix(first["client_url"].(string), "https://") || !strings.HasSuffix(first["metrics_url"].(string), "/metrics") {
		t.Errorf("n1 is %v", first)
	}

	var added map[string]any
	if run("add").decode(&added); added["name"] != "n3" {
		t.Errorf("added %v", added)
	}
	run("stop n2").exits(cli.ExitDone)
	run("stop n9").exits(cli.ExitUsage, "n1 to n3")
	running("n1 n3")
	run("down").exits(cli.ExitDone)
	run("start n2").exits(cli.ExitDone)
	running("n2")
	run("up").exits(cli.ExitDone)
	running("n1 n2 n3")
}
