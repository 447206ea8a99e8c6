package state

import (
	"encoding/hex"
	"slices"

	"example.com/kestrel/ledger"
)

// A scope's period, a waiver, a switch of protocol, a linker, a limit, a removal, the end of outlines and a change of the stores each take operators of two hospitals. From protocol version 8 the log
// keeps each operator's ask by itself. So no ask displaces another hospital's, and an ask ends when its operator is deposed.

// A matter is what an ask is for.
type matter struct {
	verb   ledger.Verb
	leaver ledger.Key // or the node whose revocation is pending: see enforce.go
	store  string     // or the linker, the limit, the hospital, or an archive key in hex
	number uint64     // the days, the version, the copies, the links in a day, a limit, 1 for outlines off, a place in storeVerbs, or the block in which the leaver lost its roles or the revocation was asked for
}

// An ask awaits another hospital's. An operator has at most one for each verb and leaver, or for each limit.
type ask struct {
	matter
	hospital string
	operator ledger.Key
}

func (r *Membership) askOf(order Order, operator *ledger.Enrolment) ask {
	a := ask{matter{verb: order.Verb, number: max(order.Days, uint64(order.Protocol), uint64(order.Copies))}, operator.Hospital, operator.Key}
	if i := slices.Index(storeVerbs, order.Verb); i >= 0 {
		a.matter = matter{verb: storeVerbs[0], store: order.Store, number: uint64(i)}
	}
	if order.Verb == ledger.VerbLinker {
		a.store, a.number = order.Linker.Name, order.Linker.PerDay
	}
	if order.Verb == ledger.VerbLimit {
		a.store, a.number = order.Limit.Name, order.Limit.Value
	}
	if order.Removes { // an ask to keep a hospital is never recorded
		a.store = order.Hospital
	}
	if order.OutlinesOff {
		a.number = 1
	}
	if order.Verb == ledger.VerbSeal {
		a.store = hex.EncodeToString(order.ArchiveKey.Public[:])
	}
	if order.Verb == ledger.VerbRotate {
		a.number = uint64(order.LogKey)
	}
	if m := r.Named(order.Leaver); order.Verb == ledger.VerbWaive && m != nil {
		a.matter = waiverOf(m)
	}
	return a
}

func waiverOf(m *Member) matter {
	return matter{verb: ledger.VerbWaive, leaver: m.Key(), number: uint64(m.Changed)}
}

func cameWith9(verb ledger.Verb) bool {
	return isOfStores(verb) || isOfSealing(verb) || verb == ledger.VerbLinker || verb == ledger.VerbLimit || verb == ledger.VerbHospital ||
		verb == ledger.VerbOutlines
}

// keepsAsks reports whether the order is decided by the rules of this file.
func (r *Membership) keepsAsks(order Order) bool {
	if cameWith9(order.Verb) {
		return r.Protocol >= ledger.Protocol9
	}
	return r.Protocol >= ledger.Protocol8 && slices.Contains([]ledger.Verb{ledger.VerbScope, ledger.VerbUpgrade, ledger.VerbWaive}, order.Verb)
}

// holds reports whether what the order asks for is in force.
func (r *Membership) holds(order Order) bool {
	switch order.Verb {
	case ledger.VerbScope:
		return order.Days == r.Scopes.Days()
	case ledger.VerbUpgrade:
		return order.Protocol == r.Protocol
	case ledger.VerbWaive:
		m := r.Named(order.Leaver)
		return m != nil && (m.Standing == Released || r.Waived(m))
	case ledger.VerbSeal, ledger.VerbRotate:
		return r.Sealing.IsAs(order)
	case ledger.VerbLinker:
		return r.LinkerIsAs(order.Linker)
	case ledger.VerbHospital:
		return r.IsRemoved(order.Hospital) == order.Removes
	case ledger.VerbOutlines:
		return r.OutlinesOff == order.OutlinesOff
	case ledger.VerbLimit:
		return r.Limits.Value(order.Limit.Name) == order.Limit.Value
	default:
		return r.StoresAreAs(order)
	}
}

// supersedes reports whether an ask takes an earlier one back: a hospital has one word on a matter, which is its last.
func (a ask) supersedes(earlier ask) bool {
	if a.verb == ledger.VerbLimit && a.store != earlier.store {
		return false
	}
	return a.hospital == earlier.hospital && a.verb == earlier.verb && a.leaver == earlier.leaver && a.matter != earlier.matter
}

// hasAsked is [Membership.Satisfies] for an ask.
func (r *Membership) hasAsked(order Order, operator *ledger.Enrolment) bool {
	a := r.askOf(order, operator)
	return slices.Contains(r.asks, a) || r.holds(order) && !slices.ContainsFunc(r.asks, a.supersedes)
}

// ask records an operator's word, and acts on it once it is seconded. To ask for what is in force only takes the hospital's ask back.
func (r *Membership) ask(order Order, request *ledger.AdminRequest, at ledger.Height) Refusal {
	a := r.askOf(order, &request.Operator)
	if r.hasAsked(order, &request.Operator) {
		return Refusal{}
	}
	if refusal := r.checkAsk(order, request); refusal.Refused() {
		return refusal
	}
	r.dropAsks(a.supersedes)
	first := r.lastAsk(func(o ask) bool { return o.matter == a.matter && o.hospital != a.hospital }).hospital
	switch {
	case r.holds(order):
		return Refusal{}
	case !r.seconds(a.hospital, first), first == "" && order.Verb == ledger.VerbWaive: // Waived judges a lone waiver
		r.asks = append(r.asks, a)
		return Refusal{}
	case order.Verb == ledger.VerbScope:
		r.Scopes.Periods = append(slices.Clip(r.Scopes.Periods), ScopePeriod{After: at, Days: order.Days})
	case order.Verb == ledger.VerbUpgrade:
		r.Protocol = order.Protocol
	case isOfStores(order.Verb):
		r.obeyStoreOrder(order, at)
	case isOfSealing(order.Verb):
		r.Sealing.obey(order, at)
	case order.Verb == ledger.VerbLinker:
		r.setLinker(order.Linker)
	case order.Verb == ledger.VerbHospital:
		r.removeHospital(order.Hospital, at)
	case order.Verb == ledger.VerbOutlines:
		r.OutlinesOff = true
	case order.Verb == ledger.VerbLimit:
		r.Limits = r.Limits.with(order.Limit)
	default:
		r.Named(order.Leaver).WaivedBy = [2]string{first, a.hospital}
	}
	r.dropAsks(func(o ask) bool { return o.verb == a.verb && o.leaver == a.leaver && o.store == a.store })
	return Refusal{}
}

func (r *Membership) checkAsk(order Order, request *ledger.AdminRequest) Refusal {
	switch {
	case order.Verb == ledger.VerbWaive:
		return r.checkWaiver(order.Leaver, request.Seen)
	case r.Actions.contradict(request): // so a late copy does not undo the hospital's last word
		return refuse(askedSince, request.Operator.Hospital)
	case r.holds(order), order.Verb == ledger.VerbLimit:
		return Refusal{}
	case order.Verb == ledger.VerbUpgrade:
		return r.checkUpgrade(order.Protocol)
	case isOfStores(order.Verb):
		return r.checkStoreOrder(order)
	case isOfSealing(order.Verb):
		return r.Sealing.check(order)
	case order.Verb == ledger.VerbLinker:
		return r.checkLinker(order.Linker)
	case order.Verb == ledger.VerbHospital:
		return r.checkRemoval(order, request.Operator.Hospital)
	case order.Verb == ledger.VerbOutlines:
		return checkOutlinesOrder(order)
	default:
		return r.Scopes.checkRoom()
	}
}

// contradict reports whether the request's hospital has given the same verb with another argument since the request was made.
func (a *Actions) contradict(request *ledger.AdminRequest) bool {
	verb, _ := request.Command.Split()
	return slices.ContainsFunc(a.Latest, func(later Action) bool {
		return later.Height > request.Seen && later.Hospital == request.Operator.Hospital &&
			sameMatter(later.obeyed().Verb, verb) && later.Command != string(request.Command)
	})
}

func sameMatter(a, b ledger.Verb) bool {
	return a == b || slices.Contains(storeVerbs, a) && slices.Contains(storeVerbs, b)
}

// dropAsks leaves the membership with a list of its own.
func (r *Membership) dropAsks(ended func(ask) bool) {
	r.asks = slices.DeleteFunc(slices.Clone(r.asks), ended)
}

func (r *Membership) lastAsk(fits func(ask) bool) ask {
	for _, a := range slices.Backward(r.asks) {
		if fits(a) {
			return a
		}
	}
	return ask{}
}

// withdraw ends all that some operators have asked for, and that no other hospital has seconded.
func (r *Membership) withdraw(gone func(operator ledger.Key) bool) {
	if r.Protocol >= ledger.Protocol8 {
		r.dropAsks(func(a ask) bool { return gone(a.operator) })
		r.withdrawRevocations(gone)
	}
}

func everyOperator(ledger.Key) bool { return true }

// showAsks ends the waivers of departures that are over, and puts the latest ask on each matter in the field that shows it.
func (r *Membership) showAsks() {
	if r.Protocol < ledger.Protocol8 {
		return
	}
	r.dropAsks(func(a ask) bool {
		m := r.Member(a.leaver)
		return a.verb == ledger.VerbWaive && (m == nil || !m.IsLeaver() || a.matter != waiverOf(m))
	})
	scope := r.lastAsk(func(a ask) bool { return a.verb == ledger.VerbScope })
	r.Scopes.AskedBy, r.Scopes.AskedDays = scope.hospital, scope.number
	r.UpgradeAskedBy = r.lastAsk(func(a ask) bool { return a.verb == ledger.VerbUpgrade }).hospital
	for i := range r.Members {
		if m := &r.Members[i]; m.IsLeaver() && m.WaivedBy[1] == "" {
			m.WaivedBy[0] = r.lastAsk(func(a ask) bool { return a.matter == waiverOf(m) }).hospital
		}
	}
}

func (a *ask) Code(c *ledger.Codec) {
	c.String((*string)(&a.verb))
	a.leaver.Code(c)
	ledger.Uint64(c, &a.number)
	c.String(&a.hospital)
	a.operator.Code(c)
	if a.verb == storeVerbs[0] || a.verb == ledger.VerbSeal || a.verb == ledger.VerbLinker || a.verb == ledger.VerbLimit || a.verb == ledger.VerbHospital {
		c.String(&a.store)
	}
}
