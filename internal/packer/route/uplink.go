package route

import (
	"time"

	"example.com/kestrel/internal/pace"
)

// Five copies take five times a hospital's bytes from its uplink, and a queue there delays every append.
// So the copies have a budget. A pack that finds it spent goes to one acceptor, which makes the others.

const (
	// uplinkBurst is how long a queue the copies may make, at the budget's rate.
	uplinkBurst = 25 * time.Millisecond
	// Single copies are not counted beyond maxUplinkDebt, so that a long overload is not paid for afterwards.
	maxUplinkDebt = 4 * uplinkBurst
)

// An Uplink says how many copies of each pack a packer can send. The zero value sends them all.
type Uplink struct {
	OneCopy        bool // never send more than one
	BytesPerSecond int  // the budget, if it is not 0
}

type uplink struct {
	Uplink
	sent pace.Bucket // its debt is the queue, at the budget's rate
}

// admit counts a pack that should have so many copies, and reports whether there is room for more than one.
func (u *uplink) admit(now time.Duration, bytes, copies int) (room bool) {
	if u.OneCopy || u.BytesPerSecond == 0 {
		return !u.OneCopy
	}
	queue := u.sent.Debt(now)
	takes := pace.TimeFor(float64(bytes), float64(u.BytesPerSecond))
	switch {
	case queue <= uplinkBurst:
		u.sent.Charge(now, time.Duration(copies)*takes, 0)
	case queue <= maxUplinkDebt:
		u.sent.Charge(now, takes, 0)
	}
	return queue <= uplinkBurst
}
