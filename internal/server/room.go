package server

import (
	"context"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/packer"
)

// ownPacks tells the node's own packer when the log has no room for its hospital, as [guardedPacks] tells the others.
type ownPacks struct {
	packer.PackStream
	server *host
}

func (a ownAcceptor) Open(ctx context.Context) (packer.PackStream, error) {
	stream, err := a.Conn.Open(ctx)
	return ownPacks{stream, a.server.host}, err
}

func (p ownPacks) Receive() (*api.PackStreamResponse, error) {
	res, err := p.PackStream.Receive()
	if err == nil {
		res.NoRoom = p.server.node.Status().Room.Refusal(p.server.credentials.Hospital)
	}
	return res, err
}
