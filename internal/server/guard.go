package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/packer/packstream"
)

// stallTimeout ends a call whose client does not finish its request, or does
// not read. That also bounds how long it keeps blocks and proofs in memory.
const stallTimeout = 30 * time.Second

// stallBytes must pass within each stallTimeout, of a request or an answer that is longer. So a thin link is no stall, and a trickle is.
const stallBytes = 256 << 10

// Answers count against a limit while they are written. Small ones are bounded well enough
// by the number of calls, and the largest counts as no more than one key may have.
const (
	smallAnswerBytes      = 16 << 10
	maxCountedAnswerBytes = 64 << 20
)

const operatorRight = "an operator"

// A gate admits connections and calls. No call reaches its handler before the gate has checked its rights and its limits.
type gate struct {
	*host
	activity  *activity
	quotas    *quotas
	rights    *rights
	freshness *freshness
	staleness *staleness
	appends   *appendServer

	places      *places
	connLimiter connLimiter
}

// rule returns what a call counts against, the right that it needs,
// and whether the caller has that. A call that is not listed is for operators.
func rule(procedure string, c *call) (uses resource, right string, has bool) {
	id := &c.caller
	switch procedure {
	case api.LogAppendProcedure, api.LogAppendBatchProcedure:
		return appendCalls, "a writer, on its own connection", id.Writer && !c.passedOn()
	case api.LogAppendStreamProcedure:
		return appendStreams, "a writer, on its own connection", id.Writer && !c.passedOn()
	case packstream.Path:
		return packStreams, "a writer or a node", id.Writer || id.Node
	case api.LogTraceProcedure:
		return appendCalls, "a writer or a node", id.Writer || id.Node
	case api.LogLastSequenceProcedure:
		return appendCalls, "a writer", id.Writer
	case api.LogReadProcedure, api.LogReadPageProcedure, api.LogReceiptProcedure:
		return readCalls, "a reader", id.Reader
	case api.LogLookupProcedure: // a light node asks about old marks
		return readCalls, "a reader", id.Reader || id.Node && id.Scoped && !c.passedOn()
	case api.LogCopyIndexProcedure, api.LogCopyChartsProcedure, api.LogIndexBucketProcedure, api.LogCopyPatientsProcedure, api.LogEntriesProcedure:
		return readCalls, "a node, on its own connection", id.Node && !c.passedOn()
	case api.LogFeedProcedure:
		return readCalls, "a scoped node, on its own connection", id.Node && id.Scoped && !c.passedOn()
	case api.LogCompareFeedsProcedure:
		return otherCalls, "a scoped node, on its own connection", id.Node && id.Scoped && !c.passedOn()
	case api.AccessDisclosuresProcedure:
		return readCalls, "a reader or an operator, on its own connection", (id.Reader || id.Operator) && !c.passedOn()
	case api.AccessKeepRecordsProcedure, api.AccessFlushRecordsProcedure:
		return otherCalls, "a node, on its own connection", id.Node && !c.passedOn()
	case api.AdminSubmitOwnDrainProcedure:
		return otherCalls, "a node, on its own connection", id.Node && !c.passedOn()
	case api.LogGapsProcedure:
		return otherCalls, "a writer, a reader or an operator", id.Writer || id.Reader || id.Operator || id.Node && id.Scoped
	case api.AccessExchangeCertificatesProcedure:
		return otherCalls, "a node or an operator, on its own connection", (id.Node || id.Operator) && !c.passedOn()
	case api.LogReportProcedure, api.LogEvidenceProcedure:
		return otherCalls, "an auditor, a writer, a reader or an operator", id.Auditor || id.Writer || id.Reader || id.Operator || id.Node
	case api.LogHeadProcedure, api.LogLineageProcedure, api.LogMembersProcedure, api.LogStatusProcedure,
		"/metrics", "/healthz", "/readyz", "/safe-to-stop", healthProcedure, reflectionProcedure, alphaReflectionProcedure:
		return otherCalls, "a member", id.Writer || id.Reader || id.Operator || id.Node || id.Monitor || id.Auditor
	default:
		return otherCalls, operatorRight, id.Operator && !c.passedOn()
	}
}

// exists reports whether a path names a call or a page that some caller may have. It only chooses between two refusals.
func exists(path string) bool {
	if _, right, _ := rule(path, new(call)); right != operatorRight || path == api.AccessImportRecordsProcedure || strings.HasPrefix(path, "/debug/") {
		return true
	}
	method, ok := strings.CutPrefix(path, "/"+api.AdminName+"/")
	return ok && api.File_kestrel_v1_kestrel_proto.Services().ByName("Admin").Methods().ByName(protoreflect.Name(method)) != nil
}

// errUnknownPath is UNIMPLEMENTED in gRPC, on which stock clients do without the call, and otherwise 404.
func errUnknownPath(r *http.Request) error {
	code := connect.CodeNotFound
	if strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
		code = connect.CodeUnimplemented
	}
	return connect.NewError(code, errors.New("there is no such call or page"))
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// guard checks rights and limits before any of a request's body is read.
func (s *gate) guard(mux *http.ServeMux, failures *connect.ErrorWriter) http.Handler {
	return http.HandlerFunc(func(plain http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(net.Conn)
		entrant, admitted := s.connLimiter.admitted(conn)
		if !admitted {
			return // it has been hung up on
		}
		w := &timedWriter{ResponseWriter: plain, control: http.NewResponseController(plain), timeout: s.stallTimeout}
		if r.ProtoMajor > 1 {
			w.unread = r.Body
		}
		err := entrant.refusal
		if err != nil {
			w.Header().Set("Connection", "close")
		} else if err = s.serve(mux, w, r); err == nil {
			return
		}
		// HTTP/1.1 waits for the body before it answers. That wait must not use up the answer's time.
		// These calls fail only if the client has gone.
		_ = w.control.SetReadDeadline(time.Now().Add(s.stallTimeout))
		if r.ProtoMajor > 1 || r.Header.Get("Expect") == "" {
			_ = r.Body.Close()
		}
		turn := s.quotas.usages.allowance(entrant.id, refusals)
		if !turn.try(1) {
			hangUp(conn)
			return
		}
		defer turn.release(1)
		_ = s.quotas.meters.calls.charge(r.Context(), entrant.id, 1) // or refusals would be free; if it fails, so will the write
		_ = w.control.SetWriteDeadline(time.Now().Add(2 * s.stallTimeout))
		_ = failures.Write(plain, r, wire(err))
		w.finish(r)
	})
}

// serve answers a request, or says why it is refused.
func (s *gate) serve(mux *http.ServeMux, w *timedWriter, r *http.Request) error {
	c, err := s.rights.identify(r)
	if err != nil {
		return err
	}
	ctx := context.WithValue(r.Context(), callKey{}, c)
	if err := s.rights.checkKey(ctx); err != nil {
		if s.rights.barred(c.sender) {
			w.Header().Set("Connection", "close") // it may date from when the key was its hospital's
		}
		s.recorder.noteDenial(ctx, err)
		return err
	}
	uses, right, has := rule(r.URL.Path, c)
	switch {
	case !has && !exists(r.URL.Path):
		return errUnknownPath(r)
	case !has:
		s.recorder.note(ctx, disclosure.Denied, 1)
		return connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("%s is for %s, and the certificate of %s does not give that right", r.URL.Path, right, c.caller.Name))
	case !s.rights.scopedNodesServe(c):
		err := wire(errScopedNode)
		s.recorder.noteDenial(ctx, err)
		return err
	case copiesOutlines(c) && s.outlinesOff():
		return errCopiesOutlines
	case r.ContentLength > api.MaxRequestBytes && uses != appendStreams:
		return invalid("it has %d bytes, and may have %d; a payload may have 1 MiB", r.ContentLength, api.MaxRequestBytes)
	}
	r = r.WithContext(ctx)
	if uses == appendStreams || uses == packStreams {
		return s.serveStream(mux, w, r, uses)
	}
	return s.serveCall(mux, w, r, uses)
}

// refuse notes that a call has met a limit, and returns the refusal.
func (s *quotas) refuse(c *call, refusal error) error {
	if !c.passedOn() {
		noteRefusal(s.noisy, c.sender, refusal)
	}
	return refusal
}

// serveCall answers any other request than a stream of entries or of packs, whose caller has the right to it.
func (s *gate) serveCall(mux *http.ServeMux, w *timedWriter, r *http.Request, uses resource) error {
	ctx := r.Context()
	c := callOf(ctx)
	limit := s.quotas.allowance(ctx, uses)
	if err := s.places.makeRoom(limit); err != nil {
		return s.quotas.refuse(c, err)
	}
	defer limit.release(1)
	w.reads = uses == readCalls
	var body *meteredBody
	if r.ContentLength != 0 {
		body = &meteredBody{ReadCloser: r.Body, limit: s.quotas.allowance(ctx, bodyBytes)}
		body.renew = func() { _ = w.control.SetReadDeadline(time.Now().Add(s.stallTimeout)) } // both protocols have deadlines
		defer func() { body.limit.release(body.bytes) }()
		r.Body = body
	}
	if m, cost := s.quotas.costOfCall(c); m.ChargeFraction(c.sender.Key, cost) > 0 {
		if body != nil && r.ProtoMajor > 1 {
			if err := s.takeIn(w, r); err != nil {
				return err
			}
		}
		if err := m.await(ctx, c.sender); err != nil {
			return err
		}
	}

	if body != nil {
		body.renew()
	}
	if isReflection(r.URL.Path) {
		w.unread = nil // it too reads as it answers, though only until the deadline
	}
	return s.handle(mux, w, r)
}

// handle runs a request's handler.
func (s *gate) handle(mux *http.ServeMux, w *timedWriter, r *http.Request) error {
	ctx := r.Context()
	w.check = func() error { return s.rights.checkKey(ctx) }
	if w.reads {
		w.check = func() error { return s.checkReader(ctx, w.begun) }
		if err := w.check(); err != nil { // before the answer is made, and recorded as given
			s.recorder.noteDenial(ctx, err)
			return err
		}
	}
	w.answers = s.quotas.allowance(ctx, answerBytes)
	callOf(ctx).sayWorking = w.sayWorking
	mux.ServeHTTP(w, r)
	if w.withheld != nil { // the web server would send 200 and no bytes, which in protobuf is an answer
		clear(w.Header())
		return w.withheld
	}
	w.finish(r)
	return nil
}

// checkReader is checkKey for a call that reads, once the node knows what it should of replaced certificates and of revocations.
func (s *gate) checkReader(ctx context.Context, begun bool) error {
	if !begun {
		s.rights.renewals.awaitFirstExchange(ctx)
	}
	if err := s.staleness.check(ctx); err != nil {
		return err
	}
	return s.rights.checkKey(ctx)
}

// costOfCall returns the meter that a call's sender is charged on, and how much.
func (s *quotas) costOfCall(c *call) (meter, float64) {
	appends := c.path == api.LogAppendProcedure || c.path == api.LogAppendBatchProcedure
	switch {
	case appends && c.caller.Hospital == s.credentials.Hospital:
		return s.meters.appendBytes, messageCostBytes // there may be one for each entry
	case c.path == api.LogLookupProcedure && !c.passedOn() && c.sender.Hospital == s.credentials.Hospital:
		return s.meters.calls, ownLookupCalls
	case c.passedOn():
		return s.meters.calls, 1.0 / relayShares
	}
	return s.meters.calls, 1
}

// takeIn reads the body of a request that must wait, so that it is counted. HTTP/2 would take it in anyway, as far as a window.
func (s *gate) takeIn(w *timedWriter, r *http.Request) error {
	if isReflection(r.URL.Path) {
		return errOverRate // its request has no end
	}
	_ = w.control.SetReadDeadline(time.Now().Add(s.stallTimeout)) // HTTP/2 has deadlines
	const envelopeBytes = 5                                       // of gRPC
	whole, err := io.ReadAll(io.LimitReader(r.Body, api.MaxRequestBytes+envelopeBytes+1))
	if len(whole) > api.MaxRequestBytes+envelopeBytes {
		return invalid("it has over %d bytes; a payload may have 1 MiB", api.MaxRequestBytes)
	}
	r.Body = io.NopCloser(bytes.NewReader(whole))
	return err
}

// A meteredBody counts what is read of it against a limit.
type meteredBody struct {
	io.ReadCloser
	limit allowance
	bytes int64
	renew func() // puts off the read deadline
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if full := b.limit.take(int64(n)); full != nil {
		return 0, wire(full)
	}
	if err == nil && b.bytes%stallBytes+int64(n) >= stallBytes {
		b.renew()
	}
	b.bytes += int64(n)
	if err != nil && !errors.Is(err, io.EOF) {
		return n, wire(fmt.Errorf("reading the request: %w", err))
	}
	return n, err
}

// A timedWriter keeps its write deadline ahead for as long as writes succeed, and
// bounds what a client that does not read can make the node hold meanwhile.
type timedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	check   func() error // whether the caller may still be written to
	answers allowance
	reads   bool      // the call changes nothing, so it may be refused after its work is done
	unread  io.Closer // an HTTP/2 request's body, until the answer begins
	timeout time.Duration
	renewed time.Time

	begun    bool  // the status has been sent, or chosen
	withheld error // why the check stopped an answer that has not begun
}

func (w *timedWriter) begin() {
	w.begun = true
	w.withheld = nil
}

func (w *timedWriter) WriteHeader(status int) {
	w.begin()
	w.ResponseWriter.WriteHeader(status)
}

// sayWorking sends an interim status, which does not begin the answer.
func (w *timedWriter) sayWorking() {
	_ = w.control.SetWriteDeadline(time.Now().Add(w.timeout)) // if it fails, so will the answer
	w.ResponseWriter.WriteHeader(http.StatusProcessing)
}

func (w *timedWriter) Write(p []byte) (int, error) {
	if err := w.check(); err != nil {
		if !w.begun {
			w.withheld = err
		}
		return 0, err
	}
	if held := min(int64(len(p)), maxCountedAnswerBytes); held > smallAnswerBytes {
		if full := w.answers.take(held); full != nil {
			w.check = func() error { return full }
			if w.reads && !w.begun {
				w.withheld = full
				return 0, full
			}
			// Only a break can tell the client: the status may have gone, and "busy" would deny an append that has landed.
			w.begin()
			return 0, cmp.Or(w.control.SetWriteDeadline(time.Unix(1, 0)), error(full))
		}
		defer w.answers.release(held)
	}
	w.begin()
	written := 0
	for {
		n, err := w.writePiece(p[written:min(len(p), written+stallBytes)])
		written += n
		if err != nil || written == len(p) {
			return written, err
		}
	}
}

func (w *timedWriter) writePiece(p []byte) (int, error) {
	const renewals = 32 // at most, in each timeout, since each costs a timer
	if now := time.Now(); now.Sub(w.renewed) > w.timeout/renewals {
		w.renewed = now
		_ = w.control.SetWriteDeadline(now.Add(w.timeout)) // if it fails, so will the write
	}
	w.dropUnread()
	return w.ResponseWriter.Write(p)
}

func (w *timedWriter) Flush() {
	w.begin()
	_ = w.control.Flush() // if it fails, so will the next write
}

// dropUnread frees what has come of the request, which may be a whole window.
func (w *timedWriter) dropUnread() {
	if w.unread != nil {
		_ = w.unread.Close() // that cannot fail
		w.unread = nil
	}
}

// finish waits until an HTTP/2 client has taken the answer. Otherwise the web server
// would wait after the call had ceased to count, for each stream of each connection.
func (w *timedWriter) finish(r *http.Request) {
	if r.ProtoMajor > 1 {
		w.Flush()
	}
}
