package server

import (
	"time"

	"example.com/kestrel/internal/api"
)

// lifeSigns times the signs of life on one append stream.
type lifeSigns struct {
	spokeAt    time.Time
	progressAt time.Time // when entries last came, or were answered
	quiet      bool      // as the client's last request said
}

// look returns how soon to look at the stream again. An idle one is still looked at each second, for news and for a revoked key.
func (l *lifeSigns) look(now time.Time, idle bool) time.Duration {
	switch {
	case idle && l.quiet:
		return api.Heartbeat
	case idle:
		return max(api.LifeInterval, api.Heartbeat-api.LifeInterval-now.Sub(l.spokeAt))
	case l.quiet:
		return api.QuietLifeInterval(now.Sub(l.progressAt))
	}
	return api.LifeInterval
}

// due reports whether a sign is to be sent at a look.
func (l *lifeSigns) due(now time.Time, waiting bool) bool {
	silence := now.Sub(l.spokeAt)
	switch {
	case waiting:
		return silence > api.LifeInterval/2
	case l.quiet:
		return silence > api.QuietHeartbeat-api.Heartbeat
	}
	return silence > api.Heartbeat-api.LifeInterval
}
