package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/server/gateway"
	"example.com/kestrel/ledger"
)

const (
	MaxPendingHandshakes = maxPendingHandshakes
	VerdictTimeout       = verdictTimeout
)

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

// Reach waits, as a replica's fresh read does, for a block that another node has proved fresh.
func Reach(ctx context.Context, g *gateway.Gateway, log Log, block *ledger.Header) error {
	_, err := (&server{gateway: g, blocks: log}).reach(ctx, block)
	return err
}

var NewTransport = newTransport

func (r *Roster) Hear(from ledger.Key, members []*api.Member) { r.hear(from, members) }

func (r *Roster) Seat(block *ledger.Header) { r.seat(block) }
