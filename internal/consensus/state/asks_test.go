package state_test

import (
	"bytes"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func clerkAt(t *testing.T, protocol ledger.Protocol, spares int) clerk {
	return clerk{ledgertest.NewAt(protocol, 1, 3, spares), t}
}

// say commits commands that must be obeyed. After each, the log goes on from its snapshot.
func (c clerk) say(operator *ledgertest.Member, commands ...ledger.Command) {
	c.t.Helper()
	for _, command := range commands {
		check(c.t, c.try(c.Request(operator, command)))
		c.restart()
	}
}

func (c clerk) restart() {
	c.t.Helper()
	encoded, decoded := ledger.Marshal(c.membership()), new(state.Membership)
	check(c.t, ledger.Unmarshal(encoded, decoded))
	if !bytes.Equal(encoded, ledger.Marshal(decoded)) {
		c.t.Fatal("the membership has two encodings")
	}
	c.State.Membership = decoded
}

func (c clerk) switchTo8() {
	c.t.Helper()
	for _, m := range c.membership().Members {
		c.install(ledger.Protocol8, m.Name())
	}
	c.say(c.operatorOf("x"), ledger.Upgrading(ledger.Protocol8))
	c.say(c.operatorOf("y"), ledger.Upgrading(ledger.Protocol8))
	c.wantProtocol(ledger.Protocol8)
}

func (c clerk) colleagueOf(operator *ledgertest.Member) *ledgertest.Member {
	colleague := c.Enrol(ledger.RoleOperator, "colleague")
	colleague.Enrolment.Hospital = operator.Enrolment.Hospital
	colleague.Enrolment = colleague.Enrolment.Sign(c.Root)
	return colleague
}

func (c clerk) depose(operator *ledgertest.Member) {
	c.t.Helper()
	c.say(c.operatorOf("x"), ledger.Revoking(operator.Enrolment.Key))
	c.say(c.operatorOf("y"), ledger.Revoking(operator.Enrolment.Key))
}

func days(number string) ledger.Command {
	return ledger.Command(string(ledger.VerbScope) + " " + number)
}

// eachMatter runs a test on each thing that takes two hospitals. Its decides reports whether an operator's word would be enough.
func eachMatter(t *testing.T, test func(c clerk, command ledger.Command, decides func(*ledgertest.Member) bool)) {
	for command, holds := range map[ledger.Command]func(*state.Membership) bool{
		days("30"):                     func(r *state.Membership) bool { return r.Scopes.Days() == 30 },
		ledger.Upgrading(9):            func(r *state.Membership) bool { return r.Protocol == 9 },
		ledger.Waiving("n1"):           func(r *state.Membership) bool { return r.Waived(r.Named("n1")) },
		ledger.Revoking(ledger.Key{1}): func(r *state.Membership) bool { return r.Deposed(ledger.Key{1}) },
	} {
		verb, _ := command.Split()
		t.Run(string(verb), func(t *testing.T) {
			c := clerkAt(t, ledger.Protocol8, 1)
			c.install(9, "n1", "n2", "n3", "n4")
			c.tell("replace n1=n4")
			test(c, command, func(operator *ledgertest.Member) bool {
				after, err := c.membership().With(new(c.Request(operator, command)), c.Place())
				check(t, err)
				return holds(after)
			})
		})
	}
}

func TestADeposedOperatorsAskSecondsNothing(t *testing.T) {
	eachMatter(t, func(c clerk, command ledger.Command, decides func(*ledgertest.Member) bool) {
		thief, other := c.operatorOf("n3"), c.operatorOf("n2")
		c.say(thief, command)
		if !decides(other) || decides(c.colleagueOf(thief)) {
			c.t.Fatal("it does not take two hospitals")
		}
		c.depose(thief)
		if r := c.membership(); decides(other) || r.Scopes.AskedBy+r.UpgradeAskedBy+r.Named("n1").WaivedBy[0] != "" {
			c.t.Fatal("the ask still counts, or is still shown")
		}
		c.say(other, command)
		if !decides(c.colleagueOf(thief)) {
			c.t.Error("the thief's hospital cannot ask again")
		}
	})
}

func TestAnAskOutlastsADeposedColleaguesCopy(t *testing.T) {
	for thief := range 2 {
		eachMatter(t, func(c clerk, command ledger.Command, decides func(*ledgertest.Member) bool) {
			both := []*ledgertest.Member{c.operatorOf("n3"), c.colleagueOf(c.operatorOf("n3"))}
			c.say(both[0], command)
			c.say(both[1], command)
			c.depose(both[thief])
			if !decides(c.operatorOf("n2")) {
				c.t.Error("the honest ask has gone too")
			}
		})
	}
}

func TestWhatIsInForceOutlastsItsOperatorAndTheSwitch(t *testing.T) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol7, ledger.Protocol8} {
		c := clerkAt(t, protocol, 1)
		thief, own, deposed := c.operatorOf("n3"), ledger.Key{1}, ledger.Key{2}
		c.tell("replace n1=n4")
		c.say(thief, ledger.Revoking(own), ledger.Revoking(deposed), ledger.Waiving("n1"), days("30"))
		c.say(c.operatorOf("n2"), ledger.Revoking(deposed), ledger.Waiving("n1"), days("30"))
		c.say(thief, days("90"))
		c.depose(thief)
		c.switchTo8()
		c.say(c.operatorOf("n2"), ledger.Revoking(own), days("90"))
		r := c.membership()
		if !r.Revokes(own, "hospital-n3") || r.Deposed(own) || !r.Deposed(deposed) || !r.Waived(r.Named("n1")) || r.Scopes.Days() != 30 {
			t.Errorf("from version %d: the revocations are %v, and the scopes %v", protocol, r.Revoked, r.Scopes)
		}
	}
}

func TestAskingForWhatIsInForceTakesAnAskBack(t *testing.T) {
	c := clerkAt(t, ledger.Protocol8, 0)
	c.install(9, "n1", "n2", "n3")
	first := c.operatorOf("n1")
	c.say(first, days("36500"), ledger.Upgrading(9))
	late := c.Request(first, days("36500"))
	c.say(c.colleagueOf(first), days("365"), ledger.Upgrading(8))
	c.wantRefused(c.try(late), "has asked for something else")
	c.say(c.operatorOf("n2"), days("36500"), ledger.Upgrading(9))
	if r := c.membership(); r.Scopes.Days() != 365 || r.Protocol != 8 {
		t.Errorf("a scope lasts %d days, at version %d", r.Scopes.Days(), r.Protocol)
	}
}

func TestAThirdHospitalErasesNoAsk(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.say(c.operatorOf("n1"), days("90"))
	c.say(c.operatorOf("n3"), days("30"), days("365"))
	c.say(c.operatorOf("n2"), days("90"))
	if got := c.membership().Scopes.Days(); got != 90 {
		t.Errorf("a scope lasts %d days", got)
	}
}

// An earlier release's log does not know whose its asks are, so a deposed operator's count there.
func TestNoAskOutlastsTheLiftOrTheSwitchTo8(t *testing.T) {
	lift := func(c clerk) { c.State.Membership = c.membership().Lifted(c.Charter()) }
	for name, raise := range map[string]func(clerk){"the lift": lift, "the switch": clerk.switchTo8} {
		c := clerkAt(t, ledger.Protocol7, 1)
		c.install(ledger.Protocol9, "n1", "n2", "n3", "n4")
		c.tell("replace n1=n4")
		thief, victim := c.operatorOf("n3"), ledger.Key{1}
		c.say(thief, days("36500"), ledger.Waiving("n1"), ledger.Revoking(victim))
		if name == "the lift" {
			c.say(thief, ledger.Upgrading(8))
		}
		c.depose(thief)
		raise(c)
		c.install(ledger.Protocol9, "n1", "n2", "n3", "n4")
		c.say(c.operatorOf("n2"), days("36500"), ledger.Waiving("n1"), ledger.Revoking(victim), ledger.Upgrading(9))
		if r := c.membership(); r.Scopes.Days() == 36500 || r.Waived(r.Named("n1")) || r.Deposed(victim) || r.Protocol != ledger.Protocol8 {
			t.Errorf("after %s one operator alone has changed the log: %+v", name, r)
		}
	}
}

func TestTheLogKeepsTheTimeOfItsSwitchTo9(t *testing.T) {
	if at := clerkAt(t, ledger.Protocol9, 0).membership().SwitchedAt; at != 0 {
		t.Errorf("a log that began at 9 was switched at %d", at)
	}
	c := clerkAt(t, ledger.Protocol8, 0)
	c.install(9, "n1", "n2", "n3")
	c.say(c.operatorOf("n1"), ledger.Upgrading(9))
	c.say(c.operatorOf("n2"), ledger.Upgrading(9))
	switched := c.Blocks[len(c.Blocks)-1].Time
	c.say(c.operatorOf("n1"), days("30"))
	if at := c.membership().SwitchedAt; at != switched || at == 0 {
		t.Errorf("it was switched at %d, and says %d", switched, at)
	}
}
