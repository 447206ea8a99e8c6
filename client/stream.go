package client

import (
	"context"
	"encoding/base64"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	// batchBytes is where a request is cut. With the entry that passes it, that
	// is still well below api.MaxRequestBytes.
	batchBytes = 512 << 10
	// A request costs a gateway far more than an entry does, so they are paced: requestsInFlight in
	// the usual wait, within bounds. That is a little slower than a gateway's pace, so that entries do not wait again there.
	requestsInFlight   = 5
	minRequestInterval = 3 * time.Millisecond
	maxRequestInterval = 7500 * time.Microsecond
	requestBurst       = 4
	// maxReplies bounds the checked replies that wait for the appender.
	maxReplies = 16
	// delegateFor is how long a node may write as the client's hospital after a stream
	// was opened at it. A stream that needs the delegation ends with it, and another is opened.
	delegateFor = time.Hour
)

// A stream is one append stream, on a connection of its own.
type stream struct {
	ctx     context.Context
	node    *node
	link    link
	call    *connect.BidiStreamForClientSimple[api.AppendStreamRequest, api.AppendStreamResponse]
	work    chan struct{} // there are unsent entries
	replies chan reply

	// Set by the appender.
	since time.Time
	close context.CancelFunc
}

// A reply is a gateway's response with its commits verified, or the stream's end.
type reply struct {
	acknowledgements []acknowledgement
	refusals         []*api.Refusal
	err              error
}

type acknowledgement struct {
	*api.Acknowledgement
	commit *ledger.Commit
	paths  [][]ledger.Hash
}

// openStream succeeds only once the node has shown that it can get something
// committed. So nothing is resent while the cluster as a whole is stalled.
func (c *Client) openStream(ctx context.Context, n *node) (*stream, error) {
	gateways.use(ctx, n.address)
	s := &stream{
		ctx: ctx, node: n, link: c.newLink(ctx, n.address, c.options.Node),
		work: make(chan struct{}, 1), replies: make(chan reply, maxReplies),
	}
	_, err := c.verifier.end(ctx, s.link, true)
	if err != nil {
		return nil, err
	}
	if s.call, err = s.link.AppendStream(c.delegate(ctx, *s.link.peer.Load())); err != nil {
		return nil, callError(err)
	}
	context.AfterFunc(ctx, func() { _ = s.call.CloseRequest() })
	return s, nil
}

// delegate returns the context for a call whose appends the node may pass on, if the caller chose
// that node. Lists of members are not signed, so any node could have itself chosen by one.
func (c *Client) delegate(ctx context.Context, node ledger.Key) context.Context {
	if c.options.Node == "" {
		return ctx
	}
	d := ledger.Delegation{Until: uint64(time.Now().Add(delegateFor).Unix())}.Sign(c.verifier.lineage.ID(), node, c.credentials.PrivateKey)
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(api.DelegationHeader, base64.StdEncoding.EncodeToString(ledger.Marshal(d)))
	return ctx
}

// send writes at once when idle. Under load, entries gather between requests.
func (s *stream) send(a *appender) {
	var request api.AppendStreamRequest
	pace := rate.NewLimiter(rate.Every(minRequestInterval), requestBurst)
	for {
		clear(request.Entries)
		request.Entries = a.take(s, request.Entries[:0])
		if len(request.Entries) > 0 {
			if s.call.Send(&request) != nil {
				return // receive learns why
			}
			pace.SetLimit(rate.Every(a.requestInterval()))
			time.Sleep(pace.Reserve().Delay())
			continue
		}
		select {
		case <-s.work:
		case <-s.ctx.Done():
			return
		}
	}
}

func (a *appender) requestInterval() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return min(max(a.usualWait/requestsInFlight, minRequestInterval), maxRequestInterval)
}

// take moves the next batch from unsent to sent, if s is still the appender's stream.
func (a *appender) take(s *stream, batch [][]byte) [][]byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	for size, now := 0, time.Now(); a.stream == s && len(a.unsent) > 0 && size < batchBytes; {
		p := a.unsent[0]
		a.unsent[0], a.unsent = nil, a.unsent[1:]
		if !p.answered { // or its writer has stopped
			p.sends, p.sentAt = p.sends+1, now
			a.sent, batch, size = append(a.sent, p), append(batch, p.encoded), size+len(p.encoded)
		}
	}
	return batch
}

// receive checks signatures, and leaves the paths to the appender, on another core.
func (s *stream) receive(c *Client) {
	defer s.call.CloseResponse() //nolint:errcheck // the stream is over
	for r := (reply{}); r.err == nil; {
		r = s.next(c)
		select {
		case s.replies <- r:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *stream) next(c *Client) reply {
	response, err := s.call.Receive()
	if err != nil {
		return reply{err: callError(err)}
	}
	if response.GetLeaving() {
		go c.askMembers(s.ctx, s.link) //nolint:errcheck // the next refresh would also learn who stays
	}
	r, answers := reply{refusals: response.GetRefusals()}, 0
	for _, encoded := range response.GetAcknowledgements() {
		ack := acknowledgement{Acknowledgement: encoded}
		answers += len(encoded.GetIndexes())
		if answers > api.MaxResponseAnswers { // a few bytes can stand for a long path
			return reply{err: errors.New("it sent too many answers at once")}
		}
		if n := len(encoded.GetIndexes()); len(encoded.GetPositions()) != n || len(encoded.GetPaths()) != n {
			return reply{err: errors.New("it sent an acknowledgement whose lists differ in length")}
		}
		if ack.paths, err = decodePaths(encoded.GetPaths(), encoded.GetShared()); err != nil {
			return reply{err: err}
		}
		if ack.commit, err = c.verifier.decode(s.ctx, s.link, encoded.GetCommit()); err != nil {
			return reply{err: err}
		}
		r.acknowledgements = append(r.acknowledgements, ack)
	}
	return r
}

// decodePaths returns whole paths, given their starts and how much of its end each shares with the one before.
func decodePaths(starts [][]byte, shared []uint32) ([][]ledger.Hash, error) {
	const hashBytes, maxHashes = len(ledger.Hash{}), 64
	paths := make([][]ledger.Hash, len(starts))
	var previous []ledger.Hash
	for i, start := range starts {
		var end []ledger.Hash
		if i < len(shared) {
			if uint64(shared[i]) > uint64(len(previous)) {
				return nil, errors.New("it sent a path that shares more than there is")
			}
			end = previous[len(previous)-int(shared[i]):]
		}
		own := len(start) / hashBytes
		if len(start)%hashBytes != 0 || own+len(end) > maxHashes {
			return nil, errors.New("it sent a path that is too long, or not whole hashes")
		}
		path := make([]ledger.Hash, own, own+len(end))
		for j := range path {
			copy(path[j][:], start[j*hashBytes:])
		}
		paths[i] = append(path, end...)
		previous = paths[i]
	}
	return paths, nil
}
