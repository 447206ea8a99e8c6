package server_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestACertificateIsRefusedOnceALaterOneHasFewerRights(t *testing.T) {
	dir := t.TempDir() // first, so that it is removed once every server has stopped
	n := start(t)
	folder := &disk.Folder{FS: vfs.OS{}, Dir: dir, Log: n.leader.Lineage.ID()}
	gateway := n.front(func(c *server.Config) { c.Folder = folder })
	reader := enrol.Identity{Name: "ward", Hospital: "north", Reader: true}
	scoped, both := reader, reader
	scoped.Scoped, both.Writer = true, true
	narrowed, widened := enrol.NewKey(), enrol.NewKey()
	beforeNarrowing, beforeWidening := n.credentialsOf(narrowed, reader), n.credentialsOf(widened, reader)
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // a certificate's dates are in seconds
	isRefused := func(url string, c *enrol.Credentials) bool {
		_, err := patiently((&node{T: t, url: url}).with(c, true), api.LogClient.Members, &api.MembersRequest{})
		if err != nil && !strings.Contains(err.Error(), "has been replaced by one that gives only reader,scoped") {
			t.Fatal(err)
		}
		return err != nil
	}
	for _, c := range []*enrol.Credentials{beforeNarrowing, n.credentialsOf(narrowed, scoped), n.credentialsOf(widened, both), beforeWidening} {
		if isRefused(gateway.address, c) {
			t.Fatalf("the certificate for %v is refused", c.Rights())
		}
	}
	if !isRefused(gateway.address, beforeNarrowing) || !isRefused(n.url, beforeNarrowing) {
		t.Fatal("the old certificate is served by the gateway, or by the acceptor that the new one was passed on to")
	}

	// The restarted node holds the log, so it asks no node that knows. It has a copy of the folder, which the gateway may still write.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		copied := *folder
		copied.Dir = t.TempDir()
		if saved, err := os.ReadFile(folder.Path("renewals")); err == nil {
			n.must(os.WriteFile(copied.Path("renewals"), saved, 0o600))
		}
		restarted := n.frontNamed("restarted", func(c *server.Config) {
			c.Folder, c.GatewayOnly, c.Log, c.Barriers, c.OneBranch = &copied, false, n.leader, n.holder.Barriers, neverSkipped
		})
		if isRefused(restarted.address, beforeNarrowing) {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("a restart forgets the later certificate")
		}
	}
}
