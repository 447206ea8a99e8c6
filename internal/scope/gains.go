package scope

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/pack"
)

// Any hospital can write on any key, and so make anyone its patient. So a source limits how many patients it begins
// to give a hospital other hospitals' entries on. The limit delays an entry, and never changes whether the entry is owed.
//
// Time is divided into slots, of one patient each. A patient takes the first free slot from an hour before the visit began,
// and is served once that slot has come. So a source that has restarted, and has forgotten whom it served, delays no hospital that keeps to the rate.

// DefaultGainsPerHour is some ten times what the largest hospital admits.
const DefaultGainsPerHour = 5000

// maxRememberedGains bounds the memory of one hospital's account. Beyond it the account starts afresh, as after a restart.
const maxRememberedGains = 1 << 18

// ErrTooFast reports an entry that is owed, and that this source will give later.
var ErrTooFast = errors.New("the hospital is gaining other hospitals' patients too fast")

// A Gain is what one source has seen of one hospital, since the source started.
type Gain struct {
	Hospital string
	Given    uint64 // patients on which it was given other hospitals' entries
	Delayed  uint64 // calls that the limit held up
}

type gains struct {
	mu       sync.Mutex
	accounts map[string]*account
}

type account struct {
	Gain
	served map[pack.KeyHash]struct{}
	taken  map[int64]int64 // for each slot that is taken, a later one that may be free
	width  int64           // of those slots, in nanoseconds
}

// serves reports whether a patient has had a slot.
func (g *gains) serves(hospital string, key pack.KeyHash) (ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a := g.accounts[hospital]; a != nil {
		_, ok = a.served[key]
	}
	return ok
}

// admit returns nil if the hospital may now be given other hospitals' entries on a key, whose visit began at the given time.
func (g *gains) admit(hospital string, key pack.KeyHash, began, now time.Time, perHour int) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.accounts[hospital]
	if a == nil {
		a = &account{Gain: Gain{Hospital: hospital}, served: map[pack.KeyHash]struct{}{}, taken: map[int64]int64{}}
		g.accounts[hospital] = a
	}
	if _, ok := a.served[key]; ok {
		return nil
	} else if len(a.served) == maxRememberedGains {
		clear(a.served)
		clear(a.taken)
	}
	width := max(1, int64(time.Hour)/int64(perHour))
	if width != a.width { // the limit has changed, and the slots' numbers with it
		a.width = width
		clear(a.taken)
	}
	slot := a.free(began.Add(-time.Hour).UnixNano()/width + 1)
	if due := time.Unix(0, slot*width); due.After(now) && due.After(began) {
		a.Delayed++
		return fmt.Errorf("%w: this node lets %s gain %d an hour, so try again later, or raise kestrel limits patients_gained_per_hour", ErrTooFast, hospital, perHour)
	}
	a.taken[slot] = slot + 1
	a.served[key] = struct{}{}
	a.Given++
	return nil
}

// free returns the first free slot from the given one, and shortens the way to it.
func (a *account) free(from int64) int64 {
	slot := from
	for a.taken[slot] != 0 {
		slot = a.taken[slot]
	}
	for from != slot {
		next := a.taken[from]
		a.taken[from] = slot
		from = next
	}
	return slot
}

// Gains returns one for each hospital that has asked this node for other hospitals' entries, in order of name.
func (p *Patients) Gains() (all []Gain) {
	p.gains.mu.Lock()
	defer p.gains.mu.Unlock()
	for _, a := range p.gains.accounts {
		all = append(all, a.Gain)
	}
	slices.SortFunc(all, func(a, b Gain) int { return cmp.Compare(a.Hospital, b.Hospital) })
	return all
}
