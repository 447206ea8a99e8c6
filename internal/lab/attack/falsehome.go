package attack

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/packer/packstream"
)

// falseBeat is how often a false home repeats what it has to say.
const falseBeat = 10 * time.Millisecond

// A falseHome answers the sixth hospital's node at a corrupt node's address. It has no room for packs, and says what it is told to.
type falseHome struct {
	api.UnimplementedLogHandler
	honest api.LogClient                              // for the lineage
	trace  func(*api.TraceRequest) *api.TraceResponse // or nil

	listed  atomic.Pointer[api.Listed]
	page    atomic.Pointer[api.ReadResponse]    // for the next read
	receipt atomic.Pointer[api.ReceiptResponse] // for the next call
	beats   atomic.Int64
}

// serve answers until stop is called, or the scene ends.
func (h *falseHome) serve(ctx context.Context, s *Scene, node *config.Node) (stop func(), _ error) {
	honest, err := s.rawAPI("n1", node.Credentials.ClientTLS(), nil)
	if err != nil {
		return nil, err
	}
	h.honest = honest
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", node.ClientListen)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	_, handler := api.NewLogHandler(h)
	handler = withPacks(ctx, handler, h.beat)
	server := &http.Server{TLSConfig: node.Credentials.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: HarmTimeout}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, err := enrol.IdentityOf(r.TLS.PeerCertificates[0])
		if err != nil || id.Hospital != sixthHospital {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(w, r)
	})
	go func() { _ = server.ServeTLS(listener, "", "") }() // it ends when it is closed
	stop = func() {
		cancel()
		_ = server.Close()
	}
	s.Cleanup(stop)
	return stop, nil
}

// beat returns what the false home next says on a pack stream.
func (h *falseHome) beat() *api.PackStreamResponse {
	res := &api.PackStreamResponse{Height: math.MaxUint32}
	if listed := h.listed.Load(); listed != nil {
		res.Listed = []*api.Listed{listed}
	}
	h.beats.Add(1)
	return res
}

// withPacks adds pack streams to a handler. Each takes no packs, and says what beat returns until the packer hangs up or ctx ends.
func withPacks(ctx context.Context, handler http.Handler, beat func() *api.PackStreamResponse) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != packstream.Path {
			handler.ServeHTTP(w, r)
			return
		}
		stream, err := packstream.Accept(w, r, HarmTimeout)
		if err != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		defer stream.Close()
		go func() {
			for {
				if _, err := stream.Receive(); err != nil {
					return
				}
			}
		}()
		for stream.Send(beat()) == nil && pause(ctx, falseBeat) {
			continue
		}
	})
}

func (h *falseHome) Trace(_ context.Context, req *api.TraceRequest) (*api.TraceResponse, error) {
	if h.trace == nil {
		return nil, errors.New("it has nothing to show")
	}
	return h.trace(req), nil
}

// Lineage never fails, so that a node which passes calls on to the liar does not leave it.
func (h *falseHome) Lineage(ctx context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	res, _ := h.honest.Lineage(ctx, req)
	return cmp.Or(res, new(api.LineageResponse)), nil
}

func (h *falseHome) ReadPage(context.Context, *api.ReadRequest) (*api.ReadResponse, error) {
	if page := h.page.Swap(nil); page != nil {
		return page, nil
	}
	return nil, errors.New("it has nothing to show")
}

func (h *falseHome) Receipt(context.Context, *api.ReceiptRequest) (*api.ReceiptResponse, error) {
	if receipt := h.receipt.Swap(nil); receipt != nil {
		return receipt, nil
	}
	return nil, errors.New("it has nothing to show")
}

func awaitTrue(ctx context.Context, what string, done func() bool) error {
	for ; !done(); time.Sleep(falseBeat) {
		if ctx.Err() != nil {
			return errors.New("gave up waiting until " + what)
		}
	}
	return nil
}

// plainClient returns the sixth hospital's way to one node that verifies nothing and keeps nothing, as a JSON caller has.
func (s *Scene) plainClient(node string) (api.LogClient, error) {
	p, err := s.Profile(sixthHospital)
	if err != nil {
		return nil, err
	}
	credentials, err := enrol.NewCredentials(p.Key, enrol.Grant{Root: p.Root, Certificate: p.Certificate, Enrolment: p.Enrolment})
	if err != nil {
		return nil, err
	}
	return s.rawAPI(node, credentials.ClientTLS(), nil)
}

// plainAppend sends an entry again until it has an outcome.
func plainAppend(ctx context.Context, to api.LogClient, writer string, sequence uint64, link, payload string) (*api.AppendResponse, error) {
	for {
		res, err := to.Append(ctx, &api.AppendRequest{Writer: writer, Sequence: sequence, Link: link, Key: "patient 7", Payload: []byte(payload)})
		if connect.CodeOf(err) != connect.CodeUnavailable || ctx.Err() != nil {
			return res, err
		}
		time.Sleep(falseBeat)
	}
}
