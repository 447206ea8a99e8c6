package client

import (
	"context"

	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/ledger"
)

// With no usable node of its own hospital, a client runs a maker itself: it signs
// packs under its writer's enrolment, and sends them to the acceptors.

// newMaker returns nil if the client's certificate holds no enrolment to sign with.
func (c *Client) newMaker() *maker.Maker {
	signer := c.credentials.Signer()
	if signer == nil {
		return nil
	}
	return maker.New(maker.Config{
		Log: c.verifier.lineage.ID(), Signer: *signer, Key: c.credentials.PrivateKey, Homes: c.homes, Recovery: c.verifier.lineage.Recovery,
		Dial: func(ctx context.Context, home maker.Contact) maker.Conn {
			return homeLink{c.newLink(ctx, home.Address, c.options.Node), c}
		},
	})
}

// homes lists the acceptors, or the only node to use, which passes packs on if it is no acceptor.
func (c *Client) homes() (homes []maker.Contact) {
	for _, n := range c.nodes.best(func(n *node) bool {
		m := n.view.Load()
		return c.options.Node != "" || m.GetAcceptor() || m.GetVoting()
	}) {
		homes = append(homes, maker.Contact{Address: n.address})
	}
	return homes
}

type homeLink struct {
	link
	client *Client
}

func (h homeLink) Open(ctx context.Context) (maker.PackStream, error) {
	return maker.OpenStream(ctx, h)
}

func (h homeLink) Check(ctx context.Context, commit *ledger.Commit) error {
	return h.client.verifier.check(ctx, h.link, commit)
}

// openOwnStream succeeds only once a node that suits has shown that the cluster can get something committed, and a home has answered.
func (c *Client) openOwnStream(ctx context.Context, suits filter) answer[*stream] {
	own := c.maker.Open(c.credentials.Name)
	context.AfterFunc(ctx, own.Close)
	if err := c.pickByEnd(ctx, suits, true).err; err != nil {
		return answer[*stream]{err: err}
	}
	select {
	case <-c.maker.Connected():
	case <-ctx.Done():
		return answer[*stream]{err: ended(ctx, nil)}
	}
	return answer[*stream]{value: newStream(ctx, nil, ownCarrier{ctx, own})}
}

type ownCarrier struct {
	ctx    context.Context
	stream *maker.Stream
}

func (o ownCarrier) send(entries [][]byte) error { return o.stream.Send(o.ctx, entries) }

func (o ownCarrier) receive() reply {
	select {
	case <-o.stream.Ready():
	case <-o.ctx.Done():
		return reply{err: o.ctx.Err()}
	}
	answers := o.stream.Take()
	for i := range answers {
		if err := answers[i].Err; err != nil {
			answers[i].Err = failureError(maker.Failure(err))
		}
	}
	return reply{answers: answers}
}
