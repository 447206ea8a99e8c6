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
func TestAJSONPageSaysWhereANewEraBegan(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("lost\n", "append").exits(cli.ExitDone)
	d.strike("n2")
	d.restore()

	in := func(name string) string { return filepath.Join(filepath.Dir(d.ProfilePath()), name) }
	credentials, err := enrol.Load(enrol.Files{Root: in("root.pem"), Certificate: in("certificate.pem"), Key: in("key.pem")})
	check(t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS()}}
	defer web.CloseIdleConnections()
	node := api.NewLogClient(web, d.node("n2").ClientURL, connect.WithProtoJSON())
	ctx := deadline(t)
	var page *api.ReadResponse
	for ; page == nil; time.Sleep(20 * time.Millisecond) { // until the node has a leader
		check(t, ctx.Err())
		page, _ = node.ReadPage(ctx, &api.ReadRequest{From: 2, Fresh: true})
	}
	if page.GetEra() != 1 || page.GetEraFrom() != 1 {
		t.Errorf("the page is of era %d, from position %d", page.GetEra(), page.GetEraFrom())
	}
}
