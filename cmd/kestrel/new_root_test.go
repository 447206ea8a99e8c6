package main

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestADryRunClaimsNoNewRootKey(t *testing.T) {
	d := newDisaster(t, 3, false)
	keep, _ := d.staleAndBetter()
	out := d.consortium("recover", "--nodes", "n1,n2,n3", "--keep", keep, "--new-root", "--dry-run").exits(cli.ExitDone).stdout
	if strings.Contains(out, "root key is new") {
		t.Errorf("a dry run says: %s", out)
	}
}

func TestRevokeSaysHowToNameAMemberOfAnEarlierRoot(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.replaceRoot()
	for _, name := range []string{"n1", "n2", "n3"} {
		check(t, d.Start(deadline(t), name))
	}
	d.run("second\n", "append").exits(cli.ExitDone)
	d.run("", "revoke n4").exits(cli.ExitUsage, "n4 is listed as a member", "issued/n4/certificate.pem")
	d.run("", "revoke n9").exits(cli.ExitUsage, "not a member")
	d.run("", "revoke "+filepath.Join(d.Consortium().Issued("n4"), "certificate.pem")).exits(cli.ExitDone)
}
