package main

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// rivalOf returns a receipt for another block of the same round and height, which the cluster's own keys have signed.
func (c cluster) rivalOf(path string) *ledger.Receipt {
	keys := map[ledger.Key]ed25519.PrivateKey{}
	var log ledger.Hash
	nodes, err := c.Nodes()
	check(c.t, err)
	for _, node := range nodes {
		n, err := config.Load(node.Config)
		check(c.t, err)
		keys[n.Credentials.Key], log = n.Credentials.PrivateKey, n.Genesis.ID()
	}
	text, err := os.ReadFile(path)
	r := new(ledger.Receipt)
	check(c.t, errors.Join(err, json.Unmarshal(text, r)))
	block := &r.Commit.Proposals[0]
	block.Time++
	block.Signature = block.Statement().Sign(log, keys[block.Round.Leader.Node]).Signature
	r.Commit.Proposals, r.Commit.Certificate.Tip = r.Commit.Proposals[:1], block.Tip()
	for i, vote := range r.Commit.Certificate.Statements() {
		r.Commit.Certificate.Votes[i].Signature = vote.Sign(log, keys[vote.By.Node]).Signature
	}
	return r
}

// The first tile's headers are sealed in the archive, and no node has them.
func TestBlameAndRestoresWorkOnceOldHeadersAreDropped(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	address := "file://" + dir + "/archive"
	old := func(c *dev.Cluster) error {
		return age.Cluster(c, age.Options{Charters: 2, Blocks: archive.TileBlocks + 100, SegmentBlocks: 400, Archive: address})
	}
	options := dev.Options{Dir: t.TempDir(), Acceptors: 3, Archive: address, Retain: 1, Created: old, DieWithParent: true}
	c := startClusterWith(t, options)
	c.run("", "read --key first-patient --limit 1 --receipts "+dir).exits(cli.ExitDone)
	c.run("new\n", "append --receipts "+dir+"/new").exits(cli.ExitDone)
	recent, err := filepath.Glob(dir + "/new/*.json")
	check(t, err)
	honest, rival := dir+"/0.json", saveJSON(t, dir+"/rival.json", c.rivalOf(dir+"/0.json"))
	recentRival := saveJSON(t, dir+"/recent.json", c.rivalOf(recent[0]))
	n2, err := c.Node("n2")
	check(t, err)

	audit := "audit --json --genesis " + c.GenesisPath() + " "
	wants := func(o outcome, code int, fields ...string) {
		t.Helper()
		for _, field := range fields {
			if o.exits(code); !strings.Contains(o.stdout, field) {
				t.Errorf("%s lacks %s", o.stdout, field)
			}
		}
	}
	for ctx := deadline(t); c.run("", audit+"--quick "+recentRival+" node:n2").code != cli.ExitFork; { // a commit reaches the disk a moment after its readers
		check(t, ctx.Err())
	}
	check(t, c.Down())
	offline := func(sources string) outcome { return kestrel(t, "", strings.Fields(audit+sources)...) }
	wants(offline(recentRival+" "+n2.DataDir), cli.ExitFork, `"fork":true`, `"whole":false`, "double proposal")
	wants(offline(rival+" "+address), cli.ExitFork, `"fork":true`, `"whole":false`, "double proposal")
	wants(offline(rival+" "+honest), cli.ExitFork, `"fork":true`, "double proposal")
	wants(offline(rival+" "+n2.DataDir), cli.ExitFailed, `"fork":null`)
	wants(offline("--quick "+rival+" "+n2.DataDir), cli.ExitFailed, `"fork":null`)
	wants(offline("--quick "+honest+" "+address), cli.ExitDone, `"fork":false`, `"whole":false`)
	wants(offline(honest+" "+address+" "+n2.DataDir), cli.ExitDone, `"fork":false`, `"whole":true`)
	offline("--quick "+address).exits(cli.ExitUsage, "needs a receipt")

	restored, err := c.Restore(deadline(t), setup.Restoration{GiveUp: 10 * time.Minute, GiveUpPending: true})
	check(t, err)
	if aside, _ := filepath.Glob(restored.Plan.Holder + ".before-recovery-*"); restored.Plan.Holder == "" || aside != nil {
		t.Errorf("the folder %q, which has only dropped old headers, was set aside as %v", restored.Plan.Holder, aside)
	}
	c = startClusterWith(t, options)
	c.run("after\n", "append").exits(cli.ExitDone)
	c.run("", "read --raw --limit 1").exits(cli.ExitDone).prints("the first order\n")
	wants(c.run("", "status --json"), cli.ExitDone, `"protocol":9`)
}

func TestTheStatusAsksForAnAnchorAndStaysHealthy(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	old := func(c *dev.Cluster) error { return age.Cluster(c, age.Options{Charters: 100}) }
	c := startClusterWith(t, dev.Options{Dir: home, Acceptors: 3, Created: old, DieWithParent: true})
	n1, err := c.Node("n1")
	check(t, err)
	await := func(noted bool) {
		for ctx := deadline(t); ; check(t, ctx.Err()) {
			if o := c.run("", "status --node n1"); strings.Contains(o.stdout, "Healthy.") && strings.Contains(o.stdout, "charters have no anchor") == noted {
				break
			}
		}
		if count := c.metric(n1, "unanchored_charters"); count >= 100 != noted {
			t.Errorf("the metric is %v, and noted is %v", count, noted)
		}
	}
	await(true)
	for range 2 { // a timer comes round whether or not there is a new charter
		kestrel(t, "", "consortium", "anchor", "--timeout", "1m", "--dir", filepath.Join(home, "consortium")).exits(cli.ExitDone)
	}
	await(false)
}

func TestAnchoringOutlastsAnOutageAndEndsAtAFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		cmd.SetErr(t.Output())
		began, outcomes := time.Now(), []error{nil, client.ErrUnavailable, nil, client.ErrForked}
		err := keepAnchoring(cmd, 24*time.Hour, func() (err error) {
			err, outcomes = withExitCode(outcomes[0]), outcomes[1:]
			return err
		})
		if took := time.Since(began); !errors.Is(err, client.ErrForked) || took != 48*time.Hour+anchorRetry {
			t.Errorf("it ended after %v, with %v", took, err)
		}
	})
}
