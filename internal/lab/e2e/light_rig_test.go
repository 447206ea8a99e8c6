package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/dial"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/node"
	"example.com/kestrel/internal/node/config"
)

// The nodes of a twins cluster. The last two are one hospital's.
const (
	twinSpare, twinReplica = "n4", "n5"
	twinOld, twinLight     = "n6", "n7"
)

var twinFullNodes = []string{"n1", "n2", "n3", twinSpare, twinReplica}

// Twins is a cluster in this process, so that its clock can be moved. One hospital has a scoped node of each form.
type twins struct {
	testing.TB
	*dev.Cluster
	ctx      context.Context
	hospital dev.Scoped
	skew     atomic.Int64 // of every node's clock
	stops    map[string]func()
	front    *front   // through which the light node reaches the replica
	others   []*front // likewise, from its next start
}

func startTwins(t testing.TB, retain int64, skew time.Duration) *twins {
	return startTwinsOf(t, dev.Options{Acceptors: 3, Spares: 1, Replicas: 1, Retain: retain}, skew)
}

// startTwinsOf takes options that make five full nodes.
func startTwinsOf(t testing.TB, options dev.Options, skew time.Duration) *twins {
	ctx, cancel := context.WithTimeout(t.Context(), 5*timeout)
	t.Cleanup(cancel)
	w := &twins{TB: t, ctx: ctx, stops: map[string]func(){}}
	dir := t.TempDir()
	options.Dir, options.Scoped = dir, 1
	w.must(dev.Create(options))
	var err error
	w.Cluster, err = dev.Open(dir)
	w.must(err)
	w.hospital = w.Scoped()[0]
	_, err = w.EnrolLight(w.hospital.Hospital)
	w.must(err)
	w.front = w.newFront(w.settings(twinReplica), w.settings(twinLight).Credentials)
	w.skew.Store(int64(skew))
	t.Cleanup(w.stopAll)
	w.startAll()
	return w
}

func (w *twins) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *twins) settings(name string) *config.Node {
	n, err := w.Node(name)
	w.must(err)
	c, err := config.Load(n.Config)
	w.must(err)
	return c
}

func (w *twins) start(name string) {
	machine := node.RealMachine()
	machine.Now = func() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }
	machine.RecentPositions, machine.Digest = 0, hl7.Digest // so that the hospital's nodes judge every mark
	if name == twinLight {
		fronts := append([]*front{w.front}, w.others...)
		machine.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return fronts[max(0, slices.IndexFunc(fronts, func(f *front) bool { return f.of == address }))].dial(ctx, address)
		}
	}
	c := w.settings(name)
	logger := slog.New(slog.NewTextHandler(w.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("at", name)
	ctx, cancel := context.WithCancel(w.ctx)
	ended := make(chan error, 1)
	go func() { ended <- node.Run(ctx, machine, c, logger) }()
	w.stops[name] = func() {
		cancel()
		w.must(<-ended)
	}
}

func (w *twins) stop(name string) {
	if stop := w.stops[name]; stop != nil {
		delete(w.stops, name)
		stop()
	}
}

func (w *twins) startAll() {
	for _, name := range append(twinFullNodes, twinOld, twinLight) {
		w.start(name)
	}
}

func (w *twins) stopAll() {
	for name := range w.stops {
		w.stop(name)
	}
}

// copyData replaces one copy of a node's data folder with another.
func (w *twins) copyData(from, to string) {
	w.must(os.RemoveAll(to))
	w.must(os.CopyFS(to, os.DirFS(from)))
}

// until repeats a step until it succeeds, and gives the last failure if time runs out.
func (w *twins) until(what string, step func(context.Context) error) {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, timeout/2)
	defer cancel()
	var last error
	for {
		err := step(ctx)
		if err == nil {
			return
		} else if last == nil || ctx.Err() == nil {
			last = err
		}
		if !await.Sleep(ctx, 20*time.Millisecond) {
			w.Fatalf("waited for %s: %v", what, last)
		}
	}
}

// dial returns a client that keeps nothing on the disk, and so knows nothing of an earlier era.
func (w *twins) dial(path string, options client.Options) (c *client.Client) {
	profile, err := client.LoadProfile(path)
	w.must(err)
	profile.CacheFile, profile.KeptDir = "", ""
	options.Timeout = timeout / 2
	w.until("a client of "+filepath.Base(filepath.Dir(path)), func(ctx context.Context) error {
		c, err = client.Dial(ctx, profile, options)
		return err
	})
	return c
}

func (w *twins) transport(credentials *tls.Config) *http.Transport {
	transport := &http.Transport{TLSClientConfig: credentials, ForceAttemptHTTP2: true}
	w.Cleanup(transport.CloseIdleConnections)
	return transport
}

func (w *twins) callAs(credentials *tls.Config, address string) api.LogClient {
	return api.NewLogClient(&http.Client{Transport: w.transport(credentials)}, "https://"+address)
}

// callAt returns a way to call one node, with no client to choose another.
func (w *twins) callAt(name, profile string) api.LogClient {
	return w.callAs(w.credentialsOf(profile).ClientTLS(), w.settings(name).ClientAdvertise)
}

func (w *twins) credentialsOf(profile string) *enrol.Credentials {
	p, err := client.LoadProfile(profile)
	w.must(err)
	credentials, err := enrol.NewCredentials(p.Key, enrol.Grant{Root: p.Root, Certificate: p.Certificate, Enrolment: p.Enrolment})
	w.must(err)
	return credentials
}

// A front stands for one source, and passes on what that sends once a trick has changed it.
type front struct {
	api.UnimplementedLogHandler
	real        api.LogClient
	of, address string

	mu      sync.Mutex
	trick   func(*api.FeedResponse) (changed bool)
	played  int // times that the present trick has changed a response
	streams int // that are open

	hidesPositions atomic.Bool // of lookups
	hidesHead      atomic.Bool // when roots are compared
}

func (w *twins) newFront(source *config.Node, caller *enrol.Credentials) *front {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	f := &front{real: w.callAs(caller.ClientTLS(), source.ClientAdvertise), of: source.ClientAdvertise, address: listener.Addr().String()}
	mux := http.NewServeMux()
	_, tricked := api.NewLogHandler(f)
	mux.Handle(api.LogFeedProcedure, tricked)
	mux.Handle(api.LogReadProcedure, tricked)
	others := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: f.of})
	others.Transport, others.ErrorLog = w.transport(caller.ClientTLS()), slog.NewLogLogger(slog.DiscardHandler, 0)
	others.ModifyResponse = f.changePage
	mux.Handle("/", others)
	web := &http.Server{Handler: mux, TLSConfig: source.Credentials.ServerTLS(), ErrorLog: others.ErrorLog} //nolint:gosec // a test's
	go web.ServeTLS(listener, "", "")                                                                       //nolint:errcheck // it ends when closed
	w.Cleanup(func() { _ = web.Close() })
	return f
}

func (f *front) dial(ctx context.Context, address string) (net.Conn, error) {
	if address == f.of {
		address = f.address
	}
	return dial.TCP(ctx, address)
}

func (f *front) play(trick func(*api.FeedResponse) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trick, f.played = trick, 0
}

func (f *front) counts() (played, streams int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.played, f.streams
}

func (f *front) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *front) Feed(ctx context.Context, req *api.FeedRequest, to *connect.ServerStream[api.FeedResponse]) error {
	call, err := f.real.Feed(ctx, req)
	if err != nil {
		return err
	}
	defer call.Close()
	if !call.Receive() {
		return call.Err()
	}
	f.locked(func() { f.streams++ })
	defer f.locked(func() { f.streams-- })
	for more := true; more; more = call.Receive() {
		f.locked(func() {
			if f.trick != nil && f.trick(call.Msg()) {
				f.played++
			}
		})
		if err := to.Send(call.Msg()); err != nil {
			return err
		}
	}
	return errors.Join(call.Err(), ctx.Err())
}

func (f *front) Read(ctx context.Context, req *api.ReadRequest, to *connect.ServerStream[api.ReadResponse]) error {
	call, err := f.real.Read(ctx, req)
	if err != nil {
		return err
	}
	defer call.Close()
	for call.Receive() {
		f.playOn(call.Msg())
		if err := to.Send(call.Msg()); err != nil {
			return err
		}
	}
	return call.Err()
}

func (f *front) playOn(page *api.ReadResponse) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if asFeed := (&api.FeedResponse{Owed: page.Owed, Selection: page.Selection}); f.trick != nil && f.trick(asFeed) {
		page.Owed, page.Selection = asFeed.Owed, asFeed.Selection
		f.played++
	}
}

// changePage plays the trick on an answer to ReadPage. That call goes by the proxy, which keeps the header that names its caller.
func (f *front) changePage(res *http.Response) error {
	switch path := res.Request.URL.Path; {
	case res.StatusCode != http.StatusOK:
	case path == api.LogReadPageProcedure:
		return changeBody(res, new(api.ReadResponse), f.playOn)
	case path == api.LogLookupProcedure && f.hidesPositions.Load():
		return changeBody(res, new(api.LookupResponse), func(page *api.LookupResponse) { page.Positions = nil })
	case path == api.LogCompareFeedsProcedure && f.hidesHead.Load():
		return changeBody(res, new(api.CompareFeedsResponse), func(page *api.CompareFeedsResponse) { page.Head = nil })
	}
	return nil
}

func changeBody[M proto.Message](res *http.Response, page M, change func(M)) error {
	body, err := io.ReadAll(res.Body)
	if err = errors.Join(err, res.Body.Close(), proto.Unmarshal(body, page)); err != nil {
		return err
	}
	change(page)
	body, err = proto.Marshal(page)
	res.Body, res.ContentLength = io.NopCloser(bytes.NewReader(body)), -1
	res.Header.Del("Content-Length")
	return err
}
