package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// runIn returns a way to run command lines in which DIR stands for a folder.
func runIn(t *testing.T, dir string) func(line string) outcome {
	return func(line string) outcome {
		t.Helper()
		return kestrel(t, "", strings.Fields(strings.ReplaceAll(line, "DIR", dir))...)
	}
}

func TestANewConsortiumHasNoFileWithItsRecoveryKey(t *testing.T) {
	dir := t.TempDir()
	run := runIn(t, dir)
	run("consortium found --dir DIR/c --name Meridian --need 6").exits(cli.ExitUsage, "from 2 to 5")
	run("consortium found --dir DIR/c --name Meridian --custodians ada,Ada").exits(cli.ExitUsage, "named twice")
	var founded struct{ Shares []shareReport }
	run("consortium found --dir DIR/c --name Meridian --json").decode(&founded)
	if _, err := os.Stat(filepath.Join(dir, "c", setup.RecoveryKeyFile)); err == nil {
		t.Error("the recovery key is in a file")
	}
	var checked shareReport
	run("share check DIR/c/shares/custodian-5.recovery.share --json").decode(&checked)
	info, err := os.Stat(checked.File)
	check(t, err)
	if checked.Need != 3 || len(checked.Custodians) != 5 || checked.Fingerprint != founded.Shares[0].Fingerprint || info.Mode() != 0o600 {
		t.Errorf("the share is %+v, with mode %v", checked, info.Mode())
	}
	run("share check DIR/c/root.pem").exits(cli.ExitFailed, "root.pem", "not a share")

	run("consortium split --dir DIR/c").exits(cli.ExitUsage, "never overwritten")
	run("consortium split --dir DIR/c --custodians ada,bo,cy --out DIR/new").exits(cli.ExitDone)
	check(t, os.RemoveAll(filepath.Join(dir, "c", setup.SharesDir)))
	run("consortium split --dir DIR/c").exits(cli.ExitUsage, "--shares")
	run("consortium split --dir DIR/c --shares DIR/new/ada.recovery.share,DIR/new/cy.recovery.share").exits(cli.ExitDone)
}

func TestALogThatSplitsItsKeyIsRecoveredWithoutTwoOfTheShares(t *testing.T) {
	d := newDisaster(t, 3, false)
	dir := t.TempDir()
	run := runIn(t, dir)
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	whole := filepath.Join(d.options.Dir, "consortium", setup.RecoveryKeyFile)
	d.consortium("split", "--key", whole, "--custodians", "a,b,c,d,e", "--out", dir).exits(cli.ExitDone)
	check(t, os.Remove(whole))
	run("consortium found --dir DIR/other --name Other").exits(cli.ExitDone)
	run("share check DIR/a.recovery.share --genesis " + d.GenesisPath()).exits(cli.ExitDone)
	run("share check DIR/other/shares/custodian-1.recovery.share --genesis "+d.GenesisPath()).exits(cli.ExitFailed, `"Other"`)

	d.strike("n2")
	recoverWith := func(shares ...string) outcome {
		return d.consortium("recover", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3", "--give-up", "10m", "--shares", strings.Join(shares, ","))
	}
	of := func(custodian string) string { return filepath.Join(dir, custodian+".recovery.share") }
	recoverWith(of("a"), of("c")).exits(cli.ExitUsage, "needs 3 shares, and has 2")
	recoverWith(of("a"), of("c"), of("c")).exits(cli.ExitUsage, "repeats the share of c")
	recoverWith(filepath.Join(dir, "other", setup.SharesDir)).exits(cli.ExitUsage, `"Other"`, "not the recovery key")
	recoverWith(of("e"), of("a"), of("c")).exits(cli.ExitDone)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, filepath.Join(d.options.Dir, "consortium", "recovery-1")).exits(cli.ExitDone)
	}
	d.up()
	d.run("later\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --raw").prints("kept\nlater\n")
}
