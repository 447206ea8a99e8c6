package await

import "time"

// grid is the spacing of the moments at which a process's polls wake together.
const grid = 50 * time.Millisecond

// Aligned shortens the rest between two polls, so that it ends when the process's other rests do.
// Waking a thread costs more than a poll that finds nothing. A rest of under 50 ms is left as it is.
func Aligned(rest time.Duration) time.Duration {
	if rest < grid {
		return rest
	}
	now := time.Now().Round(0)
	return now.Add(rest).Truncate(grid).Sub(now)
}
