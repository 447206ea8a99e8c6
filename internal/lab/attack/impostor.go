package attack

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

// An impostor answers one hospital's clients at a corrupt node's address, with that node's key. It gives
// the same head, span and list to every call, and signs for that head. It answers other hospitals with errors.
type impostor struct {
	api.UnimplementedLogHandler
	node   *config.Node
	honest api.LogClient // for the lineage

	list  *api.MembersResponse
	head  *ledger.Commit
	span  *ledger.Span // or nil
	asked atomic.Int64 // for the members
}

// newImpostor starts from what the honest node n1 says now.
func newImpostor(ctx context.Context, s *Scene, node *config.Node) (i *impostor, err error) {
	i = &impostor{node: node, head: new(ledger.Commit)}
	if i.honest, err = s.rawAPI("n1", node.Credentials.ClientTLS(), nil); err != nil {
		return nil, err
	}
	if i.list, err = i.honest.Members(ctx, &api.MembersRequest{}); err != nil {
		return nil, err
	}
	i.list.Node = node.Name
	head, err := i.honest.Head(ctx, &api.HeadRequest{Fresh: true})
	return i, errors.Join(err, ledger.Unmarshal(head.GetCommit(), i.head))
}

// serve answers until the scene ends.
func (i *impostor) serve(ctx context.Context, s *Scene, hospital string) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", i.node.ClientListen)
	if err != nil {
		return err
	}
	_, handler := api.NewLogHandler(i)
	server := &http.Server{TLSConfig: i.node.Credentials.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: HarmTimeout}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id, err := enrol.IdentityOf(r.TLS.PeerCertificates[0]); err == nil && id.Hospital == hospital {
			handler.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	go func() { _ = server.ServeTLS(listener, "", "") }() // it ends when it is closed
	s.Cleanup(func() { _ = server.Close() })
	return nil
}

func (i *impostor) Members(context.Context, *api.MembersRequest) (*api.MembersResponse, error) {
	i.asked.Add(1)
	return i.list, nil
}

func (i *impostor) Lineage(ctx context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	return i.honest.Lineage(ctx, req)
}

func (i *impostor) Head(context.Context, *api.HeadRequest) (*api.HeadResponse, error) {
	c := i.node.Credentials
	signed := ledger.Marshal(ledger.Head{Node: *c.Enrolment, Tip: i.head.Certificate.Tip}.Sign(i.node.Genesis.ID(), c.PrivateKey))
	return &api.HeadResponse{Commit: ledger.Marshal(i.head), NoncePath: ledger.Marshal(new(ledger.NoncePath)), Heads: [][]byte{signed, signed}}, nil
}

func (i *impostor) Read(ctx context.Context, _ *api.ReadRequest, stream *connect.ServerStream[api.ReadResponse]) error {
	if i.span == nil {
		return errors.New("it has nothing to show")
	}
	err := stream.Send(&api.ReadResponse{Span: ledger.Marshal(i.span)})
	<-ctx.Done()
	return err
}
