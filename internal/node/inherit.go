package node

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// inheriting reports whether a leaver may have something, other than blocks, that this node has yet to take over.
// The loop calls it whenever it tells the core what the node holds, so it must not block.
func (n *node) inheriting() bool { return n.uninherited() > 0 || n.inheritsFeeds() }

// withInheritance keeps an acceptor from being called whole while it lacks records or sets, and from discarding what its sets need.
func (n *node) withInheritance(h paxos.Holding) paxos.Holding {
	h.Lacking += n.uninherited()
	if n.config.Discard {
		h.Dispensable = n.discardable(h.Dispensable)
	}
	return n.withReading(h)
}

// uninherited measures what an acceptor lacks of the records of access and the sets of patients. It falls while the node makes headway.
// A waiver gives up only what silent nodes may have.
func (n *node) uninherited() uint64 {
	if n.disclosures == nil { // the node is starting
		return 1
	}
	records := n.disclosures.Shortfall()
	setsComing, setsSilent := n.setsShortfall()
	left := records.Coming
	if setsComing || n.holdsBackAHolder() || len(records.Silent)+len(setsSilent) > 0 && !allWaived(n.Status().Membership) {
		left++
	}
	return left
}

// holdsBackAHolder reports whether a leaver that is not waived has sets of patients which no second hospital has.
func (n *node) holdsBackAHolder() bool {
	membership := n.Status().Membership
	return slices.ContainsFunc(n.setsOffer().Holders, func(name string) bool {
		holder := membership.Named(name)
		return holder != nil && holder.IsLeaver() && !membership.Waived(holder)
	})
}

// offerProblems says what an operator can do, once a scoped hospital or a release waits for sets of patients that only one hospital has.
func (n *node) offerProblems() []string {
	offer := n.setsOffer()
	if len(offer.Holders) == 0 || !n.patients.Missed() && !n.holdsBackAHolder() {
		return nil
	}
	if _, silent := n.setsShortfall(); len(silent) > 0 {
		return []string{fmt.Sprintf("%s: only %s has given the sets of patients up to block %d: start %s, which may have them too",
			n.config.Name, strings.Join(offer.Holders, " or "), offer.Through, strings.Join(silent, " or "))}
	}
	return []string{fmt.Sprintf("%s: no second hospital bears out the sets of patients that %s has up to block %d: "+
		"give scoped hospitals keys for the whole log for one period, and to replace that node waive its release",
		n.config.Name, strings.Join(offer.Holders, " or "), offer.Through)}
}

func allWaived(membership *state.Membership) bool {
	leavers := membership.Keys((*state.Member).IsLeaver)
	return len(leavers) > 0 && !slices.ContainsFunc(leavers, func(key ledger.Key) bool { return !membership.Waived(membership.Member(key)) })
}

// inheritanceProblems says which silent nodes keep this one from witnessing a release.
func (n *node) inheritanceProblems() (problems []string) {
	membership := n.Status().Membership
	if len(membership.Keys((*state.Member).IsLeaver)) == 0 || allWaived(membership) {
		return nil
	}
	say := func(what string, silent []string) {
		if len(silent) > 0 {
			problems = append(problems, fmt.Sprintf("%s: no leaver is released until it has the %s from %s: start one, or give them up with kestrel member waive",
				n.config.Name, what, strings.Join(silent, " or ")))
		}
	}
	if records := n.disclosures.Shortfall(); records.Coming == 0 {
		say("records of access", records.Silent)
	}
	_, silent := n.setsShortfall()
	say("sets of patients", silent)
	return problems
}
