package server

import "time"

const MaxPendingHandshakes = maxPendingHandshakes

// The limits of one hospital.
var (
	HospitalConnections = hospitalLimits[connections]
	HospitalStreams     = hospitalLimits[appendStreams]
	HospitalBodyBytes   = hospitalLimits[bodyBytes]
	HospitalRefusals    = hospitalLimits[refusals]
	HospitalAnswerBytes = hospitalLimits[answerBytes]
	HospitalPages       = hospitalLimits[heldPages]
)

// SetStallTimeout lets a test outwait it.
func (c *Config) SetStallTimeout(d time.Duration) { c.stallTimeout = d }

var Choice = dealt
