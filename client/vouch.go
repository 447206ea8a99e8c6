package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// Vouch gives the operator's signed word that the named nodes' disks are not old ones, to a cluster that is
// short of a quorum after most of it restarted. A bare majority needs that word for all its restarted nodes at once.
// Vouch reports whether it was needed. If it was, it returns only when the log goes on and
// the nodes have new seats: a vouch is for one round, and that can take several.
//
// If a disk is an old one, acknowledged appends can be lost, and the operator
// answers for it. It needs an operator's credentials, with their enrolment.
func (c *Client) Vouch(ctx context.Context, names ...string) (vouched bool, _ error) {
	if err := c.maySign(); err != nil {
		return false, err
	}
	keys, err := c.keysOf(names)
	if err != nil {
		return false, err
	}
	ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	why := fmt.Errorf("no candidate is waiting on the disks of %s", strings.Join(names, ", "))
	round := ""
	for {
		views, err := c.views(ctx)
		if err != nil && ctx.Err() == nil {
			return vouched, err
		}
		if err == nil && views[0].value.GetFresh() {
			// Only the leader hears every node, so another's view cannot say that a silent one is down.
			best := views[0].value
			partial := !leads(best) && c.options.Node == ""
			awaited := slices.ContainsFunc(views, func(v view) bool { return len(c.vouchesFor(keys, v.value.GetCampaign())) > 0 })
			if !awaited && !slices.ContainsFunc(names, func(name string) bool { return needsVouch(best, name, vouched || partial) }) {
				return vouched, nil
			}
			why = errors.New("the log is going on, but some of the nodes still wait for their seats")
			if round != best.GetRound() {
				round = best.GetRound()
				dog.feed()
			}
		}
		for _, v := range views {
			for _, vouch := range c.vouchesFor(keys, v.value.GetCampaign()) {
				_, err := v.node.link().admin.Vouch(ctx, &api.VouchRequest{Vouch: ledger.Marshal(&vouch)})
				if err = callError(err); errors.Is(err, ErrDenied) {
					return vouched, err
				}
				vouched = vouched || err == nil
				why = noting(fmt.Errorf("%s is still short of a quorum: start more nodes, or run %s", v.node.name(), vouchCommand(v.value.GetCampaign())), err)
			}
		}
		if !await.Sleep(ctx, api.RepeatEvery) {
			return vouched, ended(ctx, why)
		}
	}
}

// keysOf returns the named members' keys. It goes by their enrolments, so that no node's word says whose disk is meant.
func (c *Client) keysOf(names []string) (keys []ledger.Key, _ error) {
	enrolments := c.Enrolments()
	for _, name := range names {
		i := slices.IndexFunc(enrolments, func(e ledger.Enrolment) bool { return e.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("%w: the cluster has no member named %q", ErrInvalid, name)
		}
		keys = append(keys, enrolments[i].Key)
	}
	return keys, nil
}

// vouchCommand returns the command that a candidate is waiting for.
func vouchCommand(campaign *api.Campaign) string {
	var names []string
	for _, seat := range campaign.GetRecalled() {
		names = append(names, seat.GetName())
	}
	slices.Sort(names)
	return "kestrel vouch " + strings.Join(slices.Compact(names), " ")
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

// vouchesFor signs a vouch for each seat of the nodes that a candidate waits on.
func (c *Client) vouchesFor(keys []ledger.Key, campaign *api.Campaign) []ledger.Vouch {
	var vouches []ledger.Vouch
	for _, recalled := range campaign.GetRecalled() {
		v := ledger.Vouch{Operator: *c.credentials.Enrolment}
		err := errors.Join(ledger.Unmarshal(campaign.GetRound(), &v.Round), ledger.Unmarshal(recalled.GetSeat(), &v.Seat))
		if err == nil && slices.Contains(keys, v.Seat.Node) {
			vouches = append(vouches, v.Sign(c.verifier.lineage.ID(), c.credentials.PrivateKey))
		}
	}
	return vouches
}
