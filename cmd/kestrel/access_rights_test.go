package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// narrow renews a reader as scoped, as an earlier release's registrar would. It returns the profile with the old certificate.
func (c cluster) narrow(name, dir string) (old string) {
	old = filepath.Join(c.t.TempDir(), "old")
	check(c.t, os.CopyFS(old, os.DirFS(dir)))
	check(c.t, os.Chmod(filepath.Join(old, "key.pem"), 0o600))
	issued := c.Consortium().Issued(name)
	check(c.t, os.Remove(filepath.Join(issued, "certificate.pem")))
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // a certificate's dates are in seconds
	kestrel(c.t, "", "consortium", "enrol", "--dir", filepath.Dir(filepath.Dir(issued)), "--hospital", "hospital-01", "--rights", "reader,scoped", filepath.Join(dir, setup.RequestFile)).exits(cli.ExitDone)
	check(c.t, setup.Deliver(issued, dir))
	return filepath.Join(old, setup.ProfileFile)
}

func TestAKeyThatWasNarrowedIsRefusedAtNodesThatWereNeverShownItsNewCertificate(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Replicas: 1, DieWithParent: true})
	c.run("warfarin\n", "append --key ann").exits(cli.ExitDone)
	isRefused := func(profile, node string) bool {
		_, err := c.callNode(profile, node).ReadPage(deadline(t), &api.ReadRequest{Fresh: true})
		return err != nil && strings.Contains(err.Error(), "has been replaced")
	}
	awaitRefusals := func(profile string) {
		nodes, err := c.Nodes()
		check(t, err)
		for _, n := range nodes {
			for ctx := deadline(t); !isRefused(profile, n.Name); time.Sleep(100 * time.Millisecond) {
				check(t, ctx.Err())
			}
		}
	}
	ward, clinic := c.enrol("ward", "reader"), c.enrol("clinic", "reader")
	oldWard, oldClinic := c.narrow("ward", ward), c.narrow("clinic", clinic)
	if isRefused(oldWard, "n2") || isRefused(filepath.Join(ward, setup.ProfileFile), "n1") {
		t.Fatal("a key's latest known certificate is refused")
	}
	awaitRefusals(oldWard)

	if isRefused(oldClinic, "n2") {
		t.Fatal("a certificate is refused for one that no node knows")
	}
	stranger := startCluster(t, 1, 0).Consortium().Issued("n1")
	c.run("", "access renewals "+filepath.Join(stranger, "certificate.pem")).exits(cli.ExitUsage)
	c.run("", "access renewals "+filepath.Join(c.Consortium().Issued("clinic"), "certificate.pem")).exits(cli.ExitDone)
	awaitRefusals(oldClinic)

	newcomer, err := c.Add(deadline(t))
	check(t, err)
	for _, profile := range []string{oldWard, oldClinic} {
		for ctx := deadline(t); !isRefused(profile, newcomer.Name); time.Sleep(100 * time.Millisecond) {
			check(t, ctx.Err())
		}
	}
}

func TestANodeThatIsCutOffServesOtherHospitalsOnlyWithinItsBound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	const bound = time.Second
	c.rollSettings(func(f *config.File) { f.Access.OthersStaleFor = bound }, "n1")
	c.run("warfarin\n", "append --key ann").exits(cli.ExitDone)
	other, err := c.ProfileFor("south")
	check(t, err)
	own, err := c.ProfileFor(c.hospitalOf("n1"))
	check(t, err)
	read := func(profile string) error {
		_, err := c.callN1(profile).ReadPage(deadline(t), &api.ReadRequest{Spans: true}) // plain entries would wait for a second hospital
		return err
	}
	for ctx := deadline(t); read(other) != nil; {
		check(t, ctx.Err())
	}
	check(t, c.Kill("n2", "n3"))
	time.Sleep(bound)
	if err := read(other); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "only within 1s") {
		t.Errorf("another hospital's read gets %v", err)
	}
	check(t, read(own))
}
