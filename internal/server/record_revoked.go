package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/ledger"
)

// lastRecordsWithin is how long a revocation waits for a node's records. It is short, since the key may be a thief's.
const lastRecordsWithin = time.Second

// A flushingAdmin asks a node for its last records of access before it hands in the node's revocation. No keeper takes them afterwards.
type flushingAdmin struct{ *server }

func (a flushingAdmin) Submit(ctx context.Context, req *api.SubmitRequest, client *connect.ServerStream[api.SubmitResponse]) error {
	var request ledger.AdminRequest
	if a.disclosures != nil && ledger.Unmarshal(req.AdminRequest, &request) == nil {
		order, membership := state.Parse(request.Command), a.node.Status().Membership
		if m := membership.Member(order.Key); order.Verb == ledger.VerbRevoke && m != nil && !membership.IsRevoked(order.Key) {
			a.disclosures.FlushAt(ctx, disclosure.MemberOf(m), lastRecordsWithin)
		}
	}
	return a.server.Submit(ctx, req, client)
}
