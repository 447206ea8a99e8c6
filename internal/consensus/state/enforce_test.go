package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// askRevocation has a node's own hospital revoke it.
func (c clerk) askRevocation(name string) {
	c.t.Helper()
	c.say(c.operatorOf(name), ledger.Revoking(c.key(name)))
}

func (c clerk) wantRevoked(name string, revoked, pending bool) {
	c.t.Helper()
	if r := c.membership(); r.IsRevoked(c.key(name)) != revoked || r.BeingRevoked(c.key(name)) != pending {
		c.t.Errorf("%s is revoked: %v, and pending: %v", name, r.IsRevoked(c.key(name)), r.BeingRevoked(c.key(name)))
	}
}

// enforcement is that of the revocation of n1. It has the witnesses and the clearances of the nodes with the given indices.
func (c clerk) enforcement(acceptors, matchmakers []int) state.Change {
	deed := state.Deed{Kind: state.Enforce, Node: c.key("n1"), Last: c.Head().Height + state.DeedBlocks}
	change := deed.Change()
	change.Witnesses = c.Witnesses(deed, c.Group(acceptors...)...)
	deed.Clearance = true
	change.Clearances = c.Witnesses(deed, c.Group(matchmakers...)...)
	return change
}

func TestOneHospitalRevokesASeatedNodeOnlyOnceTheRestShowAQuorum(t *testing.T) {
	c := newClerk(t, 5, 0)
	rest, withIt, withRevoked := []int{1, 2, 3}, []int{0, 1, 2}, []int{2, 3, 4}
	c.wantRefused(c.try(c.enforcement(rest, rest)), "no revocation of n1 is pending")
	c.tell("revoke n5")
	c.askRevocation("n1")
	c.wantRevoked("n1", false, true)
	c.wantRefused(c.do("revoke n2"), "no quorum")
	c.wantRefused(c.try(c.enforcement(rest[1:], rest)), "needs 3")
	c.wantRefused(c.try(c.enforcement(rest, rest[1:])), "matchmakers: it has 2")
	for _, spoilt := range [][]int{withIt, withRevoked} {
		c.wantRefused(c.try(c.enforcement(spoilt, rest)), "revoked too")
		c.wantRefused(c.try(c.enforcement(rest, spoilt)), "revoked too")
	}
	check(t, c.try(c.enforcement(rest, rest)))
	c.wantRevoked("n1", true, false)
}

func TestWhatElseEndsAPendingRevocation(t *testing.T) {
	for name, test := range map[string]struct {
		then             func(clerk)
		revoked, pending bool
	}{
		"a colleague":      {func(c clerk) { c.say(c.colleagueOf(c.operatorOf("n1")), ledger.Revoking(c.key("n1"))) }, false, true},
		"another hospital": {func(c clerk) { c.say(c.operatorOf("n2"), ledger.Revoking(c.key("n1"))) }, true, false},
		"a release":        {func(c clerk) { c.tell("replace n1=n4, seat, release n1") }, true, false},
		"a deposition":     {func(c clerk) { c.depose(c.operatorOf("n1")) }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClerk(t, 3, 1)
			c.askRevocation("n1")
			test.then(c)
			c.wantRevoked("n1", test.revoked, test.pending)
		})
	}
}

func TestARevocationNeedsNoWitnessesBeforeProtocol9OrForASpare(t *testing.T) {
	old := clerkAt(t, ledger.Protocol8, 0)
	old.askRevocation("n1")
	old.wantRevoked("n1", true, false)

	c := newClerk(t, 3, 1)
	c.askRevocation("n4")
	c.wantRevoked("n4", true, false)
}
