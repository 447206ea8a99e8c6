package history

import (
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

// A forecast goes by the progress of about this long. Blocks become whole in lots, so a moment would say little.
const forecastOver = 10 * time.Second

// Restocking ends when no block is lacking, when the disk has its retention's bytes, or when the blocks are past its age.
// A newcomer does not know which will come first: it lacks the whole log until its disk is full.
const (
	blocksLeft = iota
	bytesLeft
	secondsLeft
	limits
)

// A remainder is how far restocking was from each limit at one time. It is zero for a limit that is not set.
type remainder struct {
	at   time.Time
	left [limits]float64
}

// A forecast is the latest remainders, oldest first.
type forecast []remainder

// add takes a new remainder, and returns the time until the first limit at the recent pace, or 0 if there is no telling.
func (f *forecast) add(now remainder) (soonest time.Duration) {
	for len(*f) > 0 && now.at.Sub((*f)[0].at) > forecastOver {
		*f = (*f)[1:]
	}
	// Blocks become lacking as the archive takes those from before the seat. The pace counts from the last such rise.
	if n := len(*f); n > 0 && now.left[blocksLeft] > (*f)[n-1].left[blocksLeft] {
		*f = nil
	}
	*f = append(*f, now)
	then := (*f)[0]
	for limit, left := range now.left {
		gained := then.left[limit] - left
		if left <= 0 || gained <= 0 {
			continue
		}
		takes := time.Duration(min(left/gained*float64(now.at.Sub(then.at)), float64(longestForecast)))
		if soonest == 0 || takes < soonest {
			soonest = takes
		}
	}
	return soonest
}

// longestForecast keeps a forecast within the range of a Duration.
const longestForecast = 1 << 62

// RestockTime returns about how long an acceptor needs for the blocks that it is [History.Lacking], or 0. It is cheap.
func (h *History) RestockTime() time.Duration { return time.Duration(h.stock.timeLeft.Load()) }

// foretell works out RestockTime, which may read the disk.
func (h *History) foretell(status *paxos.Status) {
	holes := h.lacking(status)
	if len(holes) == 0 {
		h.stock.forecast = nil
		h.stock.timeLeft.Store(0)
		return
	}
	now := remainder{at: time.Now()}
	for _, hole := range holes {
		now.left[blocksLeft] += float64(hole.Len())
	}
	if h.config.RetainBytes > 0 {
		now.left[bytesLeft] = float64(h.config.RetainBytes - h.store.Bytes(h.packs.Extents()...))
	}
	if h.config.RetainAge > 0 {
		if p, err := h.store.Proposal(holes[0].High + 1); err == nil {
			age := time.Since(time.UnixMilli(int64(p.Time))) //nolint:gosec // a time
			now.left[secondsLeft] = (h.config.RetainAge - age).Seconds()
		}
	}
	h.stock.timeLeft.Store(int64(h.stock.forecast.add(now)))
}
