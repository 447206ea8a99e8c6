package state

import (
	"testing"

	"example.com/kestrel/ledger"
)

func TestAMembersPlaceDoesNotDependOnEarlierLookups(t *testing.T) {
	of := func(keys ...ledger.Key) *Membership {
		r := &Membership{Members: make([]Member, len(keys))}
		for i, key := range keys {
			r.Members[i].Enrolment.Key = key
		}
		return r
	}
	a, b, c := ledger.Key{1, 2, 3}, ledger.Key{1, 2, 4}, ledger.Key{1, 2, 5} // they share a hint
	long, short := of(c, b, a), of(a, b)
	for range 2 {
		if got := [...]int{long.Index(a), short.Index(a), long.Index(b), short.Index(c), long.Index(c), of().Index(c)}; got != [...]int{2, 0, 1, -1, 0, -1} {
			t.Errorf("the places are %v", got)
		}
	}
}
