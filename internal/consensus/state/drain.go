package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/kestrel/ledger"
)

// A drain is a lease on the right to stop one node, from protocol version 9. The node's hospital asks for it, and waits in line.
// Whether the node can be spared depends on who is up, which no block shows. So the lease is granted by a deed, and ended by one:
//
//	drain ─► Waiting ─ Grant ─► Held ─ Expire ─► Overdue ─ Expire, once the node is back ─► gone
//
// Only a seated node becomes overdue. An undrain, a release, a revocation or a recovery ends a drain in any phase.

const (
	// MaxDrain bounds a lease, and so each turn that another hospital must wait for.
	MaxDrain = 4 * time.Hour
	// MaxDrainWait bounds the time in line, so that a forgotten ask is not granted on another night.
	MaxDrainWait = 12 * time.Hour
)

// A Drain is one member's lease, or its place in line.
type Drain struct {
	Node    ledger.Key
	Phase   DrainPhase
	Since   ledger.Height // the block that began the phase
	seconds uint64
	Until   uint64 // once it is held: its end, as a header gives times
	askedBy ledger.Key
}

// A DrainPhase says how far a drain has got.
type DrainPhase uint8

// The numbers are part of the format.
const (
	Waiting DrainPhase = iota
	Held               // the node may be stopped, and is not healed away
	Overdue            // the lease has run out; if self-healing takes the node's roles, it stays a member, as a spare
)

// Length returns how long a lease was asked for.
func (d *Drain) Length() time.Duration { return time.Duration(d.seconds) * time.Second } //nolint:gosec // at most MaxDrain

// Drain returns a member's drain, or nil.
func (r *Membership) Drain(node ledger.Key) *Drain {
	if i := slices.IndexFunc(r.Drains, func(d Drain) bool { return d.Node == node }); i >= 0 {
		return &r.Drains[i]
	}
	return nil
}

// Drained reports whether a member holds a lease.
func (r *Membership) Drained(node ledger.Key) bool {
	d := r.Drain(node)
	return d != nil && d.Phase == Held
}

func isOfDrains(verb ledger.Verb) bool { return verb == ledger.VerbDrain || verb == ledger.VerbUndrain }

// parseDrainOrder is [Parse] for those commands.
func parseDrainOrder(verb ledger.Verb, args []string) Order {
	if verb == ledger.VerbUndrain && len(args) == 1 && args[0] != "" {
		return Order{Verb: verb, Drained: args[0]}
	}
	seconds, err := strconv.ParseUint(args[len(args)-1], 10, 64)
	if verb != ledger.VerbDrain || len(args) != 2 || args[0] == "" || err != nil || seconds == 0 || seconds > uint64(MaxDrain.Seconds()) {
		return Order{}
	}
	return Order{Verb: verb, Drained: args[0], Seconds: seconds}
}

// checkSigner requires an operator's signature. A node may sign for its own drain, so that no machine needs an operator's key in order to reboot.
func (r *Membership) checkSigner(request *ledger.AdminRequest, at Place) error {
	era := at.Charter.Round.Generation.Era()
	if !request.ByNode() {
		return at.Lineage.CheckAdminRequest(request, era)
	}
	switch err := at.Lineage.CheckOwnDrain(request, era); {
	case err != nil:
		return err
	case r.Protocol < ledger.Protocol9, r.Member(request.Operator.Key) == nil, r.Released(request.Operator.Key), r.IsRevoked(request.Operator.Key):
		return fmt.Errorf("%w: %s is no member of a log that has drains", ErrSpent, request.Operator.Name)
	}
	return nil
}

// obeyDrainOrder puts a node in line, or ends its drain. To ask again neither lengthens a lease nor loses a place.
func (r *Membership) obeyDrainOrder(order Order, request *ledger.AdminRequest, at ledger.Height) Refusal {
	m := r.Named(order.Drained)
	switch {
	case m == nil:
		return refuse(noSuchMember, order.Drained)
	case m.Enrolment.Hospital != request.Operator.Hospital, request.ByNode() && request.Operator.Key != m.Key():
		return refuse(othersNode, m.Enrolment.Hospital)
	case r.Actions.reverseDrain(order, request.Seen): // so a late undrain does not end a later lease
		return refuse(askedSince, m.Enrolment.Hospital)
	case order.Verb == ledger.VerbUndrain:
		r.dropDrain(m.Key())
	case slices.ContainsFunc(roles, func(has Role) bool { return has(m) && len(r.Keys(has)) <= 2 }):
		return refuse(neverSpared, m.Name())
	case r.Drain(m.Key()) == nil || r.Drain(m.Key()).Phase == Overdue:
		r.dropDrain(m.Key())
		r.Drains = append(r.Drains, Drain{Node: m.Key(), Since: at, seconds: order.Seconds, askedBy: request.Operator.Key})
	}
	return Refusal{}
}

// reverseDrain reports whether the opposite of an order has been obeyed since a block.
func (a *Actions) reverseDrain(order Order, since ledger.Height) bool {
	return slices.ContainsFunc(a.Latest, func(later Action) bool {
		return later.Height > since && later.obeyed().Drained == order.Drained && later.obeyed().Verb != order.Verb
	})
}

// dropDrain leaves the membership with a list of its own.
func (r *Membership) dropDrain(node ledger.Key) {
	r.Drains = slices.DeleteFunc(slices.Clone(r.Drains), func(d Drain) bool { return d.Node == node })
}

// tidyDrains ends the drains of members that are gone, and those that a deposed operator asked for.
func (r *Membership) tidyDrains() {
	for _, d := range r.Drains {
		if r.Member(d.Node) == nil || r.Released(d.Node) || r.IsRevoked(d.Node) || r.Deposed(d.askedBy) {
			r.dropDrain(d.Node)
		}
	}
}

// checkDrainDeed applies the rules of a Grant or an Expire that need no witness.
func (r *Membership) checkDrainDeed(deed Deed, at Place) error {
	seen := deed.Last - DeedBlocks
	d := r.Drain(deed.Node)
	switch {
	case d == nil || d.Since > seen || deed.Kind == Grant && d.Phase != Waiting:
		return fmt.Errorf("the drain of %s is not the one that the witnesses saw", r.NameOf(deed.Node))
	case deed.Kind == Expire:
		return nil
	}
	// Two nodes that can each be spared may not be spared together.
	rival := func(o Drain) bool { return o.Phase == Held && o.Since > seen && r.Compete(o.Node, d.Node) }
	if slices.ContainsFunc(r.Drains, rival) || slices.ContainsFunc(r.Members, func(m Member) bool { return m.Changed > seen }) {
		return errors.New("another node has been drained, or roles have changed, since the witnesses looked")
	}
	everyone := func(*Member) bool { return true }
	return r.CheckSparing(d.Node, at.Charter, Liveness{Votes: everyone, Serves: everyone, Signs: func(*Member) bool { return false }})
}

// performDrainDeed does a Grant or an Expire that has been checked.
func (r *Membership) performDrainDeed(change *Change, at ledger.Height) {
	d, m := *r.Drain(change.Node), r.Member(change.Node)
	r.dropDrain(d.Node)
	switch {
	case change.Kind == Grant:
		// The hospital's other nodes go to the end of the line, so hospitals take turns however many nodes each has.
		place := func(o Drain) int {
			if r.Member(o.Node).Enrolment.Hospital == m.Enrolment.Hospital {
				return 1
			}
			return 0
		}
		slices.SortStableFunc(r.Drains, func(a, b Drain) int { return cmp.Compare(place(a), place(b)) })
		d.Phase, d.Until = Held, change.Until
	case d.Phase == Held && m.HasRole():
		d.Phase = Overdue
	default:
		return
	}
	d.Since = at
	r.Drains = append(r.Drains, d)
}

func (d *Drain) Code(c *ledger.Codec) {
	d.Node.Code(c)
	ledger.Byte(c, &d.Phase)
	ledger.Uint64(c, &d.Since)
	ledger.Uint64(c, &d.seconds)
	ledger.Uint64(c, &d.Until)
	d.askedBy.Code(c)
}
