package route

import (
	"cmp"
	"time"

	"example.com/kestrel/internal/pace"
)

// Five copies take five times a hospital's bytes from its uplink, and a queue there delays every append.
// So the copies have a budget. A pack that finds it spent goes to one acceptor, which makes the others.
// Such a pack has no copy to spare, and all later packs wait for it. So a burst may use the whole link.

const (
	// uplinkQueue is how long a queue the copies may make.
	uplinkQueue = 25 * time.Millisecond
	// Single copies, and those sent again, are not counted beyond maxUplinkDebt, so that a long overload is not paid for afterwards.
	maxUplinkDebt = 4 * uplinkQueue
	// A burst may spend what the budget has saved in savedFor, if the link then has a queue of at most burstQueue.
	savedFor   = 500 * time.Millisecond
	burstQueue = 2 * uplinkQueue
	// The link carries more than copies, so it can have a queue that they do not account for. That shows in how many are unanswered.
	// There is no room while those would take it longer than mostUnanswered to send.
	mostUnanswered = StallAfter
)

// An Uplink says how many copies of each pack a packer can send. The zero value sends them all.
type Uplink struct {
	OneCopy            bool // never send more than one
	BytesPerSecond     int  // the budget, if it is not 0
	LinkBytesPerSecond int  // what a burst may use, if that is more than the budget
}

type uplink struct {
	Uplink
	budget, link pace.Bucket // the debt of each is the queue at its rate
	sentBytes    int         // of all the copies of the packs that are on their way
}

// admit budgets for a pack that should have so many copies, and reports whether there is room for more than one.
func (u *uplink) admit(now time.Duration, bytes, copies int, backedUp bool) (room bool) {
	if u.OneCopy || u.BytesPerSecond == 0 {
		return !u.OneCopy
	}
	queued := u.timeFor(u.sentBytes) > mostUnanswered
	if queued {
		u.budget.Charge(now, 0, 0) // a burst would refill the queue as fast as it drains, so the savings lapse
	}
	room = u.budget.Debt(now) <= uplinkQueue && !u.full(now) && !queued && !backedUp
	if room {
		bytes *= copies
	}
	u.spend(now, bytes)
	return room
}

// spend charges the budget, if there is one.
func (u *uplink) spend(now time.Duration, bytes int) {
	if u.BytesPerSecond > 0 && u.budget.Debt(now) <= maxUplinkDebt {
		u.budget.Charge(now, pace.TimeFor(float64(bytes), float64(u.BytesPerSecond)), savedFor)
	}
}

// full reports whether the link has as long a queue as it may.
func (u *uplink) full(now time.Duration) bool { return u.link.Debt(now) > burstQueue }

// send counts a copy, whatever it is sent for.
func (u *uplink) send(now time.Duration, bytes int) {
	u.sentBytes += bytes
	u.link.Charge(now, u.timeFor(bytes), 0)
}

// end takes back a pack's copies. Only those of other packs can be in the queue, so a link that is faster than it is said to be runs up no debt.
func (u *uplink) end(now time.Duration, bytes int) {
	u.sentBytes -= bytes
	u.link.Forgive(now, u.timeFor(u.sentBytes))
}

func (u *uplink) timeFor(bytes int) time.Duration {
	if rate := cmp.Or(u.LinkBytesPerSecond, u.BytesPerSecond); rate > 0 {
		return pace.TimeFor(float64(bytes), float64(rate))
	}
	return 0
}
