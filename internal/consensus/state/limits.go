package state

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"example.com/kestrel/ledger"
)

// Operators of two hospitals set the limits that the whole log shares. A limit in the log overrides the setting of the same name on every node.
// No block's validity depends on a limit. asks.go has how the asks are kept.

// The names are part of the format, and so are the ranges in LimitKinds.
const (
	LimitGains        = "patients_gained_per_hour"
	LimitReplaceAfter = "replace_after"
	LimitScrubPeriod  = "scrub_period"
)

// Unset, as the value of an order or an ask, gives a limit back to each node's own setting.
const Unset uint64 = math.MaxUint64

const maxLimitSeconds = 100 * 365 * 24 * 60 * 60

// A LimitKind is a limit that a log may set.
type LimitKind struct {
	Name        string
	Least, Most uint64
	Seconds     bool // the value is a time, and 0 turns the thing off
}

// LimitKinds is in order of name.
var LimitKinds = []LimitKind{
	{Name: LimitGains, Least: 1, Most: 1_000_000_000},
	{Name: LimitReplaceAfter, Most: maxLimitSeconds, Seconds: true},
	{Name: LimitScrubPeriod, Most: maxLimitSeconds, Seconds: true},
}

// LimitKindOf returns the kind with the given name, or nil.
func LimitKindOf(name string) *LimitKind {
	if i := slices.IndexFunc(LimitKinds, func(k LimitKind) bool { return k.Name == name }); i >= 0 {
		return &LimitKinds[i]
	}
	return nil
}

// A Limit is a name and its value.
type Limit struct {
	Name  string
	Value uint64
}

func (l Limit) inRange() bool {
	kind := LimitKindOf(l.Name)
	return kind != nil && kind.Least <= l.Value && l.Value <= kind.Most
}

// Command returns the command that sets the limit.
func (l Limit) Command() ledger.Command {
	if l.Value == Unset {
		return ledger.Limiting(l.Name, "unset")
	}
	return ledger.Limiting(l.Name, strconv.FormatUint(l.Value, 10))
}

// parseLimitOrder is [Parse] for that command.
func parseLimitOrder(args []string) Order {
	if len(args) != 2 || LimitKindOf(args[0]) == nil {
		return Order{}
	} else if args[1] == "unset" {
		return Order{Verb: ledger.VerbLimit, Limit: Limit{args[0], Unset}}
	}
	value, err := strconv.ParseUint(args[1], 10, 64)
	if limit := (Limit{args[0], value}); err == nil && limit.inRange() {
		return Order{Verb: ledger.VerbLimit, Limit: limit}
	}
	return Order{}
}

// Limits is those that the log has set, in order of name. It is never changed in place.
type Limits []Limit

// Value returns the log's value of a limit, or Unset.
func (ls Limits) Value(name string) uint64 {
	if i := slices.IndexFunc(ls, func(l Limit) bool { return l.Name == name }); i >= 0 {
		return ls[i].Value
	}
	return Unset
}

// Count returns the log's value of a limit, or else the node's own.
func (ls Limits) Count(name string, own int) int {
	if value := ls.Value(name); value != Unset {
		return int(value) //nolint:gosec // it is in range
	}
	return own
}

// Duration is Count for a limit that is a time.
func (ls Limits) Duration(name string, own time.Duration) time.Duration {
	if value := ls.Value(name); value != Unset {
		return time.Duration(value) * time.Second //nolint:gosec // it is in range
	}
	return own
}

func (ls Limits) with(want Limit) Limits {
	next := slices.DeleteFunc(slices.Clone(ls), func(l Limit) bool { return l.Name == want.Name })
	if want.Value != Unset {
		next = append(next, want)
	}
	slices.SortFunc(next, func(a, b Limit) int { return cmp.Compare(a.Name, b.Name) })
	return next
}

func (ls *Limits) Code(c *ledger.Codec) {
	last := ""
	ledger.Each(c, (*[]Limit)(ls), func(l *Limit) {
		c.String(&l.Name)
		ledger.Uint64(c, &l.Value)
		if l.Name <= last || !l.inRange() {
			c.Reject("a limit is unknown, out of range or out of order")
		}
		last = l.Name
	})
}

// A LimitAsk is a command on a limit that awaits another hospital's.
type LimitAsk struct {
	Hospital string
	Limit    Limit
}

// LimitAsks returns the open ones, oldest first. A hospital has at most one for each limit.
func (r *Membership) LimitAsks() (open []LimitAsk) {
	for _, a := range r.asks {
		if one := (LimitAsk{a.hospital, Limit{a.store, a.number}}); a.verb == ledger.VerbLimit && !slices.Contains(open, one) {
			open = append(open, one)
		}
	}
	return open
}
