package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// awaitDigests returns once n1 has so many digests of a key's entries.
func (c cluster) awaitDigests(key string, count int) {
	c.t.Helper()
	c.awaitDigestsAs(c.ProfilePath(), "n1", key, count)
}

func (c cluster) awaitDigestsAs(profilePath, node, key string, count int) {
	c.t.Helper()
	profile, err := client.LoadProfile(profilePath)
	check(c.t, err)
	ctx := deadline(c.t)
	reader, err := client.Dial(ctx, profile, client.Options{Node: node})
	check(c.t, err)
	defer func() { _ = reader.Close() }()
	for ; ; time.Sleep(50 * time.Millisecond) {
		h, err := reader.Lookup(ctx, key, client.LookupOptions{OwnWord: true, Briefs: client.BriefDigests})
		if err == nil && len(h.Briefs) == count {
			return
		} else if ctx.Err() != nil {
			c.t.Fatalf("%s has %+v (%v)", node, h, err)
		}
	}
}

// awaitStoredDigest waits until a node needs neither its charts nor the entry, to give the digest at a position.
func (c cluster) awaitStoredDigest(name string, position float64) {
	c.t.Helper()
	node, err := c.Node(name)
	check(c.t, err)
	await(c.t, name+" has stored the digest", func() bool {
		return c.metric(node, "digests_next_position") > position && c.metric(node, "digests_from_position") <= position
	})
}

// takeArchiveAway first appends until no node holds any of the blocks so far.
func (c cluster) takeArchiveAway(archive string) {
	nodes, err := c.Nodes()
	check(c.t, err)
	head, err := c.dialAs("hospital-01").Head(deadline(c.t))
	check(c.t, err)
	holds := func(n dev.Node) bool { return c.metric(n, "held_from_height") <= float64(head.Certificate.Tip.Height) }
	ctx := deadline(c.t)
	filler, err := c.dialAs("hospital-03").NewWriter(ctx)
	check(c.t, err)
	for ; slices.ContainsFunc(nodes, holds); time.Sleep(500 * time.Millisecond) {
		for range 4000 { // outlines go only when more of them have come, and keyed entries make large ones
			check(c.t, filler.Send(ctx, rand.Text(), []byte("x"), func(*ledger.Receipt, error) {}))
		}
		check(c.t, filler.Flush(ctx))
	}
	check(c.t, os.Rename(archive, archive+"-away"))
}

// impatientInbound starts a bridge whose lookups soon give up. The short timeout binds its start too, so that may take several tries.
func (c cluster) impatientInbound() (b *bridge) {
	await(c.t, "a bridge has connected", func() bool {
		b = c.bridge(c.ProfilePath(), "--timeout", "3s", "--listen", ":0", "--authority", "NHS")
		var started struct{ Listen string }
		err := b.lines.Decode(&started)
		b.address = started.Listen
		return err == nil
	})
	return b
}

// withSecondNode adds to three acceptors the replica n4, which is of n1's hospital.
func withSecondNode(o dev.Options) dev.Options {
	var settings *config.File
	o.Acceptors, o.Replicas = 3, 1
	o.Configure = func(_ string, f *config.File) error {
		if f.Replica {
			settings = f
		}
		return nil
	}
	o.Created = func(c *dev.Cluster) error {
		dir := filepath.Join(o.Dir, "n4")
		if err := errors.Join(os.RemoveAll(dir), os.RemoveAll(c.Consortium().Issued("n4")), setup.InitNode(dir, "n4", settings)); err != nil {
			return err
		}
		request, err := setup.ReadRequest(filepath.Join(dir, setup.RequestFile))
		if err != nil {
			return err
		}
		return errors.Join(c.Consortium().Enrol(request, "hospital-01", []string{"node"}), setup.Deliver(c.Consortium().Issued("n4"), dir))
	}
	return o
}

func TestOrdersFlowWhileTheArchiveIsAway(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	c := startClusterWith(t, withSecondNode(dev.Options{Dir: t.TempDir(), Retain: 1 << 20, Archive: "file://" + archive, Copies: 1, DieWithParent: true}))
	south, err := c.ProfileFor("hospital-02")
	check(t, err)
	b := c.inbound(c.ProfilePath())
	first := hl7Message("RDE^O11", "m1", "ann", "ORC|NW|1")
	b.answers(first, "\rZKR|0|")
	b.answers(hl7Message("RDE^O11", "m2", "ann", "ORC|CA|2"), "\rZKR|1|")
	c.inbound(south).answers(hl7Message("RDE^O11", "m1", "ann"), "\rZKR|2|")
	kestrel(t, "no HL7\n", "append", "--key", "SECRET-bob", "--profile", south).exits(0)
	b.kill()

	c.awaitDigests("SECRET-ann", 3)
	c.awaitDigests("SECRET-bob", 1)
	c.takeArchiveAway(archive)

	b = c.inbound(c.ProfilePath())
	b.answers(hl7Message("RDE^O11", "m1", "ann", "NTE|other"), "\rMSA|AE|m1|", "ERR|||205^")
	b.answers(hl7Message("RDE^O11", "m3", "ann", "ORC|NW|2"), "\rMSA|AE|m3|", "\rZKW|1|")
	b.answers(hl7Message("RDE^O11", "m3", "ann", "ZKC|2"), "\rMSA|AE|m3|", "\rZKW|2|3|hospital-02")
	b.answers(hl7Message("RDE^O11", "m3", "bob", "ZKC|H4"), "\rMSA|AE|m3|", "\rZKW|3|4|hospital-02")
	for i, condition := range []string{"ZKC|H3", "NTE|none"} {
		order := hl7Message("RDE^O11", fmt.Sprint("new", i), "ann", condition)
		b.answers(order, "|appended")
		c.inbound(c.ProfilePath()).answers(order, "|already")
	}

	// The replica begins again with nothing, copies the index, and takes over from the hospital's other node.
	replica, err := c.Node("n4")
	check(t, err)
	check(t, c.Kill("n4"))
	check(t, os.RemoveAll(replica.DataDir))
	check(t, c.Start(deadline(t), "n4"))
	c.awaitDigestsAs(c.ProfilePath(), "n4", "SECRET-ann", 5)
	check(t, c.Stop("n1"))
	wantAck(t, b.insist(hl7Message("RDE^O11", "m3", "ann", "ORC|NW|2")), "\rMSA|AE|m3|", "\rZKW|1|")
	wantAck(t, b.insist(hl7Message("RDE^O11", "m3", "bob", "ZKC|4")), "\rMSA|AA|m3|")
	check(t, os.Rename(archive+"-away", archive))
	wantAck(t, b.insist(strings.Replace(first, "120000", "120500", 1)), "\rMSA|AA|m1|already", "\rZKR|0|")
}

func TestAScopedHospitalsOrdersFlowWhileTheArchiveIsAway(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	archive := t.TempDir()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, Retain: 1 << 20, Archive: "file://" + archive, Copies: 1, DieWithParent: true})
	scoped := c.Scoped()[0]
	wantAck(t, c.inbound(scoped.Profile).insist(hl7Message("RDE^O11", "m0", "bob")), "\rZKR|0|")
	kestrel(t, "", "lookup", "SECRET-bob", "--fresh", "--node", scoped.Node, "--profile", scoped.Profile, "--timeout", "1m").exits(0) // it follows the log
	first := hl7Message("RDE^O11", "m1", "ann", "ORC|CA|1")
	wantAck(t, c.inbound(scoped.Profile).insist(first), "\rZKR|1|")
	c.awaitDigestsAs(scoped.Profile, scoped.Node, "SECRET-ann", 1)
	c.takeArchiveAway(archive)

	b := c.inbound(scoped.Profile)
	b.answers(hl7Message("RDE^O11", "m2", "ann", "ORC|NW|1"), "\rMSA|AE|m2|", "\rZKW|1|")
	b.answers(hl7Message("RDE^O11", "m2", "ann", "ORC|NW|2"), "|appended")
	check(t, os.Rename(archive+"-away", archive))
	wantAck(t, b.insist(first), "|already", "\rZKR|1|")
}

func TestAResendGetsARWhileItsFirstCopyIsOutOfReach(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	archive := t.TempDir()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 1, Retain: 1 << 20, Archive: "file://" + archive, Copies: 1, DieWithParent: true})
	first := hl7Message("RDE^O11", "m1", "ann", "ORC|NW|1")
	wantAck(t, c.inbound(c.ProfilePath()).insist(first), "\rZKR|0|")
	c.awaitDigests("SECRET-ann", 1)
	c.awaitStoredDigest("n1", 0)
	n1, err := c.Node("n1")
	check(t, err)
	height := c.metric(n1, "committed_height")
	for try := 1; ; try++ { // a small order rides in its block, whose file can outlast the packs'
		c.takeArchiveAway(archive)
		check(t, c.Stop("n1")) // it may have that copy in memory
		check(t, os.RemoveAll(filepath.Join(n1.DataDir, chartstore.Folder)))
		check(t, c.Start(deadline(t), "n1"))
		await(t, "n1 is vouched for, since its only store is away", func() bool { return c.run("", "vouch n1").code == cli.ExitDone })
		c.awaitDigests("SECRET-ann", 1)
		lowest := c.metric(n1, "lowest_block_height")
		if lowest > height && kestrel(t, "", "read", "--raw", "--limit", "1", "--profile", c.ProfilePath(), "--timeout", "3s").stdout == "" {
			break
		} else if try == 3 {
			t.Fatalf("n1 may still have the first copy: its blocks begin at %v", lowest)
		}
		check(t, os.Rename(archive+"-away", archive))
	}

	b := c.impatientInbound()
	for ack := ""; !strings.Contains(ack, "its first copy could not be read"); { // on a busy machine the lookup may run out of time first
		ack = b.send(first)
		wantAck(t, ack, "\rMSA|AR|")
	}
	check(t, os.Rename(archive+"-away", archive))
	wantAck(t, c.inbound(c.ProfilePath()).insist(first), "|already", "\rZKR|0|")
}
