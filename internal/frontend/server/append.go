package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/ledger"
)

type appendStream = connect.BidiStream[api.AppendStreamRequest, api.AppendStreamResponse]

func (s *server) Append(ctx context.Context, req *api.AppendRequest) (*api.AppendResponse, error) {
	res := new(api.AppendResponse)
	return res, s.use(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
		defer cancel()
		if err := s.checkWriter(ctx); err != nil {
			return err
		}
		receipt, err := s.gateway.Append(ctx, &ledger.Entry{
			Origin: caller(ctx).Hospital, Writer: req.Writer, Sequence: req.Sequence,
			Key: req.Key, Payload: req.Payload, Signature: req.Signature,
		})
		if err != nil {
			return err
		}
		res.Position = uint64(receipt.Position)
		write := func() error {
			res.Receipt, err = s.document(receipt, req.WithLineage)
			return err
		}
		if req.WithLineage {
			return s.allowance(ctx, receipts).during(ctx, write)
		}
		return write()
	})
}

// document returns a receipt's JSON form.
func (s *server) document(receipt *ledger.Receipt, withLineage bool) (string, error) {
	if proposals := receipt.Commit.Proposals; withLineage {
		receipt.Lineage = s.lineage.Anchored(proposals[len(proposals)-1].Charter)
	}
	data, err := json.Marshal(receipt)
	return string(data), err
}

func (s *server) AppendStream(ctx context.Context, client *appendStream) error {
	return s.use(ctx, func(ctx context.Context) error {
		stream := s.gateway.Open(caller(ctx).Hospital)
		defer stream.Close()
		// This goroutine ends with the call, which closes the request's body.
		received := make(chan error, 1)
		go func() { received <- s.receiveEntries(ctx, client, stream) }()

		beat := s.newHeartbeat()
		defer beat.Stop()
		err := client.Send(&api.AppendStreamResponse{})
		for warned := false; err == nil && (received != nil || !stream.Settled()); {
			if !warned && s.node.Status().Replaced() {
				warned, err = true, client.Send(&api.AppendStreamResponse{Leaving: true})
				continue
			}
			select {
			case err = <-received:
				received = nil
			case <-stream.Ready():
				err = sendAnswers(client, stream.Take())
			case <-beat.C:
				if err = cmp.Or(beat.check(), s.checkOrigin(ctx)); err == nil {
					err = client.Send(&api.AppendStreamResponse{})
				}
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		if err != nil {
			_ = sendAnswers(client, stream.Take()) // each one saves the client a resend
		}
		return err
	})
}

// receiveEntries returns nil once the client has closed its side.
func (s *server) receiveEntries(ctx context.Context, client *appendStream, stream *gateway.Stream) error {
	for {
		req, err := client.Receive()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err != nil:
			return err
		}
		if err := s.checkWriter(ctx); err != nil {
			return err
		}
		if err := stream.Send(ctx, req.Entries); err != nil {
			return err
		}
	}
}

func sendAnswers(client *appendStream, answers []gateway.Answer) error {
	for some := range slices.Chunk(answers, api.MaxResponseAnswers) {
		if err := client.Send(appendResponse(some)); err != nil {
			return err
		}
	}
	return nil
}

func appendResponse(answers []gateway.Answer) *api.AppendStreamResponse {
	res := new(api.AppendStreamResponse)
	for len(answers) > 0 {
		first, n := answers[0], 1
		if first.Err != nil {
			failure, _ := classify(first.Err)
			res.Refusals = append(res.Refusals, &api.Refusal{Index: first.Index, Failure: failure})
		} else {
			for n < len(answers) && answers[n].Proof == first.Proof {
				n++
			}
			res.Acknowledgements = append(res.Acknowledgements, acknowledge(first.Proof, answers[:n]))
		}
		answers = answers[n:]
	}
	return res
}

func acknowledge(proof *gateway.Proof, answers []gateway.Answer) *api.Acknowledgement {
	n := len(answers)
	ack := &api.Acknowledgement{
		Commit:  ledger.Marshal(&proof.Commit),
		Indexes: make([]uint64, n), Positions: make([]uint64, n), Paths: make([][]byte, n), Shared: make([]uint32, n),
	}
	var previous []ledger.Hash
	sent := make([]byte, 0, 3*n*len(ledger.Hash{})) // consecutive entries need two hashes each, on average
	for i, a := range answers {
		path := proof.Path(a.Position)
		shared, start := sharedEnd(path, previous), len(sent)
		for _, hash := range path[:len(path)-shared] {
			sent = append(sent, hash[:]...)
		}
		ack.Indexes[i], ack.Positions[i], ack.Paths[i], ack.Shared[i] = a.Index, uint64(a.Position), sent[start:], uint32(shared)
		previous = path
	}
	return ack
}

// sharedEnd counts the hashes that both paths end with.
func sharedEnd(a, b []ledger.Hash) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}
