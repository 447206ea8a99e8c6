// Package headroom says how short of room a disk is, for the core and for heartbeats. Package space measures that, and says what each level means.
package headroom

import (
	"time"

	"example.com/kestrel/ledger"
)

// LongestLeft keeps a forecast within the range of a Duration.
const LongestLeft = 100 * 365 * 24 * time.Hour

// A Level says how short of room a disk is. The numbers are part of a heartbeat's format.
type Level uint8

// Each level includes what the one before means.
const (
	Ample Level = iota
	Short
	Full
	Closed
	Exhausted
)

// A Room is how one disk stands, or most of a group's.
type Room struct {
	Level Level
	// Left is about how long it takes to get Full, if nothing more can be dropped. It is 0 if there is no telling, or no end in sight.
	Left time.Duration
}

func (r *Room) Code(c *ledger.Codec) {
	ledger.Byte(c, &r.Level)
	seconds := uint64(max(r.Left, 0) / time.Second)
	ledger.Uint64(c, &seconds)
	if c.Decoding() {
		r.Left = time.Duration(min(seconds, uint64(LongestLeft/time.Second))) * time.Second //nolint:gosec // bounded
	}
}
