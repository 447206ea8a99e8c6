package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// An append is charged its entries' size unpacked, and these for the work that does not depend on size.
const (
	entryCostBytes   = 256
	messageCostBytes = 1 << 10
	packCostBytes    = 16 << 10

	// A pack that is to be forwarded is also charged for the usual number of copies.
	forwardedCopies = 4
)

// ownLookupCalls is how many calls a lookup counts as, at a node of the caller's own hospital. An HL7 bridge makes one
// for each message. A key gains nothing by this at other hospitals' nodes.
const ownLookupCalls = 0.5

var errShutOut = errors.New("an operator has shut this key out of this node for now")

// A meter holds each key to one rate.
type meter struct {
	*budget.Accounts
	name  string // as the status and the log give it
	noisy *budget.Noisy
}

type meters struct{ appendBytes, nodeAppendBytes, readBytes, calls, searches, packs meter }

func newMeters(r budget.Rates, noisy *budget.Noisy) meters {
	return meters{
		appendBytes:     meter{budget.New(cmp.Or(r.AppendBytes, budget.DefaultRates.AppendBytes)), "bytes appended a second", noisy},
		nodeAppendBytes: meter{budget.New(cmp.Or(r.AppendBytes, budget.PeakAppendBytes)), "bytes appended a second", noisy},
		readBytes:       meter{budget.New(cmp.Or(r.ReadBytes, budget.DefaultRates.ReadBytes)), "bytes read a second", noisy},
		calls:           meter{budget.New(cmp.Or(r.Calls, budget.DefaultRates.Calls)), "calls a second", noisy},
		searches:        meter{budget.New(cmp.Or(r.Calls, budget.DefaultRates.Calls)), "searches of the records of access", noisy},
		packs:           meter{budget.New(cmp.Or(r.Packs, budget.DefaultRates.Packs)), "packs a second", noisy},
	}
}

// spend charges the call that ctx belongs to, and waits while its key is in debt. A node pays for the calls that it passes on,
// at a discount, having held each client to the full rate itself. Were the client to pay, any node could put it in debt.
func (m meter) spend(ctx context.Context, cost int) error {
	c := callOf(ctx)
	if c.passedOn() {
		return m.charge(ctx, c.sender, float64(cost)/relayShares)
	}
	return m.charge(ctx, c.sender, float64(cost))
}

func (m meter) charge(ctx context.Context, id enrol.Identity, cost float64) error {
	if m.ChargeFraction(id.Key, cost) == 0 {
		return nil
	}
	return m.await(ctx, id)
}

// await waits out a key's debt.
func (m meter) await(ctx context.Context, id enrol.Identity) error {
	noteNoise(m.noisy, id, m.name)
	if !m.Await(id.Key, ctx.Done()) {
		return context.Cause(ctx)
	}
	return nil
}

func noteNoise(noisy *budget.Noisy, id enrol.Identity, limit string) {
	if id.Name != "" { // a barred key's connection counts against nobody
		noisy.Note(id.Key, id.Name+" of "+id.Hospital, limit)
	}
}

func noteRefusal(noisy *budget.Noisy, id enrol.Identity, refusal error) {
	if id.Name != "" {
		noisy.NoteRefusal(id.Key, id.Name+" of "+id.Hospital, refusal)
	}
}

func entriesCost(entries [][]byte) int {
	cost := messageCostBytes + entryCostBytes*len(entries)
	for _, e := range entries {
		cost += len(e)
	}
	return cost
}

// spanCost is what the bodies that were read for a page unpack to, with the page's own size.
func spanCost(span *ledger.Span) int {
	cost := pageCost + ledger.Size(span)
	for _, b := range span.Blocks {
		for i := range b.Packs {
			if p := &b.Packs[i]; p.Body != nil {
				cost += max(0, int(p.Bytes)-len(p.Body))
			}
		}
	}
	return cost
}

// A guardedPacks is a pack stream under its key's rate, and ends when the key is barred.
type guardedPacks struct {
	*packstream.Server
	server *gate
	ctx    context.Context
	quota  frameQuota
}

// Receive has each pack paid for before it is unpacked, at the size that its header gives. It unpacks to that or is refused.
func (g guardedPacks) Receive() (*api.PackStreamRequest, error) {
	g.quota.free()
	req, err := g.Server.Receive()
	if errors.Is(err, packstream.ErrMalformed) {
		return nil, invalid("%w", err)
	} else if err != nil {
		return nil, err
	}
	cost := messageCostBytes + proto.Size(req)
	if h := new(ledger.PackHeader); len(req.Header) > 0 && ledger.Unmarshal(req.Header, h) == nil {
		cost = packCostBytes + max(cost, int(min(h.Bytes, ledger.MaxPackBytes)+entryCostBytes*min(h.Count, ledger.MaxPackEntries)))
	}
	g.server.recorder.noteRequest(g.ctx, req)
	if req.Forward {
		cost += forwardedCopies * len(req.Body)
	}
	bytes := g.server.quotas.meters.appendBytes
	if callOf(g.ctx).sender.Node {
		bytes = g.server.quotas.meters.nodeAppendBytes
	}
	if err := cmp.Or(g.server.quotas.meters.packs.spend(g.ctx, 1), bytes.spend(g.ctx, cost)); err != nil {
		return req, err
	}
	return req, checkPackedKeys(g.ctx, req)
}

func (g guardedPacks) Send(res *api.PackStreamResponse) error {
	if err := g.server.rights.checkKey(g.ctx); err != nil {
		return err
	}
	if g.server.takesPacks() { // or else it passes on an acceptor's word
		res.NoRoom = g.server.node.Status().Room.Refusal(caller(g.ctx).Hospital)
	}
	return g.Server.Send(res)
}

// isShutOut spares operators, who must be able to revoke, and the nodes that the log needs.
func (s *rights) isShutOut(id enrol.Identity) bool {
	if id.Operator || !s.shutOuts.Has(id.Key, id.Hospital, s.credentials.Hospital, s.deposed) {
		return false
	}
	m := s.node.Status().Membership.Member(id.Key)
	return m == nil || !m.Seated()
}

func (s *rights) deposed(operator ledger.Key) bool {
	return s.node.Status().Membership.Deposed(operator)
}

// reviewShutOuts ends the orders of revoked operators at a gateway-only node, until ctx ends.
// Such a node hears of a revocation only when an acceptor refuses the key, so it keeps asking in each operator's name.
func (s *rights) reviewShutOuts(ctx context.Context) {
	for await.Sleep(ctx, rosterEvery) {
		for _, operator := range s.shutOuts.Operators() {
			c, _ := s.orderCalls.Load(operator)
			asking, cancel := context.WithCancel(context.WithValue(ctx, callKey{}, c))
			err := s.askUpstreamOfKey(asking)
			cancel()
			if connect.CodeOf(err) == connect.CodePermissionDenied {
				s.shutOuts.Withdraw(operator)
			}
		}
	}
}

// ShutOut needs no leader and no quorum.
func (s *rights) ShutOut(ctx context.Context, req *api.ShutOutRequest) (*api.ShutOutResponse, error) {
	if err := s.askUpstreamOfKey(ctx); err != nil {
		return nil, err
	}
	var key ledger.Key
	if err := ledger.Unmarshal(req.Key, &key); err != nil {
		return nil, wire(invalid("key: %w", err))
	} else if m := s.node.Status().Membership.Member(key); m != nil && m.Seated() && req.Seconds > 0 {
		return nil, wire(invalid("%s has a seat: replace it, or revoke it", m.Name()))
	}
	operator := caller(ctx)
	lasts := time.Duration(req.Seconds) * time.Second
	if err := s.obeyOrder(callOf(ctx).certificate, key, lasts); err != nil {
		return nil, wire(invalid("%w", err))
	}
	own := operator.Hospital == s.credentials.Hospital
	s.logs.Do(func() {
		s.logger.Warn("an operator shuts a key out", "operator", operator.Name, "hospital", operator.Hospital, "key", fmt.Sprintf("%x", key[:]), "for", lasts)
	})
	if err := s.saveOrders(); err != nil {
		return nil, wire(err)
	}
	return &api.ShutOutResponse{AnyHospital: own}, nil
}
