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

var errNotOwnNode = connect.NewError(connect.CodePermissionDenied, errors.New("only a node of this node's own hospital may copy its index"))

func (f forwarder) CopyIndex(ctx context.Context, req *api.CopyIndexRequest) (res *api.CopyIndexResponse, err error) {
	if caller(ctx).Hospital != f.credentials.Hospital {
		return nil, errNotOwnNode
	}
	err = f.reading(ctx, func(ctx context.Context) error {
		if res, err = f.index.CopyIndex(ctx, req); err != nil {
			return err
		} else if f.meters.readBytes.spend(ctx, proto.Size(res)) != nil {
			return errBusy
		}
		return nil
	})
	return res, err
}

// ClientOf returns a client by which this node calls another in its own name. Its connection closes once it is idle.
// It needs only the Credentials, Dial, Node, ForkDetector and Roster.
func (c *Config) ClientOf(node ledger.Key, address string) api.LogClient {
	client := &http.Client{
		Transport:     newTransport(c, node),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return api.NewLogClient(client, "https://"+address,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(api.MaxResponseBytes), api.WithWeighedAnswers())
}
