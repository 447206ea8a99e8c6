package server

import "time"

const MaxLobby = maxLobby

// SetStallTimeout lets a test outwait it.
func (c *Config) SetStallTimeout(d time.Duration) { c.stallTimeout = d }

// The limits of one hospital.
var HospitalConnections, HospitalStreams, HospitalBodyBytes = hospitalLimits[connections], hospitalLimits[appendStreams], hospitalLimits[bodyBytes]
