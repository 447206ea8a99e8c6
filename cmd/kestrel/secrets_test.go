package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestNoMessageRepeatsASecret(t *testing.T) {
	const vectorGenesis = "../../testdata/vectors/genesis.json"
	dir := t.TempDir()
	secrets := filepath.Join(dir, "credentials")
	check(t, os.WriteFile(secrets, []byte("[default]\naws_secret_access_key = hunter\n"), 0o600))
	commands := []string{"status --profile " + secrets, "node run --config " + secrets}
	for _, address := range []string{"s3://me:hunter@orders/x", "s3://me:a/hunter@b@orders", "s3://orders?endpoint=http://me:hunter@127.0.0.1:1&lost=1-2@3", "me:hunter@127.0.0.1:1"} {
		commands = append(commands, "audit --genesis "+vectorGenesis+" "+address, "audit --json --genesis "+vectorGenesis+" "+address,
			"verify --genesis "+vectorGenesis+" "+address, "status "+address)
	}
	commands = append(commands, "audit --json --genesis "+vectorGenesis+" s3://orders?secret=hunter")
	for _, command := range commands {
		var said strings.Builder
		root := rootCommand()
		root.SetOut(&said)
		root.SetErr(&said)
		if code := cli.Run(t.Context(), root, strings.Fields(command)); code == cli.ExitDone || strings.Contains(said.String(), "hunter") {
			t.Errorf("kestrel %s exits %d, and says: %s", command, code, &said)
		}
	}
}
