package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func (c clerk) lapse(name string) error {
	return c.try(c.Witnessed(state.Deed{Kind: state.Lapse, Node: c.key(name)}))
}

func TestALapseUndoesOnlyItsNewcomersPart(t *testing.T) {
	c := newClerk(t, 3, 3)
	c.tell("replace n1=n4, replace n2=n5, add n6")
	check(t, c.lapse("n4"))
	check(t, c.lapse("n6"))
	for name, want := range map[string]bool{"n1": true, "n2": false, "n3": true, "n4": false, "n5": true, "n6": false} {
		if got := c.membership().Named(name).HasRole(); got != want {
			t.Errorf("%s has a role: %v", name, got)
		}
	}
	if got := c.membership().Actions.Lapsed([]string{"n4", "n5"}, 0); got != "n4" {
		t.Errorf("the actions say that the request for %q lapsed", got)
	}
}

func TestOnlyAnUnseatedNewcomersRequestLapses(t *testing.T) {
	c := newClerk(t, 3, 1)
	c.wantRefused(c.lapse("n1"), "awaits no seat")
	c.wantRefused(c.lapse("n4"), "awaits no seat")
	c.tell("replace n1=n4, seat")
	c.wantRefused(c.lapse("n4"), "awaits no seat")

	old := firstClerk(t, 3, 1)
	old.tell("replace n1=n4")
	old.wantRefused(old.lapse("n4"), "awaits no seat")
}

// The newcomer in between never had a seat, so it is released at once.
func TestALapseGoesBackAlongAChainOfReplacements(t *testing.T) {
	c := newClerk(t, 3, 2)
	c.tell("replace n1=n4, replace n4=n5, release n4")
	check(t, c.lapse("n5"))
	if !c.membership().Named("n1").HasRole() {
		t.Errorf("the membership is %s", sketch(c.membership()))
	}
}

// One operator's request is still on its way when another repeats a command, only to watch it.
func TestARepeatedCommandLeavesAWaitingRequestAlone(t *testing.T) {
	c := newClerk(t, 3, 2)
	check(t, c.try(c.Request(c.Operator, ledger.Replacing("n2=n4"))))
	waiting := c.Request(c.Operator, ledger.Replacing("n4=n5"))
	check(t, c.try(c.Request(c.Operator, ledger.Replacing("n2=n4"))))
	check(t, c.try(waiting))
}

// A newcomer that was withdrawn stays a leaver until it is released, which a failing archive can put off.
func TestALapseGivesRolesOnlyToAMemberWithASeat(t *testing.T) {
	for story, want := range map[string]string{
		"replace n1=n4, replace n4=n5, lapse n5":                "PPPlw",
		"replace n1=n4, replace n4=n5, cancel n4, lapse n4":     "PPPww",
		"replace n1=n4, replace n4=n5, replace n5=n4, lapse n4": "PPPwl",
		"replace n1=n4, seat, cancel n1, lapse n1":              "wPPPs",
		"replace n1=n4, seat, replace n4=n5, lapse n5":          "lPPPw",
	} {
		c := newClerk(t, 3, 2)
		c.tell(story)
		if got := sketch(c.membership()); got != want {
			t.Errorf("%s: the membership is %s, want %s", story, got, want)
		}
	}
}

// Once n4 is used again, nothing at version 7 says that n5 stands for n1.
func TestALapseNeverTurnsAReplacementIntoARemoval(t *testing.T) {
	c := clerkAt(t, ledger.Protocol7, 2)
	c.tell("replace n1=n4, replace n4=n5, release n4, replace n2=n4")
	c.wantRefused(c.lapse("n5"), "no successor")
	c.tell("lapse n4")
	if got := sketch(c.membership()); got != "lPPwP" {
		t.Errorf("the membership is %s", got)
	}
	c.wantRefused(c.lapse("n5"), "no successor")
	c.tell("replace n5=n1")
}
