package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// A node that is cut off hears of no revocation, and a plain read needs no quorum. A hospital may bound how long its node then serves other hospitals' keys.
// Its own systems are served however long the outage lasts, and its own operator can shut one out with no quorum.

// A staleness holds other hospitals' readers to that bound.
type staleness struct {
	*host
	activity  *activity
	freshness *freshness

	bound   time.Duration             // zero if there is none
	freshAt atomic.Pointer[time.Time] // this node knows of every revocation before then
}

// check returns once this node knows of every revocation that is older than the bound. It asks a quorum only if it must.
// A gateway-only node holds no entries, and leaves this to the node that it asks.
func (s *staleness) check(ctx context.Context) error {
	if s.bound == 0 || s.gatewayOnly || caller(ctx).Hospital == s.credentials.Hospital {
		return nil
	} else if at := s.freshAt.Load(); at != nil && time.Since(*at) < s.bound {
		return nil
	}
	began := time.Now()
	return s.activity.use(ctx, func(ctx context.Context) error {
		if _, err := s.freshness.freshStatus(ctx); err != nil {
			return fmt.Errorf("%s serves another hospital's key only within %v of hearing from a quorum: %w", s.credentials.Name, s.bound, err)
		}
		s.freshAt.Store(&began)
		return nil
	})
}
