package archiver

import (
	"slices"
	"time"
)

// refillWindow is how far back the rate of filling is measured. Stores gain by lots, of which a slow one gets a few a minute.
const refillWindow = 2 * time.Minute

// A refill is how many blocks a store has lacked lately, at about each second, oldest first. The counts never rise.
type refill []lack

type lack struct {
	at     time.Time
	blocks uint64
}

// estimate takes what the store lacks now, and returns how long that will take at the recent rate. It is 0 if the store has gained nothing.
func (r *refill) estimate(blocks uint64, now time.Time) time.Duration {
	*r = slices.DeleteFunc(*r, func(l lack) bool { return blocks == 0 || l.blocks < blocks || now.Sub(l.at) > refillWindow })
	if n := len(*r); blocks > 0 && (n == 0 || now.Sub((*r)[n-1].at) >= time.Second) {
		*r = append(*r, lack{now, blocks})
	}
	if len(*r) == 0 || (*r)[0].blocks == blocks {
		return 0
	}
	const longest = 100 * 365 * 24 * time.Hour // a Duration holds that
	first := (*r)[0]
	return time.Duration(min(float64(now.Sub(first.at))*float64(blocks)/float64(first.blocks-blocks), float64(longest)))
}
