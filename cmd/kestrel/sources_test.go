package main

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestAuditTakesWhateverVerifyAcceptsAndSaysWhatItPassedOver(t *testing.T) {
	attack, dir := ledgertest.Attacks(1)[0], t.TempDir()
	genesis, proof := saveJSON(t, dir+"/genesis.json", attack.Left.Genesis), dir+"/proof.json"
	north := saveJSON(t, dir+"/north.json", attack.Receipts[0])
	audit := func(sources ...string) outcome {
		return kestrel(t, "", append([]string{"audit", "--genesis", genesis, north}, sources...)...)
	}
	plain, err := os.ReadFile(saveJSON(t, dir+"/south.json", attack.Receipts[1]))
	check(t, err)
	for name, text := range map[string]string{
		"escaped.json": strings.Replace(string(plain), `"kestrel-`, `"\u006bestrel-`, 1),
		"no suffix":    "\n " + string(plain),
	} {
		folder := t.TempDir()
		check(t, os.WriteFile(folder+"/"+name, []byte(text), 0o600))
		check(t, os.WriteFile(folder+"/notes.txt", []byte("nothing"), 0o600))
		kestrel(t, "", "verify", "--genesis", genesis, folder+"/"+name).exits(cli.ExitDone)
		audit(folder, "--out", proof).exits(cli.ExitFork, "has forked", "passed over "+folder+"/notes.txt")
	}
	audit(saveJSON(t, dir+"/refused.json", &ledger.Refusal{Reason: ledger.Conflict, Listing: *attack.Receipts[1]})).exits(cli.ExitFork, "has forked")
	audit(proof).exits(cli.ExitFork, "proof of an offence")
}

// An endlessNode sends one message of evidence again and again.
type endlessNode struct {
	api.UnimplementedLogHandler
	bytes int
}

func (n endlessNode) Evidence(ctx context.Context, _ *api.EvidenceRequest, stream *connect.ServerStream[api.EvidenceResponse]) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if err := stream.Send(&api.EvidenceResponse{Bundle: make([]byte, n.bytes)}); err != nil {
			return err
		}
	}
	return nil
}

func TestALiveSourceCannotHoldAnAuditForEver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	n3, err := c.Node("n3")
	check(t, err)
	settings, err := config.Load(n3.Config)
	check(t, err)
	for flags, node := range map[string]endlessNode{"--timeout 2s": {bytes: 1}, "--source-timeout 1s": {bytes: 100 << 10}} {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		check(t, err)
		routes := http.NewServeMux()
		routes.Handle(api.NewLogHandler(node))
		server := &http.Server{Handler: routes, TLSConfig: settings.Credentials.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute}
		go func() { _ = server.ServeTLS(listener, "", "") }()
		o := c.run("", "audit --genesis "+c.GenesisPath()+" "+flags+" https://"+listener.Addr().String())
		check(t, server.Close())
		// On a slow machine the source may fail sooner, in another way. Only the test's own deadline must not be what ends it.
		if o.code == cli.ExitDone || !strings.HasPrefix(o.stdout, "NOT DECIDED") || strings.Contains(o.stderr, context.DeadlineExceeded.Error()) {
			t.Errorf("with %s: exit code %d\n%s%s", flags, o.code, o.stdout, o.stderr)
		}
		t.Log(o.stderr)
	}
}
