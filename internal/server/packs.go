package server

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/ledger"
)

// takesPacks reports whether the node is an acceptor, is to be one, or has just been one.
func (s *host) takesPacks() bool {
	status := s.node.Status()
	self := status.Membership.Member(status.Seat.Node)
	_, seated := status.Charter.Acceptors.SeatOf(status.Seat.Node)
	hasRole := self != nil && (self.Acceptor || self.IsLeaver() && !self.Replica)
	return !s.gatewayOnly && (seated || hasRole)
}

// passBarrier is the node's holder.Barrier.
func (s *freshness) passBarrier(ctx context.Context) error {
	_, err := s.barrier(ctx)
	return err
}

// servePacks takes over the request's connection for a pack stream. If the stream fails, its last frame says why.
func (s *gate) servePacks(w http.ResponseWriter, r *http.Request, quota frameQuota) error {
	ctx := r.Context()
	stream, err := packstream.Accept(w, r, s.stallTimeout)
	if err != nil {
		return invalid("%w", err)
	}
	conn := ctx.Value(connKey{}).(net.Conn)
	defer s.connLimiter.onState(conn, http.StateClosed) // the web server no longer watches it
	defer stream.Close()
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), errYielded) {
			time.AfterFunc(shutdownGrace, stream.Close) // the packer must hear why, or it would come straight back
		} else {
			stream.Close()
		}
	})
	defer stop()

	err = s.activity.use(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stream.Admit = quota.take
		client := guardedPacks{stream, s, ctx, quota}
		sender := callOf(ctx).sender
		// A node's packer may know that this spare is a newcomer before the spare does.
		if !s.takesPacks() && (!sender.Node || s.relayed()) {
			return s.appends.passPacks(ctx, client, s.takesPacks)
		}
		if r.Header.Get(packstream.TiedHeader) != "" && !sender.Node {
			cutOff := s.node.Status().Leader.Node == ledger.Key{} && s.staysCutOff(ctx)
			go s.watchLead(ctx, cutOff, cancel)
			if cutOff {
				return s.appends.passPacks(ctx, client, func() bool { return false })
			}
		}
		return s.holder.Serve(ctx, client, s.freshness.passBarrier, s.quotas.senderOf(callOf(ctx)), func(signer *ledger.Enrolment) error {
			if signer.Key != caller(ctx).Key {
				return invalid("the pack is not signed by %s", caller(ctx).Name)
			}
			return cmp.Or(s.rights.checkKey(ctx), s.rights.checkOrigin(ctx))
		})
	})
	if err != nil {
		s.recorder.noteDenial(ctx, err)
		failure := cmp.Or(api.FailureOf(err), &api.Failure{Message: err.Error()})
		_ = stream.Send(&api.PackStreamResponse{Failure: failure, FailureCode: uint32(connect.CodeOf(err))}) // the packer may have gone
	}
	return nil
}

// watchLead ends a tied client's stream once this acceptor has lost its leader, or if it was cut off, has one again.
// Without a leader it cannot learn that a pack is listed, so it passes the client's next stream on.
func (s *gate) watchLead(ctx context.Context, cutOff bool, end context.CancelCauseFunc) {
	if cutOff {
		_, _ = s.await(ctx, func(status *paxos.Status) bool { return status.Leader.Node != ledger.Key{} }) // if it fails, the stream is over
		end(errors.New("this node hears a leader again"))
		return
	}
	beat := s.newHeartbeat()
	defer beat.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-beat.C:
		}
		if err := beat.check(); err != nil {
			end(err)
		}
	}
}

func (s *quotas) senderOf(c *call) holder.Sender {
	switch {
	case !c.passedOn():
		return holder.Sender{Key: c.sender.Key, Hospital: c.sender.Hospital, OverLimit: func(limit string) { noteNoise(s.noisy, c.sender, limit) }}
	case c.caller.Hospital == c.sender.Hospital:
		return holder.Sender{Key: c.sender.Key, Via: holder.ForOwnClient, Hospital: c.sender.Hospital}
	}
	return holder.Sender{Key: c.sender.Key, Via: holder.ForOtherClient}
}

// passPacks joins a client's stream to one at the upstream. The client's packer has no other acceptor to go to, so it falls to this
// node to leave an acceptor that is silent, has no seat or gets no pack listed. That ends the stream, as does this
// node's coming to take packs itself. The packer then opens another.
func (s *appendServer) passPacks(ctx context.Context, client holder.PackStream, takesOver func() bool) error {
	if callOf(ctx).sender.Node {
		return errors.New("this node is no acceptor, as far as it knows")
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	type opened struct {
		call  packer.PackStream
		first *api.PackStreamResponse
	}
	to, stream, err := forwardNamed(ctx, s.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (o opened, err error) {
		if a.Key == s.credentials.Key {
			return o, errNoSeat
		}
		o.call, err = s.upstream.openPacks(ctx, a)
		if err == nil {
			o.first, err = o.call.Receive()
		}
		if err == nil && o.first.Group == 0 {
			err = errNoSeat
		}
		return o, err
	})
	if err != nil {
		return err
	}
	call := stream.call
	res := stream.first
	var unanswered atomic.Int64
	go func() { end(passRequests(client, call, &unanswered)) }() // it ends with the call, which closes the connection
	useless := time.AfterFunc(uselessAfter, func() {
		s.upstream.leave(to)
		end(errNoSeat)
	})
	defer useless.Stop()
	for ; err == nil && !takesOver() && !s.upstream.barred(to.Key); res, err = call.Receive() {
		if err = s.commits.keepAll(ctx, to, res); err != nil {
			break
		}
		answers := len(res.Expired)
		for _, listed := range res.Listed {
			answers += len(listed.GetPlacements())
		}
		idle := unanswered.Add(-int64(answers)) == 0 && answers == 0
		if res.Group > 0 && (idle || len(res.Listed) > 0) {
			useless.Reset(uselessAfter)
		}
		res.Group = 0 // any true acceptor is better
		res.Leads = false
		if err := client.Send(res); err != nil {
			return err
		}
	}
	if err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	err, _ = s.upstream.judge(to, err)
	return err
}

// passRequests counts the offers that it passes on. If the upstream fails, it leaves that for the responses to tell.
func passRequests(client holder.PackStream, upstream packer.PackStream, packs *atomic.Int64) error {
	for {
		req, err := client.Receive()
		if err != nil {
			return err
		}
		if req.Offer {
			packs.Add(1)
		}
		_ = upstream.Send(req)
	}
}

// uselessAfter lets an idle stream miss one heartbeat, and be late with the next.
const uselessAfter = 5 * api.Heartbeat / 2

var errNoSeat = errors.New("the acceptor cannot take packs now")

func (s *appendServer) Trace(ctx context.Context, req *api.TraceRequest) (res *api.TraceResponse, err error) {
	id := caller(ctx)
	if len(req.Entries) > api.MaxResponseAnswers {
		return nil, wire(invalid("give at most %d entries", api.MaxResponseAnswers))
	}
	for _, e := range req.Entries {
		if !id.Node && e.GetSystem() != id.Name {
			return nil, wire(invalid("%s may look up only its own entries", id.Name))
		}
	}
	free, err := s.quotas.holdDecoded(ctx, len(req.Entries))
	if err != nil {
		return nil, err
	}
	defer free()
	if res, err = s.trace(ctx, req); err != nil {
		return nil, err
	}
	return withholdOthers(ctx, res)
}

func (s *appendServer) trace(ctx context.Context, req *api.TraceRequest) (res *api.TraceResponse, err error) {
	if !s.takesPacks() {
		return s.passTrace(ctx, req)
	}
	err = s.activity.useChain(ctx, func(ctx context.Context) error {
		return s.quotas.allowance(ctx, duplicateLookups).during(ctx, func() (err error) {
			res, err = s.holder.Trace(ctx, callOf(ctx).sender.Hospital, caller(ctx).Hospital, req.Entries)
			return err
		})
	})
	return res, err
}
