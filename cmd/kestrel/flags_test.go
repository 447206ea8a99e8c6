package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func TestAFlagRefusesASecondName(t *testing.T) {
	for _, line := range []string{
		"read --key ann --key bob", "read --hospital ann --hospital bob", "append --key ann --key bob",
		"append --file ann --file bob", "bridge mllp --deliver ann --deliver bob", "status --node ann --node bob",
	} {
		kestrel(t, "", strings.Fields(line)...).exits(cli.ExitUsage, `already has "ann"`)
	}
}

func TestReadRefusesAnUnknownHospital(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.run("a\n", "append").exits(0)
	for _, name := range []string{"hospitl-01", "hospital-01,hospital-02", "Hospital-01"} {
		c.run("", "read --hospital "+name).exits(cli.ExitUsage, "hospital-01, hospital-02, hospital-03")
	}
	c.run("", "read --fresh --raw --hospital hospital-01").exits(0).prints("a\n")
	c.run("", "read --fresh --raw --hospital hospital-02").exits(0).prints("")
	c.run("", "read --fresh --raw --hospital clinic --hospital-has-no-node").exits(0).prints("")
}

func TestBenchRefusesARealConsortium(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 1, 0), t.TempDir()
	consortium, err := setup.Found(filepath.Join(dir, "real"), "Northern hospitals")
	check(t, err)
	check(t, setup.InitClient(dir, "desk"))
	request, err := setup.ReadRequest(filepath.Join(dir, setup.RequestFile))
	check(t, err)
	check(t, consortium.Enrol(request, "north", []string{"writer", "reader"}))
	for _, path := range []string{c.ProfilePath(), c.GenesisPath(), filepath.Join(consortium.Issued("desk"), "root.pem"), filepath.Join(consortium.Issued("desk"), "certificate.pem")} {
		text, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, filepath.Base(path)), text, 0o600))
	}
	profile := filepath.Join(dir, setup.ProfileFile)
	check(t, os.WriteFile(profile, []byte("genesis = 'genesis.json'\nroot = 'root.pem'\ncertificate = 'certificate.pem'\nkey = 'key.pem'\n"), 0o600))
	bench := []string{"bench", "--rate", "10", "--duration", "1s", "--timeout", "1s", "--profile", profile}
	kestrel(t, "", bench...).exits(cli.ExitUsage, "Northern hospitals", "--test-log")
	// The flag lets it go on to connect, which fails since the genesis is another log's.
	if o := kestrel(t, "", append(bench, "--test-log")...); strings.Contains(o.stderr, "real orders") {
		t.Errorf("it still refuses: %s", o.stderr)
	}
}

func TestASecondPositionIsRefused(t *testing.T) {
	kestrel(t, "", "read", "--from", "1", "--from", "2").exits(cli.ExitUsage, "it takes one value")
}
