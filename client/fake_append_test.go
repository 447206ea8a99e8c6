package client_test

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/ledger"
)

// startAppends gives the node a real gateway and a real packer. The packer signs for the clients' hospital,
// whatever the node's is, so that a test can have a node pretend. It runs under the lock.
func (n *fakeNode) startAppends() {
	n.follower = n.leader.Follow(n.t, len(n.nodes)%len(n.log.Nodes))
	signer := n.log.Nodes[0]
	n.packer = packer.New(packer.Config{
		Log: n.log.ID, Signer: signer.Enrolment, Key: signer.Private,
		Acceptors: func() []packer.Contact { return []packer.Contact{{Local: true}} },
		Dial: func(context.Context, packer.Contact) packer.Conn {
			return hookedConn{n.follower.Local(n.follower.Barrier, signer.Enrolment.Hospital), n}
		},
	})
	var running sync.WaitGroup
	n.t.Cleanup(running.Wait)
	running.Go(func() { n.packer.Run(n.t.Context()) })
	running.Go(func() { n.order(n.t.Context()) })
}

// A hookedConn is the way from a node's packer to its own gateway.
type hookedConn struct {
	packer.Conn
	node *fakeNode
}

func (c hookedConn) Trace(ctx context.Context, request *api.TraceRequest) (*api.TraceResponse, error) {
	response, err := c.Conn.Trace(ctx, request)
	c.node.do(func() {
		if err == nil && c.node.onTrace != nil {
			c.node.onTrace(request, response)
		}
	})
	return response, err
}

func (n *fakeNode) order(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.follower.Sent:
		}
		err := n.await(ctx, func() bool { return !n.stalled })
		if n.mu.Unlock(); err == nil {
			n.leader.Order(n.follower.Take()...)
			n.follower.Hear()
		}
	}
}

func (n *fakeNode) servePacks(w http.ResponseWriter, r *http.Request) {
	var refusal error
	if n.do(func() { refusal = n.packRefusal }); refusal != nil {
		_ = connect.NewErrorWriter().Write(w, r, refusal)
		return
	}
	var walled bool
	if n.do(func() { walled = n.walled }); walled {
		http.Error(w, "a firewall is in the way", http.StatusForbidden)
		return
	}
	stream, err := packstream.Accept(w, r, time.Minute)
	if err != nil {
		return
	}
	defer stream.Close()
	_ = n.follower.Serve(r.Context(), stream, n.follower.Barrier, holder.Sender{Hospital: "hospital-n1"}, func(*ledger.Enrolment) error {
		n.do(func() { n.packs++ })
		return nil
	})
}

func (n *fakeNode) Trace(ctx context.Context, request *api.TraceRequest) (*api.TraceResponse, error) {
	n.follower.Hear()
	return n.follower.Trace(ctx, "hospital-n1", "hospital-n1", request.GetEntries())
}

func (n *fakeNode) LastSequence(_ context.Context, request *api.LastSequenceRequest) (*api.LastSequenceResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	session, err := n.log.State.Sessions.Lookup(state.Writer{Origin: "hospital-n1", System: "pharmacy", ID: pack.HashWriter(request.GetWriter())})
	return &api.LastSequenceResponse{Sequence: session.Next - 1, Link: session.Link.String()}, err
}

// AppendStream answers the last entry first, since the order is not promised.
func (n *fakeNode) AppendStream(ctx context.Context, client *connect.BidiStream[api.AppendStreamRequest, api.AppendStreamResponse]) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	stream := n.packer.Open("pharmacy")
	defer stream.Close()
	go func() {
		request, err := client.Receive()
		for ; err == nil; request, err = client.Receive() {
			n.do(func() { n.received += len(request.GetEntries()) })
			_ = stream.SendRequest(ctx, request) // it fails only when the call has ended
		}
		end(err)
	}()
	var ready []packer.Answer
	err := client.Send(new(api.AppendStreamResponse))
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-stream.Ready():
		case <-time.After(10 * time.Millisecond):
		}
		ready = append(ready, stream.Take()...)
		response, silent := new(api.AppendStreamResponse), false
		n.do(func() {
			count := min(len(ready), api.MaxResponseAnswers)
			if n.lags {
				count = min(count, 1)
			}
			slices.Reverse(ready[:count])
			response.Acknowledgements = packer.Acknowledgements(ready[:count])
			for _, a := range ready[:count] {
				if a.Err != nil {
					response.Refusals = append(response.Refusals, &api.Refusal{Index: a.Index, Failure: packer.Failure(a.Err)})
				}
			}
			if ready = ready[count:]; count > 0 && n.onAnswer != nil {
				err = n.onAnswer(response)
			}
			silent = n.frozen
		})
		if err == nil && !silent {
			err = client.Send(response)
		}
	}
	return err
}

func refusal(index uint64, reason api.Reason) *api.Refusal {
	return &api.Refusal{Index: index, Failure: &api.Failure{Reason: reason, Message: "so the test says"}}
}

// end returns the log's length. The caller holds the lock.
func (f *fakeCluster) end() ledger.Position { return f.leader.End() }

// signed counts the packs that clients have sent. The caller holds the lock.
func (f *fakeCluster) signed() (packs int) {
	for _, n := range f.nodes {
		packs += n.packs
	}
	return packs
}
