package audit

import (
	"sort"

	"example.com/kestrel/ledger"
)

// trails is each seat's trail of either kind. They are made when first needed.
type trails struct {
	votes     map[ledger.Seat]*trail[*ledger.Certificate]
	proposals map[ledger.Seat]*trail[*block]
}

// A trail is the votes or the proposals that bear one seat's name, in the order of their tips.
// It steps over each forgery once, however many statements it is searched for.
type trail[T comparable] struct {
	items []T
	past  map[int]int // from a forgery's index to a later one, with only forgeries between
}

// extend adds an item at the end of a seat's trail, unless it is there.
func extend[T comparable](trails map[ledger.Seat]*trail[T], by ledger.Seat, item T) {
	t := trails[by]
	if t == nil {
		t = &trail[T]{past: map[int]int{}}
		trails[by] = t
	}
	if n := len(t.items); n == 0 || t.items[n-1] != item {
		t.items = append(t.items, item)
	}
}

// first returns the lowest genuine item that is above the tip of a promise or a yield, and of an earlier round. The trail may be nil.
func (t *trail[T]) first(tip func(T) ledger.Tip, s *ledger.Statement, genuine func(T) bool) (none T, _ bool) {
	if t == nil {
		return none, false
	}
	var forged []int
	at := sort.Search(len(t.items), func(i int) bool { return tip(t.items[i]).Above(s.Tip) })
	defer func() {
		for _, i := range forged {
			t.past[i] = at
		}
	}()
	for at < len(t.items) && tip(t.items[at]).Round.Less(s.Round) {
		next, known := t.past[at]
		if !known && genuine(t.items[at]) {
			return t.items[at], true
		}
		forged = append(forged, at)
		at = max(next, at+1)
	}
	return none, false
}
