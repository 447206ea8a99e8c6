package server

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

var errNotOwnNode = connect.NewError(connect.CodePermissionDenied, errors.New("only a node of this node's own hospital may copy its index or its charts"))

var errCopiedDigests = connect.NewError(connect.CodePermissionDenied, errors.New("digests are not copied, since nothing could check them"))

func (f forwarder) CopyIndex(ctx context.Context, req *api.CopyIndexRequest) (res *api.CopyIndexResponse, err error) {
	if caller(ctx).Hospital != f.credentials.Hospital {
		return nil, errNotOwnNode
	} else if req.Digests {
		return nil, errCopiedDigests
	} else if f.index == nil {
		return nil, wire(errNoLog)
	}
	return copyPage(ctx, f.pacer, f.index.CopyIndex, req)
}

func (f forwarder) IndexBucket(ctx context.Context, req *api.IndexBucketRequest) (*api.IndexBucketResponse, error) {
	if f.gatewayOnly || f.index == nil {
		return nil, wire(errNoLog)
	}
	return copyPage(ctx, f.pacer, f.index.IndexBucket, req)
}

func (f forwarder) CopyPatients(ctx context.Context, req *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error) {
	if f.gatewayOnly || f.scopes == nil {
		return nil, wire(errNoScopes)
	} else if m := f.node.Status().Membership.Member(caller(ctx).Key); req.GetSign() && (m == nil || !m.Seated()) {
		return nil, wire(invalid("only a seated node may have the sets of patients signed"))
	}
	return copyPage(ctx, f.pacer, f.scopes.CopyPatients, req)
}

// copyPage reads a page of a table for another node, at that node's cost.
func copyPage[Req any, Res proto.Message](ctx context.Context, s *readPacer, read func(context.Context, Req) (Res, error), req Req) (res Res, err error) {
	err = s.reading(ctx, func(ctx context.Context) error {
		if res, err = read(ctx, req); err != nil {
			return err
		} else if s.quotas.meters.readBytes.spend(ctx, proto.Size(res)) != nil {
			return errBusy
		}
		return nil
	})
	return res, err
}

// ClientOf returns a client by which this node calls another in its own name. Its connections close once they are idle.
// It needs only the Credentials, Dial, Node, ForkDetector and Roster.
func (c *Config) ClientOf(node ledger.Key, address string) api.LogClient {
	client := &http.Client{
		Transport:     newFetchTransport(c, node),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return api.NewLogClient(client, "https://"+address,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxResponseBytes), api.WithWeighedAnswers())
}
