package main

import (
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/tools/cli"
)

func startLightCluster(t *testing.T) scopedCluster {
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, Light: true, DieWithParent: true})
	return scopedCluster{c, c.Scoped()[0]}
}

// awaitStore returns once the light node has answered a fresh read that only its store can.
func (c scopedCluster) awaitStore(light api.LogClient) {
	for ctx := deadline(c.t); ; check(c.t, ctx.Err()) {
		if _, err := light.ReadPage(ctx, &api.ReadRequest{Fresh: true, Spans: true, Outlined: new(api.Filter), Witnessed: true}); err == nil {
			return
		}
	}
}

func TestALightNodeServesItsHospitalAndHoldsNothingElse(t *testing.T) {
	t.Parallel()
	const secret = "kept from the light node"
	c := startLightCluster(t)
	light, here := c.callNode(c.scoped.Profile, c.scoped.Node), " --node "+c.scoped.Node
	c.awaitStore(light)
	large := strings.Repeat("x", 1<<20) + "\n"
	c.run(secret+"\n", "append --key ann").exits(0)
	c.runScoped("order\n", "append --key ann"+here).exits(0)
	c.run(secret+"\n", "append --key bob").exits(0)
	c.run("cancellation\n"+large, "append --key ann").exits(0)
	c.runScoped("another\n", "append --key cy").exits(0)
	reads := func(where string) {
		c.runScoped("", "read --fresh --raw"+where).exits(0).prints("order\ncancellation\n" + large + "another\n")
		c.runScoped("", "read --raw --from 2 --follow --limit 1"+where).exits(0).prints("cancellation\n")
		c.runScoped("", "read --fresh --raw --last 1"+where).exits(0).prints("another\n")
		c.runScoped("", "read --fresh --raw --key cy"+where).exits(0).prints("another\n")
		c.runScoped("", "read --fresh --raw --since 1h --limit 1"+where).exits(0).prints("order\n")
		receipts := t.TempDir()
		c.runScoped("", "read --fresh --key ann --receipts "+receipts+where).exits(0)
		kestrel(t, "", "verify", "--genesis", c.GenesisPath(), filepath.Join(receipts, "3.json")).exits(0)
		c.runScoped("", "lookup --fresh bob"+where).exits(cli.ExitFailed, "--user NAME --purpose TEXT")
		c.runScoped("", "lookup --fresh ann --from 1"+where).exits(0)
	}
	reads("")
	reads(here)
	if _, err := c.callNode(c.ProfilePath(), c.scoped.Node).ReadPage(deadline(t), new(api.ReadRequest)); api.FailureOf(err).GetReason() != api.Reason_REASON_OTHER_HOSPITAL {
		t.Errorf("another hospital's reader gets %v", err)
	}

	// A client of an earlier release asks for outlines, and is sent to the acceptors.
	outlined := &api.ReadRequest{Spans: true, Outlined: new(api.Filter)}
	if _, err := light.ReadPage(deadline(t), outlined); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the light node answers a read of outlines with %v", err)
	}
	acceptor := c.callN1(c.scoped.Profile)
	if page, err := acceptor.ReadPage(deadline(t), outlined); len(page.GetSpan()) == 0 {
		t.Errorf("an acceptor gives no outlines: %v", err)
	}
	outlined.Witnessed = true
	for ctx := deadline(t); ; check(t, ctx.Err()) { // it sends outlines while a root is late
		if page, _ := acceptor.ReadPage(ctx, outlined); len(page.GetOwed()) > 0 && len(page.GetSpan()) == 0 {
			break
		}
	}
	if call, err := acceptor.Feed(deadline(t), new(api.FeedRequest)); err != nil || call.Receive() || connect.CodeOf(call.Err()) != connect.CodePermissionDenied {
		t.Errorf("a key that is no node's asks for a feed: %v", err)
	}

	c.awaitDisclosure("ann", "the feed", func(d client.Disclosure) bool { return d.Kind == "read" && d.System == c.scoped.Node })
	c.awaitDisclosure("ann", "the light node's reader", func(d client.Disclosure) bool { return d.Kind == "read" && d.Node == c.scoped.Node })

	// Cut off, it still gives what it has.
	c.awaitStore(light)
	for _, name := range []string{"n1", "n2", "n3"} {
		check(t, c.Stop(name))
	}
	if page, err := light.ReadPage(deadline(t), &api.ReadRequest{From: 5}); err != nil || len(page.Entries) != 1 {
		t.Errorf("cut off, the light node gives %v: %v", page, err)
	}
	check(t, c.Stop(c.scoped.Node))
	for _, name := range []string{"n1", "n2", "n3"} {
		check(t, c.Start(deadline(t), name))
	}
	reads("")
	own, err := c.Node(c.scoped.Node)
	check(t, err)
	if leaks := filesWith(t, own.DataDir, secret); len(leaks) > 0 || len(filesWith(t, filepath.Join(own.DataDir, chartstore.Folder), "cancellation")) == 0 {
		t.Errorf("the node lacks its own patient's entry, or has another's in %v", leaks)
	}
}

func TestALightNodesConsumerAndBridges(t *testing.T) {
	t.Parallel()
	c := startLightCluster(t)
	c.awaitStore(c.callNode(c.scoped.Profile, c.scoped.Node))
	consumeAndBridge(t, c)
}

func TestALightNodeEndsTheReadOfAKeyThatIsRevoked(t *testing.T) {
	t.Parallel()
	c := startLightCluster(t)
	light := c.callNode(c.scoped.Profile, c.scoped.Node)
	c.awaitStore(light)
	call, err := light.Read(deadline(t), &api.ReadRequest{Follow: true, Spans: true, Outlined: new(api.Filter), Witnessed: true})
	check(t, err)
	defer call.Close()
	if !call.Receive() {
		t.Fatal(call.Err())
	}
	operator, err := c.OperatorFor(c.scoped.Hospital)
	check(t, err)
	certificate := filepath.Join(filepath.Dir(c.scoped.Profile), "certificate.pem")
	kestrel(t, "", "revoke", certificate, "--profile", operator, "--timeout", "1m").exits(0)
	for call.Receive() { //nolint:revive // until it ends
	}
	for ctx := deadline(t); ; check(t, ctx.Err()) {
		if _, err := light.ReadPage(ctx, new(api.ReadRequest)); connect.CodeOf(err) == connect.CodePermissionDenied {
			return
		}
	}
}
