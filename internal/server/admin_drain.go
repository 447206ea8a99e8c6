package server

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func (s *adminServer) SubmitOwnDrain(ctx context.Context, req *api.SubmitRequest, client *connect.ServerStream[api.SubmitResponse]) error {
	return s.submit(ctx, req, client, s.lineage.CheckOwnDrain)
}

// drainProgress says how far a drain or an undrain has got since the log obeyed it.
func drainProgress(status *paxos.Status, order state.Order) (*api.SubmitResponse, error) {
	m := status.Membership.Named(order.Drained)
	if order.Verb == ledger.VerbUndrain || m == nil || m.Standing == state.Released {
		return &api.SubmitResponse{Stage: api.Stage_STAGE_DONE}, nil
	}
	switch d := status.Membership.Drain(m.Key()); {
	case d == nil || d.Phase == state.Overdue:
		return nil, invalid("the drain of %s has been ended, or has run out: ask again", m.Name())
	case d.Phase == state.Waiting:
		detail := cmp.Or(status.DrainWaits[m.Key()], "most acceptors must find that the node can be spared")
		return &api.SubmitResponse{Stage: api.Stage_STAGE_COMMITTED, Detail: "waiting for a turn: " + detail}, nil
	case status.Charter.Round.Leader.Node == m.Key():
		return &api.SubmitResponse{Stage: api.Stage_STAGE_SWITCHED, Detail: "waiting for " + m.Name() + " to hand over the lead"}, nil
	}
	return &api.SubmitResponse{Stage: api.Stage_STAGE_DONE}, nil
}

// drained reports whether this node holds a lease, and so sends its clients on.
func (s *host) drained() bool { return s.node.Status().Drained() || s.roster.Drained() }
