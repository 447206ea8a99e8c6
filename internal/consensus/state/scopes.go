package state

import (
	"slices"
	"strconv"

	"example.com/kestrel/ledger"
)

const (
	// DefaultScopeDays is how long a scope lasts until the operators say otherwise.
	DefaultScopeDays = 365
	// MaxScopeDays is a hundred years.
	MaxScopeDays = 36_500
	// maxScopePeriods bounds how often the period can be changed in a log's life.
	maxScopePeriods = 1024
)

// Scopes says for how long a key stays among a hospital's patients, after the hospital's last entry on it.
// Earlier periods are kept, so that whether a hospital is owed an entry never changes once the entry is in the log.
type Scopes struct {
	Periods []ScopePeriod // in order of height

	// AskedBy is the hospital whose operator has asked for AskedDays, until another hospital's does.
	AskedBy   string
	AskedDays uint64
}

// A ScopePeriod holds for the entries of the blocks above a height.
type ScopePeriod struct {
	After ledger.Height
	Days  uint64
}

// Days returns the period that holds from now on.
func (s *Scopes) Days() uint64 { return s.DaysAt(^ledger.Height(0)) }

// DaysAt returns the period that decides who is owed the entries of a block. The membership must be that of the block before, or later.
func (s *Scopes) DaysAt(height ledger.Height) uint64 {
	for _, period := range slices.Backward(s.Periods) {
		if period.After < height {
			return period.Days
		}
	}
	return DefaultScopeDays
}

// setScopeDays records one hospital's word on the period, and changes it once that is seconded.
func (r *Membership) setScopeDays(days uint64, hospital string, at ledger.Height) Refusal {
	s := &r.Scopes
	askedBy := ""
	if s.AskedDays == days {
		askedBy = s.AskedBy
	}
	switch {
	case r.Protocol < ledger.Protocol7:
		return refuse(malformed, "")
	case days == s.Days():
	case s.checkRoom().Refused():
		return s.checkRoom()
	case r.seconds(hospital, askedBy):
		*s = Scopes{Periods: append(slices.Clip(s.Periods), ScopePeriod{at, days})}
	default:
		s.AskedBy, s.AskedDays = hospital, days
	}
	return Refusal{}
}

func (s *Scopes) checkRoom() Refusal {
	if len(s.Periods) == maxScopePeriods {
		return refuse(tooManyPeriods, strconv.Itoa(maxScopePeriods))
	}
	return Refusal{}
}

func (s *Scopes) Code(c *ledger.Codec) {
	ledger.Each(c, &s.Periods, func(p *ScopePeriod) {
		ledger.Uint64(c, &p.After)
		ledger.Uint64(c, &p.Days)
	})
	c.String(&s.AskedBy)
	ledger.Uint64(c, &s.AskedDays)
}
