package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	// replaceSilence is how long one node may report nothing new of a replacement
	// before another is asked, in case the first is cut off.
	replaceSilence = 5 * time.Second
	copiesEvery    = time.Second
	vouchEvery     = 200 * time.Millisecond
)

// A Swap gives every role of the node named Old to the one named New.
type Swap struct{ Old, New string }

// Progress says how far a replacement has got. The times count from the
// request, and are 0 until their stage is reached.
type Progress struct {
	Switched time.Duration // until the new members had taken over
	Released time.Duration // until the old ones could be switched off
	Waiting  string        // what it waits for, in words
}

// Replace makes the swaps in one change, and returns when the old nodes are
// released. It calls report, unless that is nil, at each step. Once the cluster
// has the change it finishes it, whatever becomes of this call; repeating the
// call is safe, and watches it again. It needs an operator's credentials.
func (c *Client) Replace(ctx context.Context, swaps []Swap, report func(Progress)) (Progress, error) {
	ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	r := &replacement{client: c, dog: dog, report: report, request: new(api.ReplaceRequest)}
	var named []string
	for _, s := range swaps {
		r.request.Swaps, named = append(r.request.Swaps, &api.Swap{Old: s.Old, New: s.New}), append(named, s.Old+"="+s.New)
	}
	var err error
	if r.request.AdminRequest, err = c.adminRequest(ctx, ledger.Replacing(named...)); err != nil {
		return Progress{}, err
	}
	go r.watchCopies(ctx, swaps)
	stays := func(n *node) bool {
		return c.options.Node != "" || !slices.ContainsFunc(swaps, func(s Swap) bool { return s.Old == n.name() })
	}
	for {
		via := c.pickByEnd(ctx, stays, true)
		switch {
		case via.err != nil && r.began.IsZero():
			return r.progress, via.err
		case via.err != nil:
			return r.progress, fmt.Errorf("%w: the replacement may yet finish; repeat the request to watch it: %w",
				ErrOutcomeUnknown, noting(context.Cause(ctx), r.trouble))
		}
		err := r.watch(ctx, via.node.link())
		if err == nil || final(err) {
			return r.progress, err
		}
		r.trouble = c.nodes.blame(via.node, err)
		if r.progress.Waiting != "" {
			r.trouble = errors.New(r.progress.Waiting)
		}
	}
}

// A replacement is one call of Replace, which may take several nodes to finish.
type replacement struct {
	client  *Client
	dog     *watchdog
	report  func(Progress)
	request *api.ReplaceRequest

	began    time.Time
	progress Progress
	trouble  error
	copies   atomic.Pointer[string] // how far the newcomers have got with history
}

// watchCopies asks the leader what the newcomers hold. No other node knows, and
// without it a long copy would look like no progress.
func (r *replacement) watchCopies(ctx context.Context, swaps []Swap) {
	for sleep(ctx, copiesEvery) {
		views, err := r.client.views(ctx)
		if err != nil || !leads(views[0].value) {
			continue
		}
		var copies string
		for _, p := range views[0].value.GetPeers() {
			if slices.ContainsFunc(swaps, func(s Swap) bool { return s.New == p.GetName() }) && p.GetHoldsFrom() > 1 {
				copies += fmt.Sprintf("; %s holds history back to block %d", p.GetName(), p.GetHoldsFrom())
			}
		}
		r.copies.Store(&copies)
	}
}

// watch returns nil once the old nodes are released.
func (r *replacement) watch(ctx context.Context, via link) error {
	ctx, silence, cancel := r.client.watch(ctx, replaceSilence)
	defer cancel()
	r.began = cmp.Or(r.began, time.Now())
	before := time.Since(r.began)
	since := func(ms float64) time.Duration { return max(1, before+time.Duration(ms*float64(time.Millisecond))) }
	call, err := via.admin.Replace(ctx, r.request)
	if err != nil {
		return callError(err)
	}
	defer call.Close() //nolint:errcheck // the stream is over
	for call.Receive() {
		news, p := call.Msg(), r.progress
		p.Waiting = news.GetDetail() + *cmp.Or(r.copies.Load(), new(string))
		if news.GetStage() >= api.Stage_STAGE_SWITCHED && p.Switched == 0 {
			p.Switched = since(news.GetSwitchedMs())
		}
		if news.GetStage() == api.Stage_STAGE_RELEASED {
			r.progress = Progress{Switched: p.Switched, Released: since(news.GetReleasedMs())}
			return nil
		}
		if p == r.progress {
			continue
		}
		r.progress = p
		if r.report != nil {
			r.report(p)
		}
		r.dog.feed()
		silence.feed()
	}
	return callError(cmp.Or(call.Err(), errors.New("it stopped reporting")))
}

// Cancel gives a node that is being replaced, and is not yet released, its
// roles back. It needs an operator's credentials.
func (c *Client) Cancel(ctx context.Context, name string) error {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	adminRequest, err := c.adminRequest(ctx, ledger.Cancelling(name))
	if err != nil {
		return err
	}
	via := c.pickByEnd(ctx, anyNode, true)
	if via.err != nil {
		return via.err
	}
	_, err = via.node.link().admin.Cancel(ctx, &api.CancelRequest{Node: name, AdminRequest: adminRequest})
	if err = callError(err); err == nil || final(err) {
		return err
	}
	return noting(fmt.Errorf("%w: see in the status whether %s is still leaving", ErrOutcomeUnknown, name), err)
}

// Vouch gives the operator's signed word that the named node's disk is not an
// old one, to a cluster that is short of a quorum after most of it restarted.
// It reports whether a vouch was needed. If one was, it returns only when the log
// goes on and the node has new seats: a vouch is for one round, and that can take several.
//
// If the disk is an old one, acknowledged appends can be lost, and the operator
// answers for it. It needs an operator's credentials, with their enrolment.
func (c *Client) Vouch(ctx context.Context, name string) (vouched bool, _ error) {
	if err := c.mayOperate(); err != nil {
		return false, err
	}
	member := c.nodes.member(name)
	switch {
	case c.credentials.Enrolment == nil:
		return false, fmt.Errorf("%w: the profile must name the operator's enrolment", ErrInvalid)
	case member == nil:
		return false, fmt.Errorf("%w: the cluster has no member named %q", ErrInvalid, name)
	}
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	why := fmt.Errorf("no candidate is waiting on the disk of %s", name)
	for {
		views, err := c.views(ctx)
		if err != nil && ctx.Err() == nil {
			return vouched, err
		}
		if err == nil && views[0].value.GetFresh() {
			// Only the leader hears every node, so another's view cannot say that a silent one is down.
			partial := !leads(views[0].value) && c.options.Node == ""
			awaited := slices.ContainsFunc(views, func(v view) bool { return len(c.vouchesFor(member.GetKey(), v.value.GetCampaign())) > 0 })
			if !awaited && !needsVouch(views[0].value, name, vouched || partial) {
				return vouched, nil
			}
			why = fmt.Errorf("the log is going on, but %s still waits for its seat", name)
		}
		for _, v := range views {
			for _, vouch := range c.vouchesFor(member.GetKey(), v.value.GetCampaign()) {
				_, err := v.node.link().admin.Vouch(ctx, &api.VouchRequest{Vouch: ledger.Marshal(&vouch)})
				if err = callError(err); errors.Is(err, ErrDenied) {
					return vouched, err
				}
				vouched = vouched || err == nil
				why = noting(fmt.Errorf("%s is still short of a quorum: start more nodes, or vouch for another", v.node.name()), err)
			}
		}
		if !sleep(ctx, vouchEvery) {
			return vouched, ended(ctx, why)
		}
	}
}

// needsVouch reports whether a round may yet wait on one of the node's old seats. Once the
// node has been vouched for, silence does not count: a view can miss a node that is up.
func needsVouch(fresh *api.StatusResponse, name string, vouched bool) bool {
	for _, p := range fresh.GetPeers() {
		if p.GetName() == name && p.GetAlive() {
			return !p.GetCurrent()
		}
	}
	return vouched && !released(memberNamed(fresh.GetMembers(), name))
}

// vouchesFor signs a vouch for each of a node's seats that a candidate waits on.
func (c *Client) vouchesFor(key []byte, campaign *api.Campaign) []ledger.Vouch {
	var vouches []ledger.Vouch
	for _, recalled := range campaign.GetRecalled() {
		v := ledger.Vouch{Operator: *c.credentials.Enrolment}
		err := errors.Join(ledger.Unmarshal(campaign.GetRound(), &v.Round), ledger.Unmarshal(recalled.GetSeat(), &v.Seat))
		if err == nil && slices.Equal(v.Seat.Node[:], key) {
			vouches = append(vouches, v.Sign(c.verifier.lineage.ID(), c.credentials.PrivateKey))
		}
	}
	return vouches
}

func (c *Client) mayOperate() error {
	if !c.credentials.Operator {
		return fmt.Errorf("%w: %s is not enrolled as an operator", ErrDenied, c.credentials.Name)
	}
	return nil
}
