package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

// A ForkDetector is what a server needs of [forkdetector.Detector].
type ForkDetector interface {
	Alarm() *forkdetector.Alarm
	Barred(ledger.Key) bool
	Compare(seen []ledger.Header) (exhibit []byte)
	Holds(*ledger.Header) bool
	Heads(ctx context.Context, atLeast ledger.Height) []*ledger.Head
	Gossiped() []*ledger.Head
	Descent(heights, known []ledger.Height) (headers []*ledger.Header, whole bool)
	Report(exhibit []byte, proofs ledger.Verdict) error
}

var errForked = errors.New("the log has forked, and this node serves no appends or reads until operators have recovered it: see `kestrel status`")

// The rights say whose a call is, and whether that key may still call.
type rights struct {
	*host
	activity *activity

	renewals    *renewals
	shutOuts    *budget.ShutOuts
	savedOrders savedOrders
	orderCalls  sync.Map           // each operator's last call to shut a key out, by the operator's key
	vetted      sync.Map           // certificates that nodes have shown, by the hashes of their signed parts
	confirming  singleflight.Group // by key
	confirmedAt sync.Map           // when an acceptor last took each key
}

func (s *host) halted() bool { return s.forkDetector.Alarm().Fork != nil }

// barred reports whether a key is refused. One hospital's revocation holds only against its own keys, and not against an operator.
func (s *rights) barred(id enrol.Identity) bool {
	membership := s.node.Status().Membership
	if id.Operator {
		return membership.Disowns(id.Key, id.Hospital)
	}
	return s.forkDetector.Barred(id.Key) || s.roster.Barred(id.Key) || membership.Revokes(id.Key, id.Hospital)
}

// onlyOperates reports whether a call needs a right that its caller has lost. An operator's key that its own hospital
// has revoked stays an operator's until a second hospital agrees, but is no reader's or writer's: no block lists its packs.
func (s *rights) onlyOperates(c *call) bool {
	if !c.caller.Operator || !s.node.Status().Membership.Revokes(c.caller.Key, c.caller.Hospital) && !s.roster.Barred(c.caller.Key) {
		return false
	}
	bare := enrol.Identity{Operator: true}
	_, _, has := rule(c.path, &call{caller: bare, sender: bare})
	return !has || c.path == api.AccessDisclosuresProcedure || c.path == api.AccessImportRecordsProcedure // those are a read and a write
}

// checkKey is asked at each call and each write, so that a revocation or a release reaches calls that are open.
func (s *rights) checkKey(ctx context.Context) error {
	if c := callOf(ctx); c.passedOn() && s.barred(c.sender) { // no refusal of the caller, whom another node may serve
		return wire(fmt.Errorf("the key of the node %s is revoked: use another node", c.sender.Name))
	} else if s.barred(c.caller) || s.onlyOperates(c) {
		return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the key of %s is revoked: ask the consortium to enrol a new one", c.caller.Name))
	} else if err := s.renewals.check(c); err != nil {
		return err
	} else if c.passedOn() && s.node.Status().Membership.Released(c.sender.Key) {
		return wire(errReleased)
	} else if err := s.checkReleased(c); err != nil {
		return err
	} else if s.isShutOut(c.caller) || c.passedOn() && s.isShutOut(c.sender) {
		return wire(errShutOut) // no refusal, since another node may serve the key
	}
	return nil
}

var leftToTheReleased = []string{api.LogHeadProcedure, api.LogLineageProcedure, api.LogMembersProcedure, api.AccessKeepRecordsProcedure}

// checkReleased leaves a released key only its own node, and the calls with which that node checks its last receipts,
// finds the acceptors, and hands them its last records of access.
func (s *rights) checkReleased(c *call) error {
	exempt := slices.Contains(leftToTheReleased, c.path) || c.caller.Key == s.credentials.Key
	switch {
	case !c.caller.Node || exempt || !s.node.Status().Membership.Released(c.caller.Key):
		return nil
	case !c.passedOn() && (c.path == packstream.Path || c.path == api.LogTraceProcedure):
		return wire(errReleased) // its packer's writers are not refused, and may go on at another node
	}
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s has been released, and its key may no longer make this call", c.caller.Name))
}

func (s *headServer) Report(ctx context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	turn := s.quotas.allowance(ctx, reports) // the fork detector judges one at a time, and word of a fork waits behind them
	if err := turn.await(ctx); err != nil {
		return nil, wire(err)
	}
	defer turn.release(1)
	if len(req.Anchor) > 0 {
		return &api.ReportResponse{}, s.takeAnchor(req.Anchor)
	}
	proofs := make(ledger.Verdict, len(req.Proofs))
	for i := range proofs {
		proofs[i] = new(ledger.Proof)
		if err := ledger.Unmarshal(req.Proofs[i], proofs[i]); err != nil {
			return nil, wire(invalid("proof: %w", err))
		}
	}
	if err := s.forkDetector.Report(req.Exhibit, proofs); errors.Is(err, forkdetector.ErrBusy) {
		return nil, wire(err)
	} else if err != nil {
		return nil, wire(invalid("%w", err))
	}
	return &api.ReportResponse{}, nil
}

// addAlarm completes a status with what the node has proof of, and whom it refuses.
func (s *statusServer) addAlarm(res *api.StatusResponse, membership *state.Membership) {
	alarm := s.forkDetector.Alarm()
	res.Problems = append(alarm.Problems(membership), res.Problems...)
	for _, f := range alarm.Findings(membership) {
		if n := len(res.Convicted); n == 0 || res.Convicted[n-1] != f.Node {
			res.Convicted = append(res.Convicted, f.Node)
		}
	}
	res.Proofs = proofsAgainst(res.Convicted, alarm.Verdict)
	res.Fork = alarm.Fork != nil
	res.Healthy = res.Healthy && !res.Fork
}

// maxStatusProofBytes leaves out only a proof of an old disk that has a very long line of charters.
const maxStatusProofBytes = 1 << 20

// proofsAgainst encodes enough of a verdict to name each of the convicted. Proofs of lies are small, and come first.
func proofsAgainst(convicted []string, verdict ledger.Verdict) (proofs [][]byte) {
	unproved := slices.Clone(convicted)
	room := maxStatusProofBytes
	for _, lies := range []bool{true, false} {
		for _, p := range verdict {
			if p.Offence.Lie() != lies || !slices.ContainsFunc(unproved, p.Names) || ledger.Size(p) > room {
				continue
			}
			proofs = append(proofs, ledger.Marshal(p))
			room -= ledger.Size(p)
			unproved = slices.DeleteFunc(unproved, p.Names)
		}
	}
	return proofs
}
