package server

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
)

// A node with no seat is charged for records as for so many calls: for the sync, and for each signature.
const (
	keepCalls  = 16
	batchCalls = 2
)

var (
	errKeepsNone   = errors.New("this node is no acceptor, so it does not keep other nodes' records of access")
	errMayNotFlush = errors.New("a node with no right to a seat may ask for another's records only with that node's revocation")
)

// A keeper serves the calls of access.proto.
type keeper struct {
	*host
	activity  *activity
	quotas    *quotas
	pacer     *readPacer
	freshness *freshness
	rights    *rights

	records  *disclosure.Recorder
	searches chan struct{} // holds an item while a search reads the disk
}

// handleAccess adds those calls, and returns the option that has another service's answers recorded.
func (k keeper) handleAccess(mux *http.ServeMux, options connect.HandlerOption) connect.HandlerOption {
	if k.records == nil {
		return connect.WithHandlerOptions()
	}
	mux.Handle(api.NewAccessHandler(k, options))
	return connect.WithInterceptors(givenRecorder{k.records, k.lineage, k.quotas})
}

func (k keeper) KeepRecords(ctx context.Context, req *api.KeepRecordsRequest) (*api.KeepRecordsResponse, error) {
	from := caller(ctx)
	if !k.credentials.Seat || k.node.Status().Released() {
		return nil, wire(errKeepsNone)
	}
	if m := k.node.Status().Membership.Member(from.Key); len(req.Batches) > 0 && (m == nil || !m.Seated()) {
		err := errors.Join(
			k.quotas.meters.calls.spend(ctx, keepCalls+batchCalls*len(req.Batches)),
			k.quotas.meters.appendBytes.spend(ctx, proto.Size(req)))
		if err != nil {
			return nil, wire(errOverRate)
		}
	}
	res, err := k.records.Keep(from, req)
	if errors.Is(err, disclosure.ErrRefused) {
		err = invalid("%w", err)
	}
	return res, wire(err)
}

func (k keeper) FlushRecords(ctx context.Context, req *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
	flush := k.records.Flush
	if len(req.Group) == 0 && k.isOwnRevocation(ctx, req.Revocation) {
		flush = k.records.Close
	} else if !caller(ctx).Seat {
		return nil, connect.NewError(connect.CodePermissionDenied, errMayNotFlush)
	}
	res, err := flush(ctx, caller(ctx).Key, req)
	if err != nil {
		return nil, wire(errors.New(err.Error())) // it may have another node's code
	}
	return res, nil
}

// DialAccess is [disclosure.Config.Dial]. It needs what ClientOf does.
func (c *Config) DialAccess(m disclosure.Member) (_ api.AccessClient, hangUp func()) {
	client := &http.Client{
		Transport:     newTransport(c, m.Key),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxRequestBytes), api.WithWeighedAnswers())
	return api.NewAccessClient(client, "https://"+m.Address, options), client.CloseIdleConnections
}
