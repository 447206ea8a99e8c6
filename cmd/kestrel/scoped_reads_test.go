package main

import (
	"encoding/json"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/tools/cli"
)

// A scopedCluster has one scoped hospital. The cluster's own profile is another hospital's, and reads everything.
type scopedCluster struct {
	cluster
	scoped dev.Scoped
}

func startScopedCluster(t *testing.T) scopedCluster {
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, DieWithParent: true})
	return scopedCluster{c, c.Scoped()[0]}
}

func (c scopedCluster) runScoped(stdin, line string) outcome {
	return kestrel(c.t, stdin, append(strings.Fields(line), "--profile", c.scoped.Profile, "--timeout", "1m")...)
}

func TestAScopedKeyReadsAndLooksUpWithItsNodeAndWithout(t *testing.T) {
	t.Parallel()
	c := startScopedCluster(t)
	large := strings.Repeat("x", 1<<20) + "\n"
	c.run("earlier\n", "append --key ann").exits(0)
	c.runScoped("order\n", "append --key ann").exits(0)
	c.run("another's\n", "append --key bob").exits(0)
	c.run("cancel\n"+large, "append --key ann").exits(0)
	c.run("", "read --fresh --raw --key ann").exits(0).prints("earlier\norder\ncancel\n" + large)
	c.run("", "read --node "+c.scoped.Node).exits(cli.ExitFailed, "is a scoped node")
	for _, stop := range []bool{false, true} {
		if stop {
			check(t, c.Stop(c.scoped.Node))
		}
		c.runScoped("", "read --fresh --raw").exits(0).prints("order\ncancel\n" + large)
		c.runScoped("", "read --raw --from 2 --follow --limit 1").exits(0).prints("cancel\n")
		receipts := t.TempDir()
		c.runScoped("", "read --fresh --key ann --receipts "+receipts).exits(0, "are left out")
		kestrel(t, "", "verify", "--genesis", c.GenesisPath(), filepath.Join(receipts, "3.json")).exits(0)
		for _, key := range []string{"ann", "bob"} {
			c.runScoped("", "lookup --fresh "+key).exits(cli.ExitFailed, "--user NAME --purpose TEXT").prints("")
		}
		for line, want := range map[string]int{"ann --from 1": 3, "cy": 0, "ann --user u --purpose p": 4, "bob --user u --purpose p": 1} {
			var h client.History
			if c.runScoped("", "lookup --fresh --json "+line).decode(&h); len(h.Entries) != want {
				t.Errorf("lookup %s gave %d entries, want %d", line, len(h.Entries), want)
			}
		}
	}
	c.awaitDisclosure("ann", "the lookup of its own patient", func(d client.Disclosure) bool {
		return d.Hospital == c.scoped.Hospital && d.System != "" && d.User == "u" && d.OutOfScope
	})
}

func TestAScopedKeysConsumerAndBridges(t *testing.T) {
	t.Parallel()
	consumeAndBridge(t, startScopedCluster(t))
}

func consumeAndBridge(t *testing.T, c scopedCluster) {
	own, other := c.inbound(c.scoped.Profile), c.inbound(c.ProfilePath())
	order := func(at *bridge, id, patient string, more ...string) string {
		return at.insist(hl7Message("RDE", id, patient, more...))
	}
	const accepted, refused = "\rMSA|AA|", "\rMSA|AE|"
	wantAck(t, order(other, "0", "ann"), accepted)
	wantAck(t, order(own, "1", "ann", "ZKC|0"), refused, "\rZKW|0|")
	wantAck(t, order(own, "1", "ann", "ZKC|1"), accepted)
	wantAck(t, order(own, "2", "bob", "ZKC|0"), accepted)
	wantAck(t, order(own, "2", "bob", "ZKC|0"), accepted, "already")
	wantAck(t, order(other, "3", "bob"), accepted)
	wantAck(t, order(other, "4", "cy"), accepted)

	marks := make(chan string, 100)
	listener := listen(t, func(message string) string {
		_, place, _ := strings.Cut(message, "\rZKR|")
		marks <- strings.Split(place, "|")[1]
		return "AA"
	})
	c.bridge(c.scoped.Profile, "--cursor", filepath.Join(t.TempDir(), "cursor"), "--annotate", "--deliver", listener).reaches(hl7.Lag{Next: 5, Delivered: 3})
	if got := <-marks + <-marks + <-marks; got != "S2S3S4" {
		t.Fatalf("the marks are %s", got)
	}
	wantAck(t, order(own, "5", "ann", "ZKC|S2"), refused, "never delivered", "\rZKW|0|")
	wantAck(t, order(other, "5", "ann", "ZKC|S2"), refused, "scoped key")
	wantAck(t, order(own, "5", "bob", "ZKC|S3"), refused, "came first")
	wantAck(t, order(own, "5", "bob", "ZKC|S4"), accepted)
	wantAck(t, order(own, "6", "cy", "ZKC|H5"), accepted)

	var in inbox
	webhook := httptest.NewServer(&in)
	defer webhook.Close()
	consume := exec.CommandContext(t.Context(), program(t), "consume", "ward", "--webhook", webhook.URL, "--key", "dee", "--key", "eve",
		"--profile", c.scoped.Profile, "--timeout", "1m")
	consume.Env = append(os.Environ(), asProgram+"=1")
	check(t, consume.Start())
	defer func() { _, _ = consume.Process.Kill(), consume.Wait() }()
	c.runScoped("order\n", "append --key dee").exits(0)
	c.run("cancel\n", "append --key dee").exits(0)
	c.run("another's\n", "append --key eve").exits(0)
	await(t, "the consumer has caught up", func() bool {
		var status consumer.Status
		return json.Unmarshal([]byte(c.runScoped("", "consume ward --status --json").stdout), &status) == nil && status.Entries == 0
	})
	in.has(t, "order/0 cancel/0")
}
