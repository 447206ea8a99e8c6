package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const vouchEvery = 200 * time.Millisecond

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
