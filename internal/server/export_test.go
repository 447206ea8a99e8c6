package server

import (
	"context"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/ledger"
)

const (
	MaxPendingHandshakes = maxPendingHandshakes
	VerdictTimeout       = verdictTimeout
)

// The limits of one hospital.
var (
	HospitalBodyBytes   = hospitalLimits[bodyBytes]
	HospitalRefusals    = hospitalLimits[refusals]
	HospitalAnswerBytes = hospitalLimits[answerBytes]
	HospitalPages       = hospitalLimits[heldPages]
)

// The limits of one hospital under FewPlaces.
const (
	HospitalConnections int64 = 1024
	HospitalStreams     int64 = 128
)

// FewPlaces gives a hospital few enough connections and streams for a test to use them all. None counts as idle.
func FewPlaces(c *Config) { c.SetPlaces(HospitalConnections, HospitalStreams, time.Hour) }

// SetPlaces sets a hospital's limits, and how long a place must be idle before it is given up.
func (c *Config) SetPlaces(conns, streams int64, yieldAfter time.Duration) {
	c.usages = newUsages(budget.DefaultMemoryBytes)
	c.usages.limits[connections] = conns
	c.usages.limits[appendStreams] = streams
	c.usages.limits[packStreams] = streams
	c.yieldAfter = yieldAfter
}

// SetFiles sets how many sockets known callers may hold.
func (c *Config) SetFiles(files int64) { c.files = files }

// SetStallTimeout lets a test outwait it.
func (c *Config) SetStallTimeout(d time.Duration) { c.stallTimeout = d }

var Choice = dealt[follow.Contact]

// Reach waits, as a replica's fresh read does, for a block that another node has proved fresh.
func Reach(ctx context.Context, g *holder.Holder, log Log, block *ledger.Header) error {
	_, err := (&freshness{host: &host{holder: g, blocks: log}}).reach(ctx, block)
	return err
}

var NewTransport = newTransport

func (r *Roster) Hear(from ledger.Key, members []*api.Member) { r.hear(from, members) }

func (r *Roster) Seat(block *ledger.Header) { r.seat(block) }

// Usages lets a test see and take what callers have of a server's limits.
type Usages struct{ usages *usages }

func (u *Usages) Watch(c *Config) {
	u.usages = newUsages(budget.DefaultMemoryBytes)
	c.usages = u.usages
}

// LeaveBodyBytes takes all but some of a key's room for requests.
func (u *Usages) LeaveBodyBytes(id enrol.Identity, left int64) (free func()) {
	a := u.usages.allowance(id, bodyBytes)
	taken := hospitalLimits[bodyBytes]/2 - left
	a.try(taken)
	return func() { a.release(taken) }
}

// TakeAnswerBytes takes all of a key's room for answers.
func (u *Usages) TakeAnswerBytes(id enrol.Identity) (free func()) {
	a := u.usages.allowance(id, answerBytes)
	a.try(HospitalAnswerBytes / 2)
	return func() { a.release(HospitalAnswerBytes / 2) }
}

// Owes reports whether a key's streams are charged for just so many answers.
func (u *Usages) Owes(id enrol.Identity, answers int64) bool {
	a := u.usages.allowance(id, owedAnswers)
	left := hospitalLimits[owedAnswers]/2 - answers
	return !a.ownLacks(left) && a.ownLacks(left+1)
}
