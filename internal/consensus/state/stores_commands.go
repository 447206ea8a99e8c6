package state

import (
	"slices"
	"strconv"

	"example.com/kestrel/ledger"
)

// Operators of two hospitals add a store, drop one, write one off, waive one, and set the number of copies. asks.go has how their asks are kept.

// storeVerbs is the commands on one store. They are one matter, so a hospital has one open ask among them all.
var storeVerbs = []ledger.Verb{ledger.VerbAddStore, ledger.VerbDropStore, ledger.VerbWriteOffStore, ledger.VerbWaiveStore}

func isOfStores(verb ledger.Verb) bool {
	return verb == ledger.VerbCopies || slices.Contains(storeVerbs, verb)
}

// parseStoreOrder is [Parse] for those commands.
func parseStoreOrder(verb ledger.Verb, args []string) Order {
	copies, err := strconv.ParseUint(args[0], 10, 8)
	switch {
	case len(args) == 1 && verb == ledger.VerbCopies && err == nil && 0 < copies && copies <= MaxStores:
		return Order{Verb: verb, Copies: uint8(copies)}
	case len(args) == 1 && verb != ledger.VerbCopies && ValidStoreName(args[0]):
		return Order{Verb: verb, Store: args[0]}
	}
	return Order{}
}

// StoresAreAs reports whether what the order asks for is in force, or under way.
func (r *Membership) StoresAreAs(order Order) bool {
	switch s := r.Store(order.Store); {
	case r.ReadsBack():
		return false
	case order.Verb == ledger.VerbCopies:
		return order.Copies == r.Copies
	case order.Verb == ledger.VerbAddStore:
		return s != nil && !s.Leaving()
	case order.Verb == ledger.VerbWaiveStore:
		return s == nil || s.Waived()
	default:
		return s == nil || order.Verb == ledger.VerbDropStore && s.Leaving()
	}
}

// checkStoreOrder refuses an order that is not yet in force, if it would stop the log's drops or give up a block.
func (r *Membership) checkStoreOrder(order Order) Refusal {
	others := len(slices.DeleteFunc(r.otherStores(order.Store), func(s Store) bool { return s.Leaving() }))
	switch {
	case r.ReadsBack():
		return refuse(noStores, "")
	case order.Verb == ledger.VerbCopies && int(order.Copies) > max(others, DefaultCopies):
		return refuse(tooFewStores, strconv.Itoa(int(order.Copies)))
	case order.Verb == ledger.VerbCopies, order.Verb == ledger.VerbWaiveStore:
	case order.Verb == ledger.VerbAddStore && len(r.otherStores(order.Store)) == MaxStores:
		return refuse(tooManyStores, strconv.Itoa(MaxStores))
	case order.Verb == ledger.VerbAddStore:
	case others < r.CopiesNeeded():
		return refuse(tooFewStores, strconv.Itoa(r.CopiesNeeded()))
	case order.Verb == ledger.VerbWriteOffStore && len(r.OnlyIn(r.Store(order.Store))) > 0:
		return refuse(onlyCopy, order.Store)
	}
	return Refusal{}
}

// obeyStoreOrder carries out an order that two hospitals have given.
func (r *Membership) obeyStoreOrder(order Order, at ledger.Height) {
	r.Stores = slices.Clone(r.Stores)
	switch s := r.Store(order.Store); {
	case order.Verb == ledger.VerbCopies:
		r.Copies = order.Copies
	case order.Verb == ledger.VerbWriteOffStore:
		r.Stores = r.otherStores(order.Store)
	case order.Verb == ledger.VerbDropStore:
		s.LeavingSince = at
	case order.Verb == ledger.VerbWaiveStore:
		s.WaivedAt = at
	case s != nil:
		s.LeavingSince = 0
	default:
		r.Stores = append(r.Stores, Store{Name: order.Store, MarkedAt: at})
	}
}

// A StoreAsk is a command on the stores that awaits another hospital's.
type StoreAsk struct {
	Hospital string
	Order    Order
}

// StoreAsks returns the open ones, oldest first.
func (r *Membership) StoreAsks() (open []StoreAsk) {
	for _, a := range r.asks {
		switch {
		case a.verb == ledger.VerbCopies:
			open = append(open, StoreAsk{a.hospital, Order{Verb: a.verb, Copies: uint8(a.number)}}) //nolint:gosec // at most MaxStores
		case a.verb == storeVerbs[0] && a.number < uint64(len(storeVerbs)):
			open = append(open, StoreAsk{a.hospital, Order{Verb: storeVerbs[a.number], Store: a.store}})
		}
	}
	return open
}
