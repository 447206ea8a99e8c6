package pace

import "time"

// TimeFor returns how long an amount of anything takes at a rate.
func TimeFor(amount, perSecond float64) time.Duration {
	return time.Duration(amount * float64(time.Second) / perSecond)
}
