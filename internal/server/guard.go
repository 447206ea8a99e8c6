package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
)

// stallTimeout ends a call whose client does not finish its request, or does
// not read. That also bounds how long it keeps blocks and proofs in memory.
const stallTimeout = 30 * time.Second

// rule returns what a call counts against, the right that it needs,
// and whether the caller has that. A call that is not listed is for operators.
func rule(procedure string, id enrol.Identity) (uses resource, right string, has bool) {
	switch procedure {
	case api.LogAppendProcedure:
		return appendCalls, "a writer", id.Writer
	case api.LogAppendStreamProcedure:
		return appendStreams, "a writer", id.Writer
	case api.LogReadProcedure, api.LogReadPageProcedure, api.LogReceiptProcedure:
		return readCalls, "a reader", id.Reader
	case api.LogHeadProcedure, api.LogReportProcedure, api.LogLineageProcedure, api.LogEvidenceProcedure, api.LogMembersProcedure, api.LogStatusProcedure,
		"/metrics", "/healthz", "/readyz":
		return otherCalls, "a member", id.Writer || id.Reader || id.Operator || id.Node
	default:
		return otherCalls, "an operator", id.Operator
	}
}

type (
	identityKey struct{}
	senderKey   struct{}
	connKey     struct{}
)

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// caller returns who made the call that ctx belongs to.
func caller(ctx context.Context) enrol.Identity { return ctx.Value(identityKey{}).(enrol.Identity) }

// sender is the caller, or the node that passed its call on.
func sender(ctx context.Context) enrol.Identity { return ctx.Value(senderKey{}).(enrol.Identity) }

// guard checks rights and limits before any of a request's body is read.
func (s *server) guard(mux *http.ServeMux, failures *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		refuse := func(err error) {
			// No limit counts a refused call, so it must not be left to linger. These fail only if the client has gone.
			_ = control.SetReadDeadline(time.Now().Add(s.stallTimeout))
			_ = control.SetWriteDeadline(time.Now().Add(2 * s.stallTimeout)) // HTTP/1.1 waits for the body first
			_ = failures.Write(w, r, wire(err))
		}
		id, err := enrol.IdentityOf(r.TLS.PeerCertificates[0])
		if err != nil {
			refuse(connect.NewError(connect.CodeUnauthenticated, err))
			return
		}
		sender := id
		if id.Node && r.Header.Get(hospitalHeader) != "" {
			if id, err = s.onBehalf(id, r.Header); err != nil {
				refuse(err)
				return
			}
		}
		r = r.WithContext(context.WithValue(context.WithValue(r.Context(), identityKey{}, id), senderKey{}, sender))
		check := func() error { return s.checkKey(r.Context()) }
		if err := check(); err != nil {
			if s.barred(sender) {
				w.Header().Set("Connection", "close") // it may date from when the key was its hospital's
			}
			refuse(err)
			return
		}
		uses, right, has := rule(r.URL.Path, id)
		if !has {
			refuse(connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("%s is for %s, and the certificate of %s does not give that right", r.URL.Path, right, id.Name)))
			return
		}
		if r.ContentLength > api.MaxRequestBytes && r.URL.Path != api.LogAppendStreamProcedure {
			refuse(invalid("it has %d bytes, and may have %d; a payload may have 1 MiB", r.ContentLength, api.MaxRequestBytes))
			return
		}
		limit := s.allowance(r.Context(), uses)
		if !s.door.admitted(r.Context().Value(connKey{}).(net.Conn)) || !limit.try(1) {
			refuse(errBusy)
			return
		}
		defer limit.release(1)

		if r.URL.Path != api.LogAppendStreamProcedure && r.ContentLength != 0 {
			body := &meteredBody{ReadCloser: r.Body, limit: s.allowance(r.Context(), bodyBytes)}
			defer func() { body.limit.release(body.bytes) }()
			r.Body = body
			_ = control.SetReadDeadline(time.Now().Add(s.stallTimeout)) // both protocols have deadlines
		}
		mux.ServeHTTP(&timedWriter{ResponseWriter: w, control: control, check: check, timeout: s.stallTimeout}, r)
	})
}

// A meteredBody counts what is read of it against a limit.
type meteredBody struct {
	io.ReadCloser
	limit allowance
	bytes int64
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.limit.try(int64(n)) {
		return 0, wire(errBusy)
	}
	b.bytes += int64(n)
	if err != nil && !errors.Is(err, io.EOF) {
		return n, wire(fmt.Errorf("reading the request: %w", err))
	}
	return n, err
}

// A timedWriter keeps its write deadline ahead for as long as writes succeed.
type timedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	check   func() error // whether the caller may still be written to
	timeout time.Duration
	renewed time.Time
}

func (w *timedWriter) Write(p []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	if now := time.Now(); now.Sub(w.renewed) > w.timeout/32 {
		w.renewed = now
		_ = w.control.SetWriteDeadline(now.Add(w.timeout)) // if it fails, so will the write
	}
	return w.ResponseWriter.Write(p)
}

func (w *timedWriter) Flush() { _ = w.control.Flush() } // if it fails, so will the next write
