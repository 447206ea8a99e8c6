package server

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/ledger"
)

// lastRecordsWithin is how long a revocation waits for a node's records. It is short, since the key may be a thief's.
const lastRecordsWithin = time.Second

// A flushingAdmin has a node close its records of access before it hands in the node's revocation. No keeper takes them afterwards.
type flushingAdmin struct{ *adminServer }

func (a flushingAdmin) Submit(ctx context.Context, req *api.SubmitRequest, client *connect.ServerStream[api.SubmitResponse]) error {
	key, operator := a.liveRevocation(req.AdminRequest)
	membership := a.node.Status().Membership
	if m := membership.Member(key); a.disclosures != nil && operator != nil && m != nil && !membership.IsRevoked(key) {
		var decisive []byte
		if operator.Key == caller(ctx).Key && decides(membership, operator, key, m.Enrolment.Hospital) {
			decisive = req.AdminRequest
		}
		a.disclosures.FlushAt(ctx, disclosure.MemberOf(m), lastRecordsWithin, decisive)
	}
	return a.adminServer.Submit(ctx, req, client)
}

// liveRevocation returns the key that an admin request revokes, and who asks. That is nil unless the log may still take the request.
func (s *host) liveRevocation(encoded []byte) (ledger.Key, *ledger.Enrolment) {
	var request ledger.AdminRequest
	if ledger.Unmarshal(encoded, &request) != nil {
		return ledger.Key{}, nil
	}
	order, status := state.Parse(request.Command), s.node.Status()
	next := state.Place{Lineage: s.lineage, Charter: status.Charter, Height: max(status.Committed.Height, request.Seen) + 1}
	if order.Verb != ledger.VerbRevoke || status.Membership.CheckRequest(&request, next) != nil {
		return ledger.Key{}, nil
	}
	return order.Key, &request.Operator
}

// decides reports whether an operator's revocation of a hospital's node needs no further hospital's.
func decides(membership *state.Membership, operator *ledger.Enrolment, node ledger.Key, hospital string) bool {
	seconds := func(v state.Revocation) bool { return v.Key == node && v.By != operator.Hospital }
	return operator.Hospital == hospital || slices.ContainsFunc(membership.Revoked, seconds)
}

// isOwnRevocation reports whether the caller has shown a request that will revoke this node.
// This node may be behind, so it takes the word of a node with the right to a seat that another hospital has gone first.
// A gateway-only node does not, since it cannot tell when such a request is spent.
func (k keeper) isOwnRevocation(ctx context.Context, encoded []byte) bool {
	key, operator := k.liveRevocation(encoded)
	if operator == nil || key != k.credentials.Key {
		return false
	}
	return caller(ctx).Seat && !k.gatewayOnly || decides(k.node.Status().Membership, operator, key, k.credentials.Hospital)
}
