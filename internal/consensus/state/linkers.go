package state

import (
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/ledger"
)

// Operators of two hospitals say which systems may link, and how often. asks.go has how their asks are kept.

// MaxLinkers has room for four systems of each of a thousand hospitals.
const MaxLinkers = 4096

// A Linker is a system that may make links, and may undo any.
type Linker struct {
	Name   string // see [LinkerName]
	PerDay uint64 // links in a UTC day, by the blocks' times; undos are not counted. In an order, 0 bars the system
}

// LinkerName names a hospital's system. No hospital's name has a slash.
func LinkerName(hospital, system string) string { return hospital + "/" + system }

// Linker returns the linker with the given name, or nil.
func (r *Membership) Linker(name string) *Linker {
	if i := slices.IndexFunc(r.Linkers, func(l Linker) bool { return l.Name == name }); i >= 0 {
		return &r.Linkers[i]
	}
	return nil
}

// parseLinkerOrder is [Parse] for that command.
func parseLinkerOrder(args []string) Order {
	hospital, system, _ := strings.Cut(args[0], "/")
	perDay, err := strconv.ParseUint(args[len(args)-1], 10, 64)
	if len(args) != 2 || err != nil || perDay > MaxLinks || hospital == "" || system == "" || len(args[0]) > ledger.MaxStringBytes {
		return Order{}
	}
	return Order{Verb: ledger.VerbLinker, Linker: Linker{args[0], perDay}}
}

// LinkerIsAs reports whether the system has just that allowance.
func (r *Membership) LinkerIsAs(want Linker) bool {
	if l := r.Linker(want.Name); l != nil {
		return *l == want
	}
	return want.PerDay == 0
}

func (r *Membership) checkLinker(want Linker) Refusal {
	if r.Linker(want.Name) == nil && len(r.Linkers) >= MaxLinkers {
		return refuse(tooManyLinkers, strconv.Itoa(MaxLinkers))
	}
	return Refusal{}
}

func (r *Membership) setLinker(want Linker) {
	r.Linkers = slices.DeleteFunc(slices.Clone(r.Linkers), func(l Linker) bool { return l.Name == want.Name })
	if want.PerDay > 0 {
		r.Linkers = append(r.Linkers, want)
	}
}

// A LinkerAsk is a command on a linker that awaits another hospital's.
type LinkerAsk struct {
	Hospital string
	Linker   Linker
}

// LinkerAsks returns the open ones, oldest first. A hospital has one at most.
func (r *Membership) LinkerAsks() (open []LinkerAsk) {
	for _, a := range r.asks {
		if a.verb == ledger.VerbLinker {
			open = append(open, LinkerAsk{a.hospital, Linker{a.store, a.number}})
		}
	}
	return open
}

func (l *Linker) Code(c *ledger.Codec) {
	c.String(&l.Name)
	ledger.Uint64(c, &l.PerDay)
}
