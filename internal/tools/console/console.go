// Package console serves a read-only view of a cluster to a browser.
//
// A browser cannot easily present a Kestrel certificate, so the console runs on
// the viewer's own machine, with their profile, and listens only on loopback.
// Its address holds a secret, which keeps out the machine's other users and
// other sites' scripts. It asks a node for entries only when the viewer looks a key up (lookup.go).
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
)

const writeTimeout = time.Minute

//go:embed web
var files embed.FS

// A Console watches one cluster until it is closed.
type Console struct {
	URL string // with the secret

	secret  string
	lookups atomic.Bool
	server  *http.Server
	watcher *watcher
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start connects to a cluster, and serves its console at a loopback address. ctx bounds only the connecting.
func Start(ctx context.Context, listen string, profile *client.Profile, options client.Options) (*Console, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", listen)
	if err != nil {
		return nil, err
	}
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		err := fmt.Errorf("%w: %s is not on loopback, and the console has no TLS: use 127.0.0.1:PORT, and reach it with ssh -L", client.ErrInvalid, listen)
		return nil, errors.Join(err, listener.Close())
	}
	c := &Console{secret: strings.ToLower(rand.Text())}
	if c.watcher, err = newWatcher(ctx, profile, options); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	c.URL = fmt.Sprintf("http://%v/%s/", listener.Addr(), c.secret)
	c.server = &http.Server{Handler: c.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: writeTimeout, IdleTimeout: time.Minute}
	ctx, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	c.running.Go(func() { c.watcher.run(ctx) })
	c.running.Go(func() { _ = c.server.Serve(listener) }) // it ends only at Close
	return c, nil
}

// AllowLookups lets whoever has the address look up keys with the profile's rights, and see their payloads.
func (c *Console) AllowLookups() { c.lookups.Store(true) }

// Close stops the console.
func (c *Console) Close() error {
	c.stop()
	err := c.server.Close()
	c.running.Wait()
	return errors.Join(err, c.watcher.close())
}

func (c *Console) handler() http.Handler {
	web, _ := fs.Sub(files, "web") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(web))
	mux.HandleFunc("GET /view.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		shown := *c.watcher.view.Load()
		shown.MayRead = shown.MayRead && c.lookups.Load()
		_ = json.NewEncoder(w).Encode(&shown) // it fails only if the browser has gone
	})
	mux.HandleFunc("POST /lookup", func(w http.ResponseWriter, r *http.Request) {
		if !c.lookups.Load() {
			http.Error(w, "This console looks up no key: start it with --lookups.", http.StatusForbidden)
			return
		}
		c.lookup(w, r)
	})
	inside := http.StripPrefix("/"+c.secret, mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		secret, _, whole := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if !whole || subtle.ConstantTimeCompare([]byte(secret), []byte(c.secret)) != 1 {
			http.Error(w, "Use the whole address that kestrel printed.", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		inside.ServeHTTP(w, r)
	})
}
