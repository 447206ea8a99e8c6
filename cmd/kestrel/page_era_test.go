package main

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
)

// A follower that had read beyond what a restore kept would otherwise pass over the new era's first entries.
func TestAJSONReaderOfWhatARestoreGaveUpIsRefused(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("lost\n", "append").exits(cli.ExitDone)

	in := func(name string) string { return filepath.Join(filepath.Dir(d.ProfilePath()), name) }
	ctx := deadline(t)
	// read asks until the node has a leader.
	read := func(name string, req *api.ReadRequest) (*api.ReadResponse, error) {
		credentials, err := enrol.Load(enrol.Files{Root: in("root.pem"), Certificate: in("certificate.pem"), Key: in("key.pem")})
		check(t, err)
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS()}}
		defer web.CloseIdleConnections()
		node := api.NewLogClient(web, d.node(name).ClientURL, connect.WithProtoJSON())
		for ; ; time.Sleep(20 * time.Millisecond) {
			if page, err := node.ReadPage(ctx, req); connect.CodeOf(err) != connect.CodeUnavailable {
				return page, err
			}
		}
	}
	kept, err := read("n1", &api.ReadRequest{Limit: 1, Fresh: true})
	check(t, err)
	lost, err := read("n1", &api.ReadRequest{From: kept.Next, AfterBlock: kept.LastBlock})
	check(t, err)
	d.strike("n2")
	d.restore()

	wantRefusal := func() {
		page, err := read("n2", &api.ReadRequest{From: lost.Next, AfterBlock: lost.LastBlock})
		if api.FailureOf(err).GetReason() != api.Reason_REASON_ABANDONED {
			t.Fatalf("a reader of the lost entry gets %v, %v", page, err)
		}
	}
	wantRefusal()
	d.run("new\nnewer\n", "append").exits(cli.ExitDone)
	wantRefusal()
	page, err := read("n2", &api.ReadRequest{From: kept.Next, AfterBlock: kept.LastBlock, Fresh: true})
	if check(t, err); page.Era != 1 || len(page.Entries) == 0 || string(page.Entries[0].Payload) != "new" {
		t.Errorf("from the earlier page, the reader gets %v", page)
	}
}
