package pace

import "time"

// A Bucket is a token bucket that may go into debt, so work can be charged once its cost is known.
// It counts in time: a cost is how long the rate takes to pay for it. The zero value owes nothing at time 0.
//
// Use [golang.org/x/time/rate] instead, unless the caller is a pure core or is on the path of a pack.
// A limiter of that package takes a lock, and refuses a cost that is above its burst.
type Bucket struct{ paidAt time.Duration }

// Charge adds a cost. Of the time for which the bucket has owed nothing, at most burst counts towards it.
func (b *Bucket) Charge(now, cost, burst time.Duration) { b.paidAt = max(b.paidAt, now-burst) + cost }

// PaidAt returns when all that was charged is paid for.
func (b Bucket) PaidAt() time.Duration { return b.paidAt }

// Debt returns how long it is until then, or 0.
func (b Bucket) Debt(now time.Duration) time.Duration { return max(0, b.paidAt-now) }

// Forgive writes off any debt beyond most.
func (b *Bucket) Forgive(now, most time.Duration) { b.paidAt = min(b.paidAt, now+most) }
