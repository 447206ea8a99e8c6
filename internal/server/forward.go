package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

var errNoLog = errors.New("this node is a gateway only: ask one that holds the log")

// A forwarder routes each call of the Log service to its handler, and passes on what its node cannot answer,
// or only late. It keeps each commit that comes back (passed.go), and a client may check the rest as it would from any node.
type forwarder struct {
	*host
	appendHandler
	activity  *activity
	quotas    *quotas
	commits   *commitKeeper
	pacer     *readPacer
	freshness *freshness
	heads     *headServer
	reads     *readServer
	stored    *lightReader
	charted   *lightLookups
	lookups   *lookupServer
	statuses  *statusServer
	admin     *adminServer
}

// An appendHandler has the calls that the [appendServer] answers or passes on by itself.
type appendHandler interface {
	Append(context.Context, *api.AppendRequest) (*api.AppendResponse, error)
	AppendBatch(context.Context, *api.AppendBatchRequest) (*api.AppendBatchResponse, error)
	AppendStream(context.Context, *connect.BidiStream[api.AppendStreamRequest, api.AppendStreamResponse]) error
	LastSequence(context.Context, *api.LastSequenceRequest) (*api.LastSequenceResponse, error)
	Trace(context.Context, *api.TraceRequest) (*api.TraceResponse, error)
}

func (s *host) relayed() bool { return s.gatewayOnly || s.node.Status().Relayed }

// A method is a call that has one response.
type method[Req, Res any] = func(api.LogClient, context.Context, *Req) (*Res, error)

// pass makes a call upstream, and keeps the commits in its response.
func pass[Req, Res any](ctx context.Context, s *commitKeeper, timeout time.Duration, call method[Req, Res], req *Req) (*Res, error) {
	return forwardCall(ctx, s.activity, timeout, keeping(s, call), req)
}

// keeping returns a call that also keeps the commits in its response.
func keeping[Req, Res any](s *commitKeeper, call method[Req, Res]) method[Req, Res] {
	return func(from api.LogClient, ctx context.Context, req *Req) (*Res, error) {
		res, err := call(from, ctx, req)
		if err != nil {
			return nil, err
		}
		return res, s.keepAll(ctx, from, res)
	}
}

// forwardCall is pass for a caller that keeps the commits itself, or does not use them.
func forwardCall[Req, Res any](ctx context.Context, s *activity, timeout time.Duration, call method[Req, Res], req *Req) (res *Res, err error) {
	err = s.use(ctx, func(ctx context.Context) error {
		res, err = forward(ctx, s.upstream, timeout, func(ctx context.Context, a *acceptor) (*Res, error) { return call(a, ctx, req) })
		return err
	})
	return res, err
}

// confirmed has an acceptor judge the caller's key first, if this node has no membership to do it by.
func (s *rights) confirmed(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := s.askUpstreamOfKey(r.Context()); err != nil {
			_ = connect.NewErrorWriter().Write(w, r, err) // it fails only if the client has gone
			return
		}
		handler(w, r)
	}
}

// askUpstreamOfKey fails unless an acceptor takes the caller's key, or this node has judged that itself.
// It needs no quorum, and works after a fork, when the node's evidence is needed most.
func (s *rights) askUpstreamOfKey(ctx context.Context) error {
	if !s.gatewayOnly {
		return nil
	}
	_, err := forward(ctx, s.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (any, error) {
		if id := caller(ctx); id.Node && id.Key != s.credentials.Key { // it may be released, and would still be given the members
			return a.Trace(ctx, &api.TraceRequest{})
		}
		return a.Members(ctx, &api.MembersRequest{Brief: true})
	})
	if err != nil && !connect.IsWireError(err) {
		return wire(fmt.Errorf("this node is a gateway only, and no acceptor has said that your key is still good: %w", err))
	}
	return err
}

func (f forwarder) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	if f.commits.cover.fetchesFor(ctx, req) && !f.halted() {
		return f.commits.cover.fetch(ctx, req)
	}
	cutOff := len(req.Nonce) > 0 && f.staysCutOff(ctx)
	needsUpstream := f.gatewayOnly || cutOff || isFresh(req) && f.relayed()
	if !needsUpstream || f.halted() {
		return f.heads.Head(ctx, req)
	}
	seen, err := decodeSeen(req.Seen)
	if exhibit := f.heads.compare(seen); err != nil || exhibit != nil { // this node's branch may not be the upstream's
		return &api.HeadResponse{Exhibit: exhibit}, err
	}
	res, err := f.freshness.passHead(ctx, req)
	if cutOff && api.FailureOf(err).GetReason() == api.Reason_REASON_OUTCOME_UNKNOWN {
		return nil, wire(errNoQuorum)
	}
	return res, err
}

// staysCutOff reports whether this is an acceptor that hears no leader, or cannot reach the one that it hears.
// Another must then have a nonce committed. It first waits, which also lets a client that has a choice find a better node.
func (s *host) staysCutOff(ctx context.Context) bool {
	if s.relayed() || !s.takesPacks() || s.halted() || callOf(ctx).passedOn() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	_, err := s.await(ctx, func(status *paxos.Status) bool { return status.Leader.Node != ledger.Key{} && !s.unheard(status) })
	return err != nil
}

// unheard reports whether this node follows a leader that it cannot reach. Its blocks then come, and its barriers never arrive.
func (s *host) unheard(status *paxos.Status) bool {
	leader := status.Leader.Node
	return leader != ledger.Key{} && leader != status.Seat.Node && s.node.Unreachable(leader)
}

// Lineage may be asked for the charter of a receipt that has outrun the relay.
func (f forwarder) Lineage(ctx context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	if !f.gatewayOnly {
		if res, err := f.heads.Lineage(ctx, req); err == nil || !f.relayed() && f.takesPacks() || f.node.Status().Released() {
			return res, err
		}
	}
	return pass(ctx, f.commits, upstreamTimeout, api.LogClient.Lineage, req)
}

func (f forwarder) Members(ctx context.Context, req *api.MembersRequest) (*api.MembersResponse, error) {
	if !f.gatewayOnly {
		return f.statuses.Members(ctx, req)
	}
	res, err := pass(ctx, f.commits, upstreamTimeout, api.LogClient.Members, req)
	if err == nil {
		res.Node = f.credentials.Name
		for _, m := range res.Members {
			if bytes.Equal(m.GetKey(), f.credentials.Key[:]) { // a client takes that from no other node
				m.Light = f.light != nil
			}
		}
	}
	return res, err
}

// Status needs the leader's verdict on this moment, which the relay would bring too late.
func (f forwarder) Status(ctx context.Context, req *api.StatusRequest) (*api.StatusResponse, error) {
	if req.Own {
		res := &api.StatusResponse{Node: f.credentials.Name, Volume: f.statuses.volume, Drained: f.drained(), AppendStreams: f.openStreams.Load()}
		if caughtUp := f.statuses.caughtUp; caughtUp != nil {
			if err := caughtUp(); err != nil {
				res.Unready = err.Error()
			}
		}
		f.statuses.addOwnTrouble(res)
		return res, nil
	} else if !f.relayed() {
		res, err := f.statuses.Status(ctx, req)
		if err == nil {
			f.statuses.addTroubles(res)
		}
		return res, err
	}
	const timeout = statusTimeout + verdictTimeout + upstreamTimeout
	asking, cancel := f.whileLed(ctx, timeout, func(*paxos.Status) time.Duration { return maxStatusWait + upstreamTimeout })
	defer cancel()
	res, err := pass(asking, f.commits, timeout, api.LogClient.Status, req)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil, err
	} else if err != nil {
		return f.statuses.Status(ctx, req)
	}
	res.Node = f.credentials.Name
	res.Campaign = nil
	res.Problems = append(res.Problems, ownProblems(f.node.Status())...)
	f.statuses.addOwnTrouble(res)
	return res, nil
}

func (f forwarder) Report(ctx context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	if !f.gatewayOnly {
		return f.heads.Report(ctx, req)
	}
	return pass(ctx, f.commits, upstreamTimeout, api.LogClient.Report, req)
}

func (f forwarder) Receipt(ctx context.Context, req *api.ReceiptRequest) (*api.ReceiptResponse, error) {
	if !f.gatewayOnly {
		return f.reads.Receipt(ctx, req)
	}
	return forwardCall(ctx, f.activity, logTimeout, f.commits.provedReceipt, req)
}

func (f forwarder) ReadPage(ctx context.Context, req *api.ReadRequest) (res *api.ReadResponse, err error) {
	f.noteOutlineReader(ctx, req)
	if !f.gatewayOnly {
		return f.reads.ReadPage(ctx, req)
	} else if f.light != nil {
		return f.readLightPage(ctx, req)
	}
	err = f.activity.use(ctx, func(ctx context.Context) error {
		if err := awaitTime(ctx, req); err != nil {
			return err
		}
		read, err := f.freshness.pinRead(ctx, req)
		if err != nil {
			return err
		}
		res, err = f.passPage(ctx, read)
		return err
	})
	return res, err
}

// passPage gets a page from the upstream, and checks it.
func (f forwarder) passPage(ctx context.Context, read passedRead) (*api.ReadResponse, error) {
	res, err := forward(ctx, f.upstream, logTimeout, func(ctx context.Context, a *acceptor) (*api.ReadResponse, error) {
		page, err := f.commits.continuedPage(a, ctx, read.ReadRequest)
		if fresh := freshIfEarly(read.ReadRequest, page); err == nil && fresh != nil {
			page, err = f.commits.continuedPage(a, ctx, fresh)
		}
		if err != nil {
			return nil, err
		}
		return page, cmp.Or(read.checkPage(page), f.commits.bearOutAfter(ctx, a, read.ReadRequest), f.commits.bearOutOwed(ctx, a, read.ReadRequest, page))
	})
	if err == nil {
		res.Fresh = read.proof
	}
	dropEarly(res, read.SinceUnixMs)
	cutPage(res)
	return res, err
}

func (f forwarder) Read(ctx context.Context, req *api.ReadRequest, client *connect.ServerStream[api.ReadResponse]) error {
	f.noteOutlineReader(ctx, req)
	if !f.gatewayOnly {
		return f.reads.readSoonest(ctx, req, client)
	} else if f.light != nil {
		return f.readLight(ctx, req, client.Send)
	}
	return f.activity.use(ctx, func(ctx context.Context) error {
		read, err := f.freshness.pinRead(ctx, req)
		if err != nil {
			return err
		}
		return f.passRead(ctx, read, client.Send)
	})
}

// Evidence is of this node's own disk, so it is never passed on.
func (f forwarder) Evidence(ctx context.Context, req *api.EvidenceRequest, client *connect.ServerStream[api.EvidenceResponse]) error {
	return f.admin.Evidence(ctx, req, client)
}

// beginRead returns once the first page has come.
func (a *acceptor) beginRead(ctx context.Context, req *api.ReadRequest) (*connect.ServerStreamForClient[api.ReadResponse], error) {
	call, err := a.Read(ctx, withProofs(req))
	if err == nil && !call.Receive() {
		err = cmp.Or(call.Err(), io.ErrUnexpectedEOF)
	}
	return call, err
}

// passRead streams a read from the upstream, and checks each page.
func (f forwarder) passRead(ctx context.Context, read passedRead, send func(*api.ReadResponse) error) error {
	from, call, err := forwardNamed(ctx, f.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (*connect.ServerStreamForClient[api.ReadResponse], error) {
		call, err := a.beginRead(ctx, read.ReadRequest)
		if err != nil {
			return call, err
		}
		if fresh := freshIfEarly(read.ReadRequest, call.Msg()); fresh != nil {
			_ = call.Close()
			return a.beginRead(ctx, fresh)
		}
		return call, nil
	})
	if err != nil {
		return err
	}
	defer call.Close() //nolint:errcheck // the stream is over
	reject := func(fault error) error {
		err, _ := f.upstream.judge(from, errors.New(fault.Error())) // whatever it said, that is no answer to the read
		return cmp.Or(context.Cause(ctx), err)
	}
	first := call.Msg().From
	rest := proto.CloneOf(read.ReadRequest) // what the next page must answer
	var sentAt time.Time
	var era uint64 // in which the read's after_block is borne out
	for more := true; more; more = call.Receive() {
		page := call.Msg()
		if err := f.commits.takePage(ctx, from, rest, page); err != nil {
			return reject(err)
		} else if err := f.commits.bearOutOwed(ctx, from, rest, page); err != nil {
			return reject(err)
		}
		if latest := f.commits.keptEra(); latest > era {
			if err := f.commits.bearOutAfter(ctx, from, read.ReadRequest); err != nil {
				return reject(err)
			}
			era = latest
		}
		rest.From = page.Next
		rest.AfterBlock = page.LastBlock
		rest.Last = 0
		rest.SinceUnixMs = 0
		began := page.From
		dropEarly(page, read.SinceUnixMs)
		if read.Limit > 0 && (page.From > began || page.Next > began && timeToCome(read.ReadRequest) > 0) { // they use the limit up
			return errTimeToCome
		}
		if !read.Spans && page.From == page.Next && time.Since(sentAt) < api.Heartbeat-spansHeartbeat {
			continue // a plain reader expects fewer signs of life
		}
		sentAt = time.Now()
		page.End = max(page.End, read.end)
		page.Fresh, read.proof = read.proof, nil
		if err := inPieces(send)(page); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if call.Err() == nil {
		if err := read.checkEnd(first, rest.From); err != nil {
			return reject(err)
		}
		return nil
	}
	err, answered := f.upstream.judge(from, call.Err())
	if !answered {
		return err
	}
	again := &api.ReadRequest{From: rest.From, Limit: 1, AfterBlock: read.AfterBlock}
	if refusal := api.FailureOf(err); refusal.GetReason() == api.Reason_REASON_OUT_OF_SCOPE {
		again = &api.ReadRequest{From: refusal.FirstPosition, Limit: 1, Follow: true, Key: filterOf(read.ReadRequest).key, Whole: read.Whole}
	} else if caller(ctx).Scoped { // a position that is not owed needs only its outline, which outlasts the discarded entries around it
		again.Limit, again.Spans, again.Selections, again.Origin, again.Key = 0, true, true, read.Origin, read.Key
		if read.Limit > 0 {
			again.Limit = max(first+read.Limit, rest.From+1) - rest.From
		}
	}
	_, err = confirm(ctx, f.upstream, from, err, logTimeout, func(ctx context.Context, a *acceptor) (*api.ReadResponse, error) {
		return a.ReadPage(ctx, again)
	})
	return cmp.Or(err, errUnconfirmed)
}
