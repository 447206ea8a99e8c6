//go:build unix

package main

import (
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/released"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// eachRelease runs a test on each stopped cluster that testdata/make-released.sh made. Its log has 600 orders, and then the messages m1 and m2.
func eachRelease(t *testing.T, test func(t *testing.T, o dev.Options, orders string)) {
	t.Parallel()
	var orders string
	for i := range 600 {
		orders += fmt.Sprintln("order", i)
	}
	for _, release := range []string{"0a5b7b2", "55d34d04"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			o := dev.Options{Dir: t.TempDir(), DieWithParent: true}
			check(t, released.Unpack(t.Context(), "testdata/"+release+".tar.gz", o.Dir))
			test(t, o, orders)
		})
	}
}

func TestTheEvidenceThatAReleaseSavedIsRead(t *testing.T) {
	eachRelease(t, readSavedEvidence)
}

func readSavedEvidence(t *testing.T, o dev.Options, orders string) {
	in := func(name string) string { return filepath.Join(o.Dir, name) }
	run := func(args ...string) outcome { return kestrel(t, "", append(args, "--genesis", in("genesis.json"))...) }
	for _, position := range []int{0, 299, 300, 599} {
		run("verify", in(fmt.Sprint("receipts/", position, ".json"))).exits(cli.ExitDone)
	}
	if verified := run("verify", in("proof.json")); !strings.Contains(verified.stdout, "lost state: n1") {
		t.Errorf("of the proof it says:\n%s%s", verified.stdout, verified.stderr)
	}
	run("audit", in("proof.json")).exits(cli.ExitFork)
	for _, source := range []string{"n1/data", "archive", "watched", "exported.evidence", "profile.toml.kept"} {
		var report struct {
			Next int `json:"next_position"`
		}
		if run("audit", "--json", in(source), in("consortium/lineage")).decode(&report); report.Next <= 600 {
			t.Errorf("%s proves only %d entries", source, report.Next)
		}
	}
	if read := run("archive", "read", "--raw", "file://"+in("archive")).exits(cli.ExitDone).stdout; !strings.HasPrefix(read, orders) || !strings.Contains(read, "|m2|") {
		t.Errorf("the archive has %.200s", read)
	}
}

func TestAReleasesClusterGoesOnWithItsClients(t *testing.T) {
	slowtest.Mark(t)
	eachRelease(t, goOnWithClients)
}

func goOnWithClients(t *testing.T, o dev.Options, orders string) {
	began := time.Now()
	c := startClusterWith(t, o)
	c.awaitDisclosure("patient-1", "the release's lookup", func(d admin.Disclosure) bool { return d.Kind == admin.DisclosedByLookup && d.Time.Before(began) })
	c.run("", "read --raw --limit 600").exits(cli.ExitDone).prints(orders)
	c.wantLifted()
	c.run("order 0\n", "append --key patient-0 --writer ward --first-seq 1").exits(cli.ExitDone).prints("0\n")
	c.inbound(c.ProfilePath()).answers(hl7Message("RDE^O11", "m1", "ann"), "\rMSA|AA|m1|already")

	undelivered := hl7Message("RDE^O11", "m2", "ann")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer func() { _ = listener.Close() }()
	check(t, listener.SetDeadline(time.Now().Add(2*time.Minute)))
	c.bridge(c.ProfilePath(), "--deliver", listener.Addr().String(), "--cursor", filepath.Join(o.Dir, "cursor"), "--type", "RDE")
	p := &pharmacy{t: t, listener: listener}
	p.accept()
	p.gets(undelivered, "AA|m2")

	var posts inbox
	webhook := httptest.NewServer(&posts)
	t.Cleanup(webhook.Close)
	c.instance("consume pharmacy --webhook " + webhook.URL)
	c.caughtUp("pharmacy")
	posts.has(t, undelivered+"/1")
}

func TestAReleasesArchiveBeginsAnEra(t *testing.T) {
	slowtest.Mark(t)
	eachRelease(t, beginAnEra)
}

func beginAnEra(t *testing.T, o dev.Options, orders string) {
	folders, err := filepath.Glob(filepath.Join(o.Dir, "n*", "data"))
	check(t, err)
	for _, folder := range folders {
		check(t, os.RemoveAll(folder))
	}
	var r restored
	if kestrel(t, "", "dev", "restore", "--json", "--dir", o.Dir).decode(&r); r.Era != 2 {
		t.Errorf("the registrar's record of era 1 is lost: %+v", r)
	}
	c := startClusterWith(t, o)
	c.run("", "read --raw --limit 600").exits(cli.ExitDone).prints(orders)
	c.wantLifted()
}

// wantLifted requires the least live version: an older log is lifted to that, and no further.
func (c *cluster) wantLifted() {
	var status admin.Status
	if c.run("", "status --json").decode(&status); status.Protocol != ledger.LeastLiveProtocol {
		c.t.Errorf("the log is at protocol version %d", status.Protocol)
	}
}
