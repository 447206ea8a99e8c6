package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// headEvery is how many blocks pass before a maker is sent the head again, unasked.
const headEvery = ledger.PackWindow / 32

// A PackStream is the home's end of the call of that name.
type PackStream interface {
	Receive() (*api.PackStreamRequest, error)
	Send(*api.PackStreamResponse) error
}

// A Host is what a call needs of the node, beside the gateway.
type Host struct {
	Capacity func() uint64               // as in a response
	Barrier  func(context.Context) error // returns once the gateway has a block that was made after it was called
}

// A call is one maker's stream at this home.
type call struct {
	Host
	client PackStream
	stream *stream

	ping, probe, probed atomic.Uint64
	asked               chan struct{} // a probe has come
	news                chan struct{} // a ping has come, or a probe has passed
}

// Serve is a home to one maker, until the maker closes its side, ctx ends or something fails. The packs count against a
// hospital's share of the room. Each must have a signer that admit accepts, and is then checked whole. The
// caller must make the client's Receive return afterwards.
func (g *Gateway) Serve(ctx context.Context, client PackStream, host Host, hospital string, admit func(signer *ledger.Enrolment) error) error {
	return g.serve(ctx, client, host, hospital, func(p *ledger.Pack) error {
		if err := admit(&p.Signer); err != nil {
			return err
		}
		err := pack.Check(g.config.Lineage, p)
		if err != nil && !errors.Is(err, ledger.ErrEntry) {
			return fmt.Errorf("%w: %w", ledger.ErrEntry, err)
		}
		return err
	})
}

func (g *Gateway) serve(ctx context.Context, client PackStream, host Host, hospital string, check func(*ledger.Pack) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	c := &call{Host: host, client: client, stream: g.open(hospital), asked: make(chan struct{}, 1), news: make(chan struct{}, 1)}
	defer c.stream.close()
	go func() { end(c.receive(ctx, check)) }()
	go c.answerProbes(ctx)
	if err := c.answer(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (c *call) receive(ctx context.Context, check func(*ledger.Pack) error) error {
	for {
		req, err := c.client.Receive()
		if err != nil {
			return err
		}
		if req.Ping != 0 {
			c.ping.Store(req.Ping)
			poke(c.news)
		}
		if req.Probe != 0 {
			c.probe.Store(req.Probe)
			poke(c.asked)
		}
		if len(req.Header) == 0 {
			continue
		}
		p := &ledger.Pack{Summary: req.Summary, Body: req.Body}
		if err := ledger.Unmarshal(req.Header, &p.PackHeader); err != nil {
			return fmt.Errorf("%w: the header of a pack: %w", ledger.ErrEntry, err)
		}
		if err := check(p); err != nil {
			return err
		}
		if err := c.stream.submit(ctx, p); err != nil {
			return err
		}
	}
}

// answerProbes has one barrier on its way at a time.
func (c *call) answerProbes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.asked:
		}
		probe := c.probe.Load()
		if err := c.Barrier(ctx); err == nil {
			c.probed.Store(probe)
			poke(c.news)
		}
	}
}

// answer speaks when there is something to say, and shows a maker that waits that this node keeps up with the log.
func (c *call) answer(ctx context.Context) error {
	ticker := time.NewTicker(api.LifeInterval)
	defer ticker.Stop()
	var (
		said     *api.PackStreamResponse
		saidAt   time.Time
		headSent ledger.Height
	)
	for {
		answers, unanswered := c.stream.take()
		head := c.stream.gateway.Head()
		res := &api.PackStreamResponse{
			Height: uint64(head.Height), Intake: c.stream.gateway.Intake(), Capacity: c.Capacity(), Received: c.stream.received.Load(),
			Ping: c.ping.Load(), Probe: c.probed.Load(),
		}
		addAnswers(res, answers)
		quiet := time.Since(saidAt)
		if len(answers) > 0 || quiet > time.Second-api.LifeInterval || unanswered > 0 && quiet > api.LifeInterval/2 ||
			res.Capacity != said.Capacity || res.Ping != said.Ping || res.Probe != said.Probe {
			if len(res.Listed) > 0 {
				headSent = head.Height
			}
			if head.Height > 0 && (headSent == 0 || head.Height > headSent+headEvery || len(res.Void) > 0) {
				res.Head, headSent = ledger.Marshal(&head.Commit), head.Height
			}
			if err := c.client.Send(res); err != nil {
				return err
			}
			said, saidAt = res, time.Now()
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.stream.ready:
		case <-c.news:
		case <-ticker.C:
		}
	}
}

func addAnswers(res *api.PackStreamResponse, answers []answer) {
	var commit *ledger.Commit
	for _, a := range answers {
		if a.Commit == nil {
			res.Void = append(res.Void, a.Number)
			continue
		}
		if a.Commit != commit {
			commit, res.Listed = a.Commit, append(res.Listed, &api.Listed{Commit: ledger.Marshal(a.Commit)})
		}
		listed := res.Listed[len(res.Listed)-1]
		listed.Placements = append(listed.Placements, ledger.Marshal(a.Placement))
	}
}

func poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
