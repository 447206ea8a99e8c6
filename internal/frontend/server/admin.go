package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// admissionTimeout is how long a node that was just started has to appear in the membership.
	admissionTimeout = 3 * time.Second
	// requestInterval is how often a change is sent to the leader until it is in the log.
	requestInterval = 200 * time.Millisecond

	maxSwaps = 2 * ledger.MaxGroupSeats
)

func (s *server) Replace(ctx context.Context, req *api.ReplaceRequest, client *connect.ServerStream[api.ReplaceResponse]) error {
	start := time.Now()
	var named []string
	for _, swap := range req.Swaps[:min(len(req.Swaps), maxSwaps)] {
		named = append(named, swap.Old+"="+swap.New)
	}
	if len(named) == 0 || len(req.Swaps) > maxSwaps {
		return wire(invalid("give 1 to %d swaps", maxSwaps))
	}
	adminRequest, err := s.adminRequest(ctx, req.AdminRequest, ledger.Replacing(named...))
	if err != nil {
		return err
	}
	return s.outlast(func() error {
		swaps, err := s.resolve(ctx, req.Swaps)
		if err != nil {
			return err
		}
		change := state.Change{Kind: state.Replace, Swaps: swaps, AdminRequest: adminRequest}
		err = s.change(ctx, change, func(r *state.Membership) bool {
			return !slices.ContainsFunc(swaps, func(swap state.Swap) bool { return !r.Made(swap) })
		})
		if err != nil {
			return err
		}
		return s.report(ctx, swaps, start, client)
	})
}

// adminRequest decodes one that the caller has signed for the command.
func (s *server) adminRequest(ctx context.Context, encoded []byte, command ledger.Command) (*ledger.AdminRequest, error) {
	w := new(ledger.AdminRequest)
	switch err := cmp.Or(ledger.Unmarshal(encoded, w), s.lineage.CheckAdminRequest(w, command)); {
	case err != nil:
		return nil, wire(invalid("admin request: %w", err))
	case w.Operator.Key != caller(ctx).Key:
		return nil, wire(invalid("the admin request is signed by %s, who must hand it in", w.Operator.Name))
	}
	return w, nil
}

// resolve turns names into keys, by a fresh membership.
func (s *server) resolve(ctx context.Context, named []*api.Swap) ([]state.Swap, error) {
	if _, err := s.freshStatus(ctx); err != nil {
		return nil, err
	}
	admission, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	var swaps []state.Swap
	for _, swap := range named {
		status, err := s.await(admission, func(status *paxos.Status) bool { return status.Membership.Named(swap.New) != nil })
		old := status.Membership.Named(swap.Old)
		switch {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case old == nil:
			return nil, invalid("no member is named %.255q", swap.Old)
		case err != nil:
			return nil, invalid("no member is named %.255q: enrol and start that node, and it joins by itself", swap.New)
		}
		swaps = append(swaps, state.Swap{Old: old.Key(), New: status.Membership.Named(swap.New).Key()})
	}
	return swaps, nil
}

// change asks the leader for a change until made finds it in the membership. The
// caller has had a fresh status, so a membership that refuses it is not an old one.
func (s *server) change(ctx context.Context, change state.Change, made func(*state.Membership) bool) error {
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
	defer cancel()
	var asked time.Time
	var refused error
	_, err := s.await(ctx, func(status *paxos.Status) bool {
		_, refused = status.Membership.With(&change, status.Committed.Round)
		switch {
		case made(status.Membership):
			refused = nil
			return true
		case refused == nil && time.Since(asked) > requestInterval:
			asked = time.Now()
			s.node.Request(change)
		}
		return refused != nil
	})
	if refused != nil {
		return invalid("%w", refused)
	}
	return err
}

// report streams a replacement's progress until it is over.
func (s *server) report(ctx context.Context, swaps []state.Swap, start time.Time, client *connect.ServerStream[api.ReplaceResponse]) error {
	beat := s.newHeartbeat()
	defer beat.Stop()
	res := new(api.ReplaceResponse)
	for res.Stage != api.Stage_STAGE_RELEASED {
		var stage api.Stage
		var ended error
		_, err := s.await(ctx, func(status *paxos.Status) bool {
			stage, res.Detail, ended = progress(status, swaps)
			if ended != nil || stage > res.Stage {
				return true
			}
			if status.Released() { // it hears no more of the log, and would report this stage for ever
				ended = errReleased
				return true
			}
			select {
			case <-beat.C:
				ended = beat.check()
				return true
			default:
				return false
			}
		})
		if err = cmp.Or(err, ended); err != nil {
			return err
		}
		elapsed := float64(time.Since(start).Microseconds()) / 1000
		res.Stage = max(res.Stage, stage)
		if res.Stage >= api.Stage_STAGE_SWITCHED {
			res.SwitchedMs = cmp.Or(res.SwitchedMs, elapsed)
		}
		if res.Stage == api.Stage_STAGE_RELEASED {
			res.ReleasedMs = elapsed
		}
		if err := client.Send(res); err != nil {
			return err
		}
	}
	return nil
}

// progress says how far swaps that were made have got, and what they wait for.
func progress(status *paxos.Status, swaps []state.Swap) (api.Stage, string, error) {
	var voting, leaving []string
	for _, swap := range swaps {
		old := status.Membership.Member(swap.Old)
		if !status.Membership.Made(swap) {
			return 0, "", invalid("the replacement of %s was cancelled, or undone by a later one", old.Name())
		}
		if _, seated := status.Charter.Acceptors.SeatOf(swap.Old); seated {
			voting = append(voting, old.Name())
		}
		if old.Standing != state.Released {
			leaving = append(leaving, old.Name())
		}
	}
	var why string
	if len(status.Problems) > 0 {
		why = ": " + strings.Join(status.Problems, "; ")
	}
	switch {
	case len(voting) > 0:
		return api.Stage_STAGE_COMMITTED, fmt.Sprintf("waiting for a round without %s%s", strings.Join(voting, ", "), why), nil
	case len(leaving) > 0:
		return api.Stage_STAGE_SWITCHED, fmt.Sprintf("waiting until the log no longer needs %s%s", strings.Join(leaving, ", "), why), nil
	default:
		return api.Stage_STAGE_RELEASED, "the old members may be switched off", nil
	}
}

func (s *server) Cancel(ctx context.Context, req *api.CancelRequest) (*api.CancelResponse, error) {
	adminRequest, err := s.adminRequest(ctx, req.AdminRequest, ledger.Cancelling(req.Node))
	if err != nil {
		return nil, err
	}
	return &api.CancelResponse{}, s.outlast(func() error {
		status, err := s.freshStatus(ctx)
		if err != nil {
			return err
		}
		m := status.Membership.Named(req.Node)
		if m == nil {
			return invalid("no member is named %.255q", req.Node)
		}
		// A member that has its roles is what was asked for, so the request can be repeated.
		change := state.Change{Kind: state.Cancel, Node: m.Key(), AdminRequest: adminRequest}
		return s.change(ctx, change, func(r *state.Membership) bool { return r.Member(m.Key()).HasRole() })
	})
}

func (s *server) Vouch(ctx context.Context, req *api.VouchRequest) (*api.VouchResponse, error) {
	var vouch ledger.Vouch
	err := ledger.Unmarshal(req.Vouch, &vouch)
	if err == nil {
		err = s.lineage.CheckVouch(&vouch, vouch.Round)
	}
	switch {
	case err != nil:
		return nil, wire(invalid("vouch: %w", err))
	case vouch.Operator.Key != caller(ctx).Key:
		return nil, wire(invalid("the vouch is signed by %s, who must hand it in", vouch.Operator.Name))
	}
	if err := s.node.Vouch(ctx, vouch); err != nil {
		return nil, connect.NewError(connect.CodeAborted, fmt.Errorf("the vouch was not used: %w", err))
	}
	return &api.VouchResponse{}, nil
}
