package state

import (
	"cmp"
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

	// DayMillis is the length of a UTC day, in the unit of a block's time.
	DayMillis = 24 * 60 * 60 * 1000
)

// Scopes says for how long a key stays among a hospital's patients, after the hospital's last entry on it.
// Earlier periods are kept, so that whether a hospital is owed an entry never changes once the entry is in the log.
type Scopes struct {
	Periods []ScopePeriod // in order of height

	// ByDaysFrom is the first block that is judged by whole UTC days, or 0 before protocol version 9.
	// Nodes agree on the day of a hospital's last entry on a key, and may not on its time.
	ByDaysFrom ledger.Height

	// AskedBy is the hospital whose operator has asked for AskedDays, until another hospital's does.
	AskedBy   string
	AskedDays uint64
}

// A ScopePeriod holds for the entries of the blocks above a height.
type ScopePeriod struct {
	After ledger.Height
	Days  uint64
	Day   uint64 // the UTC day of block After, or 0 if that is before protocol version 9
}

// ByDays reports whether a block's entries are judged by [Scopes.Horizon].
func (s *Scopes) ByDays(height ledger.Height) bool {
	return s.ByDaysFrom != 0 && height >= s.ByDaysFrom
}

// Horizon returns the first UTC day whose entries can grant one of a block's. It never falls, so a longer period revives no lapsed patient.
func (s *Scopes) Horizon(block *ledger.Header) uint64 {
	return s.horizon(block.Time/DayMillis, func(p ScopePeriod) bool { return p.After < block.Height })
}

// HorizonOn returns the horizon at the midnight that begins a day. No later block has a lower one.
func (s *Scopes) HorizonOn(day uint64) uint64 {
	return s.horizon(day, func(p ScopePeriod) bool { return p.Day < day })
}

func (s *Scopes) horizon(day uint64, begun func(ScopePeriod) bool) (first uint64) {
	days := uint64(DefaultScopeDays)
	for _, period := range s.Periods {
		if !begun(period) {
			break
		}
		first = max(first, period.Day-min(period.Day, days))
		days = period.Days
	}
	return max(first, day-min(day, days))
}

// dateScopes notes, from protocol version 9, where the rule by days begins, and the day of each period that a block has set.
func (s *State) dateScopes(b *ledger.Header) {
	scopes := s.Membership.Scopes
	first := slices.IndexFunc(scopes.Periods, func(p ScopePeriod) bool { return p.After == b.Height })
	if s.Membership.Protocol < ledger.Protocol9 || scopes.ByDaysFrom != 0 && first < 0 {
		return
	}
	scopes.ByDaysFrom = cmp.Or(scopes.ByDaysFrom, b.Height)
	scopes.Periods = slices.Clone(scopes.Periods)
	for i := first; first >= 0 && i < len(scopes.Periods); i++ {
		scopes.Periods[i].Day = b.Time / DayMillis
	}
	next := *s.Membership
	next.Scopes = scopes
	s.Membership = &next
}

// codeDays codes what protocol version 9 adds.
func (s *Scopes) codeDays(c *ledger.Codec) {
	ledger.Uint64(c, &s.ByDaysFrom)
	for i := range s.Periods {
		ledger.Uint64(c, &s.Periods[i].Day)
	}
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
		*s = Scopes{Periods: append(slices.Clip(s.Periods), ScopePeriod{After: at, Days: days})}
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
