package client

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A node tells its append streams of each change of the members and the charter, shows them that it is still a member (endorsed.go),
// and answers on them a question about the head.
// So a quiet client polls for nothing, and needs no other connection. It verifies all this as it would the answers to calls.
// A gateway-only node, or one of an earlier release, has no news, and is polled.

// A newsLine is an append stream that has news.
type newsLine struct {
	api.LogClient // of the same node, for all calls but Head
	node          *node
	transport     *nodeTransport
	free          chan struct{} // holds a token unless a question awaits its answer
	answers       chan *api.AppendStreamResponse
}

func newNewsLine(n *node, t *nodeTransport) *newsLine {
	l := &newsLine{LogClient: t.link.LogClient, node: n, transport: t, free: make(chan struct{}, 1), answers: make(chan *api.AppendStreamResponse, 1)}
	l.free <- struct{}{}
	return l
}

// hasNews reports whether the client's stream is open, and has news.
func (c *core) hasNews() bool { return c.news.Load() != nil }

// confirmingLink returns a link to a node, on which a quiet client's confirmation goes by the stream, if that is the node's.
func (c *core) confirmingLink(n *node) link {
	to := n.link()
	if l := c.news.Load(); l != nil && l.node.address == n.address && !c.tempo.busy() {
		to.LogClient = l
	}
	return to
}

// Head makes a call of its own if the question is another than the stream takes, or the last has no answer yet.
func (l *newsLine) Head(ctx context.Context, request *api.HeadRequest) (*api.HeadResponse, error) {
	if request.GetConfirm() != api.Confirm_CONFIRM_SOON || len(request.GetNonce()) > 0 {
		return l.LogClient.Head(ctx, request)
	}
	select {
	case <-l.free:
	default:
		return l.LogClient.Head(ctx, request)
	}
	answered := make(chan *api.AppendStreamResponse, 1)
	go func() {
		if l.transport.write(&api.AppendStreamRequest{Seen: request.GetSeen()}) != nil {
			return // receive learns why
		}
		select {
		case res := <-l.answers:
			l.free <- struct{}{}
			answered <- res
		case <-l.transport.ctx.Done():
		}
	}()
	select {
	case res := <-answered:
		if failure := res.GetHeadFailure(); failure != nil {
			return nil, failureError(failure)
		}
		return res.GetHead(), nil
	case <-l.transport.ctx.Done():
		return nil, declined("its stream ended before the answer")
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// hear takes the news in a response.
func (l *newsLine) hear(res *api.AppendStreamResponse) error {
	if res.GetHead() != nil || res.GetHeadFailure() != nil {
		select {
		case l.answers <- res:
		default:
			return errors.New("it answered a question that was not asked")
		}
	}
	c := l.transport.client
	c.takeEndorsements(l.node.info.Enrolment.Key, res.GetEndorsements())
	list := res.GetMembers()
	if list == nil {
		return nil
	}
	c.verifier.fetcher.take(res.GetCharters())
	if len(list.GetCharter()) == len(ledger.Hash{}) {
		charter := c.verifier.lineage.Charter(ledger.Hash(list.GetCharter()))
		if charter == nil {
			c.nodes.trouble.Raise() // a refresh fetches it
		}
		c.nodes.seat(charter)
	}
	_, err := c.discovery.adopt(l.transport.link, list, time.Time{})
	return err
}
