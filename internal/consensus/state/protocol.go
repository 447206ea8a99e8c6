package state

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// The log's protocol version is in the membership, and every block begins with it. No rule here depends on
// which versions this program has. A program that is too old cannot open the block that makes the switch, so it never votes for it.

// CheckProtocol requires a block of a version that this program has. It reads only what every version keeps in place.
func CheckProtocol(b *ledger.Block) error {
	if len(b.Records) == 0 {
		return nil
	}
	if err := ledger.Protocol(b.Records[0]).Check(); err != nil {
		return fmt.Errorf("block %d: %w", b.Height, err)
	}
	return nil
}

// BeginningAt returns the membership at the version that the log's first block names. No operator need ask: there is nothing to go back to.
func (r *Membership) BeginningAt(p ledger.Protocol) *Membership {
	next := *r
	next.Protocol = max(p, r.Protocol)
	return &next
}

// noteSwitch records a block's time, if the block has taken the log from an earlier version to 9.
func (s *State) noteSwitch(before ledger.Protocol, time uint64) {
	if before < ledger.Protocol9 && s.Membership.Protocol >= ledger.Protocol9 {
		next := *s.Membership
		next.SwitchedAt = time
		s.Membership = &next
	}
}

// Lifted returns the membership at [ledger.LeastLiveProtocol], if it was below. A block does that by naming the version, after its changes.
//
// No operator need ask. Programs that speak an earlier version refuse such a block, so it is certified only
// once a majority run programs that cannot go on without it.
func (r *Membership) Lifted(certified *ledger.Charter) *Membership {
	if r.Protocol >= ledger.LeastLiveProtocol {
		return r
	}
	next := *r
	next.Members = slices.Clone(r.Members)
	next.switchTo(ledger.LeastLiveProtocol, certified)
	next.showAsks()
	return &next
}

// switchTo raises a log that is below version 8.
func (r *Membership) switchTo(to ledger.Protocol, certified *ledger.Charter) {
	r.Protocol = to
	r.UpgradeAskedBy = ""
	if to == ledger.Protocol8 {
		r.recallDepartures(certified)
		r.withdraw(everyOperator) // the log does not know whose the open asks are
	}
}

// HasProtocol reports whether the member has signed that its program has the version. Every program has the first.
func (m *Member) HasProtocol(p ledger.Protocol) bool {
	return p <= max(m.Protocol, ledger.FirstProtocol)
}

// Outdated reports whether the member's program cannot follow the log. Such a member is given no role.
// One that genesis or a recovery has named has said nothing of its program yet.
func (r *Membership) Outdated(m *Member) bool {
	return m.Signature != ledger.Signature{} && !m.HasProtocol(r.Protocol)
}

// upgrade records one hospital's word that the log should go to its next version. There is no way back, so the switch
// takes operators of two hospitals, unless one hospital has all the acceptors.
func (r *Membership) upgrade(to ledger.Protocol, hospital string, certified *ledger.Charter) Refusal {
	switch refusal := r.checkUpgrade(to); {
	case to == r.Protocol:
	case refusal.Refused():
		return refusal
	case r.seconds(hospital, r.UpgradeAskedBy):
		r.switchTo(to, certified)
	default:
		r.UpgradeAskedBy = hospital
	}
	return Refusal{}
}

func (r *Membership) checkUpgrade(to ledger.Protocol) Refusal {
	var lacking []string
	for i := range r.Members {
		if m := &r.Members[i]; m.Seated() && !m.HasProtocol(to) {
			lacking = append(lacking, m.Name())
		}
	}
	switch {
	case to != r.Protocol+1:
		return refuse(notNextProtocol, fmt.Sprint(r.Protocol))
	case len(lacking) > 0:
		return refuse(lacksProtocol, strings.Join(lacking, ", "))
	}
	return Refusal{}
}

// seconds reports whether a hospital's word decides a matter: another hospital has asked for it, or this one has all the acceptors.
func (r *Membership) seconds(hospital, askedBy string) bool {
	alone := !slices.ContainsFunc(r.Acceptors(), func(m *Member) bool { return m.Enrolment.Hospital != hospital })
	return alone || askedBy != "" && askedBy != hospital
}
