package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
)

// One hospital's limits at one node.
const (
	maxAppendCalls = 1 << 14
	maxStreams     = 1 << 10 // append streams; and, separately, reads and replacements
	maxOtherCalls  = 1 << 10
	maxBodyBytes   = 64 << 20 // of calls in progress, append streams aside

	// stallTimeout ends a call whose client does not finish its request, or does
	// not read. That also bounds how long it keeps blocks and proofs in memory.
	stallTimeout = 30 * time.Second
)

// A usage is what is left of one hospital's limits. Each kind of call has its
// own, so that hung readers never keep a writer out.
type usage struct{ appends, appendStreams, reads, others, bodies *semaphore.Weighted }

func (s *server) usageOf(hospital string) *usage {
	u, ok := s.usage.Load(hospital)
	if !ok {
		limit := semaphore.NewWeighted
		u, _ = s.usage.LoadOrStore(hospital,
			&usage{limit(maxAppendCalls), limit(maxStreams), limit(maxStreams), limit(maxOtherCalls), limit(maxBodyBytes)})
	}
	return u.(*usage)
}

// rule returns the limit that a call counts against, the right that it needs,
// and whether the caller has that. A call that is not listed is for operators.
func rule(procedure string, id enrol.Identity, u *usage) (limit *semaphore.Weighted, right string, has bool) {
	switch procedure {
	case api.LogAppendProcedure:
		return u.appends, "a writer", id.Writer
	case api.LogAppendStreamProcedure:
		return u.appendStreams, "a writer", id.Writer
	case api.LogReadProcedure, api.LogReadPageProcedure, api.LogReceiptProcedure:
		return u.reads, "a reader", id.Reader
	case api.LogHeadProcedure, api.LogLineageProcedure, api.LogEvidenceProcedure, api.LogMembersProcedure, api.LogStatusProcedure:
		return u.others, "a member", id.Writer || id.Reader || id.Operator || id.Node
	default:
		return u.others, "an operator", id.Operator
	}
}

type identityKey struct{}

// caller returns who made the call that ctx belongs to.
func caller(ctx context.Context) enrol.Identity { return ctx.Value(identityKey{}).(enrol.Identity) }

// guard checks rights and limits before any of a request's body is read.
func (s *server) guard(mux *http.ServeMux, failures *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse := func(err error) { _ = failures.Write(w, r, wire(err)) } // it fails only if the client has gone
		id, err := enrol.IdentityOf(r.TLS.PeerCertificates[0])
		if err != nil {
			refuse(connect.NewError(connect.CodeUnauthenticated, err))
			return
		}
		u := s.usageOf(id.Hospital)
		limit, right, has := rule(r.URL.Path, id, u)
		if !has {
			refuse(connect.NewError(connect.CodePermissionDenied,
				fmt.Errorf("%s is for %s, and the certificate of %s does not give that right", r.URL.Path, right, id.Name)))
			return
		}
		if r.ContentLength > api.MaxRequestBytes && r.URL.Path != api.LogAppendStreamProcedure {
			refuse(invalid("it has %d bytes, and may have %d; a payload may have 1 MiB", r.ContentLength, api.MaxRequestBytes))
			return
		}
		if !limit.TryAcquire(1) {
			refuse(errBusy)
			return
		}
		defer limit.Release(1)

		control := http.NewResponseController(w)
		r = r.WithContext(context.WithValue(r.Context(), identityKey{}, id))
		if r.URL.Path != api.LogAppendStreamProcedure {
			body := &meteredBody{ReadCloser: r.Body, limit: u.bodies}
			defer func() { u.bodies.Release(body.bytes) }()
			r.Body = body
			_ = control.SetReadDeadline(time.Now().Add(stallTimeout)) // both protocols have deadlines
		}
		mux.ServeHTTP(&timedWriter{ResponseWriter: w, control: control}, r)
	})
}

// A meteredBody counts what is read of it against a limit.
type meteredBody struct {
	io.ReadCloser
	limit *semaphore.Weighted
	bytes int64
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if !b.limit.TryAcquire(int64(n)) {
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
	renewed time.Time
}

func (w *timedWriter) Write(p []byte) (int, error) {
	if now := time.Now(); now.Sub(w.renewed) > time.Second {
		w.renewed = now
		_ = w.control.SetWriteDeadline(now.Add(stallTimeout)) // if it fails, so will the write
	}
	return w.ResponseWriter.Write(p)
}

func (w *timedWriter) Flush() { _ = w.control.Flush() } // if it fails, so will the next write
