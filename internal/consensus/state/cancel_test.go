package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestCancelUndoesItsOwnChangeAndNoOther(t *testing.T) {
	for story, want := range map[string]string{ // the log is switched, if it needs to be, at the semicolon
		"replace n1=n4, replace n4=n5, release n4; cancel n1":                   "PPPrws",
		"replace n1=n4, replace n4=n5, release n4, replace n2=n4; cancel n1":    "PlPPws",
		"replace n1=n4, replace n4=n5, release n4, replace n2=n4; cancel n2":    "lPPwPs",
		"replace n1=n4, replace n4=n5, release n4, replace n2=n4; lapse n5":     "PlPPws",
		"replace n1=n4, heal n4 n5, add n4; cancel n1":                          "PPPPws",
		"replace n1=n4, replace n4=n5, cancel n4, replace n1=n4; cancel n1":     "PPPwws",
		"replace n1=n4, replace n4=n5, lapse n5; cancel n1":                     "PPPlws",
		"replace n1=n4, seat, cancel n1; lapse n1":                              "wPPPss",
		"add n4 n5, seat, remove n1 n2; cancel n1":                              "PlPPPs",
		"add n4 n5, seat, remove n1 n2; cancel n2, cancel n1, add n6, lapse n6": "PPPPPw",
	} {
		for _, protocol := range []ledger.Protocol{ledger.Protocol7, ledger.Protocol8} {
			c := clerkAt(t, protocol, 3)
			before, after, _ := strings.Cut(story, "; ")
			c.tell(before)
			c.switchTo8()
			c.tell(after)
			if got := sketch(c.membership()); got != want {
				t.Errorf("%s, from version %d: the membership is %s, want %s", story, protocol, got, want)
			}
		}
	}
}

func TestADeadNewcomerLapsesWithTheChangeThatCountedOnIt(t *testing.T) {
	for _, remedy := range []string{"lapse n4", "replace n4=n1 twin=n2"} {
		c := newClerk(t, 3, 1)
		check(t, c.try(c.admission("twin", func(e *ledger.Enrolment) { e.Hospital = "hospital-n1" })))
		c.tell("replace n1=n4, replace n2=twin")
		c.wantRefused(c.do("cancel n1"), "kestrel member replace n4=n1 twin=n2")
		c.tell(remedy)
		if got := sketch(c.membership()); !strings.HasPrefix(got, "PPP") || strings.Count(got, "P") != 3 {
			t.Errorf("after %s the membership is %s", remedy, got)
		}
		if told := c.membership().Actions.Lapsed([]string{"twin"}, 0) != ""; told != (remedy == "lapse n4") {
			t.Errorf("after %s the actions say that the second request lapsed: %v", remedy, told)
		}
	}
}

// Genesis asks for three acceptors.
func TestFromVersion8ALapseKeepsWhoeverCountedOnItsNewcomer(t *testing.T) {
	for story, want := range map[string]string{
		"replace n1=n4, replace n2=n1, replace n3=n5, lapse n4":                       "PPlwP",
		"add n4, remove n1, replace n3=n5, lapse n4":                                  "PPlwP",
		"add n4 n5, remove n1, lapse n4":                                              "lPPwP",
		"replace n1=n4, replace n4=n5, release n4, replace n2=n4, lapse n5, lapse n4": "PPPww",
		"replace n1=n4, replace n4=n5, release n4, replace n2=n4, lapse n4, lapse n5": "PPPww",
	} {
		founders := ledgertest.NewConsortium(1, 3, 2)
		founders.Genesis.Policy.LeastAcceptors = 3
		c := clerk{founders.Start(), t}
		c.tell(story)
		if got := sketch(c.membership()); got != want {
			t.Errorf("%s: the membership is %s, want %s", story, got, want)
		}
	}
}

func TestFromVersion8ALapseNeverTurnsAReplacementIntoARemoval(t *testing.T) {
	for seed := range uint64(100) {
		c, random := newClerk(t, 3, 3), rand.New(rand.NewPCG(seed, 1))
		name := func() string { return fmt.Sprint("n", 1+random.IntN(6)) }
		for range 20 {
			steps := []string{"replace " + name() + "=" + name(), "replace " + name() + "=" + name(), "cancel " + name(), "release " + name()}
			_ = c.do(steps[random.IntN(len(steps))]) // many are refused
		}
		for _, key := range c.membership().Keys(func(m *state.Member) bool { return m.Unseated(c.Charter()) }) {
			check(t, c.lapse(c.membership().NameOf(key)))
		}
		if got := sketch(c.membership()); !strings.HasPrefix(got, "PPP") || strings.Count(got, "P") != 3 {
			t.Errorf("seed %d: once every newcomer has lapsed, the membership is %s", seed, got)
		}
	}
}

// The group of three may have been booked, and an election would then need a quorum of it.
func TestRevocationsCountAgainstTheGroupOfACancelledRemoval(t *testing.T) {
	c := newClerk(t, 5, 0)
	c.tell("remove n1 n2, cancel n1, cancel n2, revoke n3")
	c.restart()
	c.wantRefused(c.do("revoke n4"), "no quorum")
	c.tell("seat, revoke n4")
}
