package state_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestOnlyTheLossOfASeatedMemberOvertakesARevocation(t *testing.T) {
	c := newClerk(t, 7, 1)
	c.tell("revoke n7")
	request := c.Request(c.operatorOf("n2"), ledger.Revoking(c.key("n2"))).AdminRequest

	c.tell("revoke n7, revoke n8")
	check(t, c.try(c.Request(c.operatorOf("n3"), ledger.Revoking(c.key("n7")))))
	check(t, c.try(c.Request(c.operatorOf("n3"), ledger.Revoking(c.key("n4")))))
	check(t, c.membership().CheckCurrent(request))

	check(t, c.try(c.Request(c.operatorOf("n5"), ledger.Revoking(c.key("n4")))))
	if err := c.membership().CheckCurrent(request); !errors.Is(err, state.ErrSpent) {
		t.Errorf("after a seconded revocation: %v", err)
	}
}

func TestASparesRevocationIsOvertakenWhenItIsSeated(t *testing.T) {
	for _, command := range []ledger.Command{ledger.Replacing("n2=n4"), ledger.Adding("n4", "n5")} {
		c := newClerk(t, 3, 2)
		revocation := func() *ledger.AdminRequest {
			return c.Request(c.operatorOf("n4"), ledger.Revoking(c.key("n4"))).AdminRequest
		}
		early := revocation()
		check(t, c.membership().CheckCurrent(early))
		check(t, c.try(c.Request(c.operatorOf("n2"), command)))
		if err := c.membership().CheckCurrent(early); !errors.Is(err, state.ErrSpent) {
			t.Errorf("after %v: %v", command, err)
		}
		check(t, c.membership().CheckCurrent(revocation()))
	}
}

func TestAnOperatorThatItsHospitalRevokedCanOnlySecondARevocation(t *testing.T) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol7, ledger.Protocol8} {
		c := clerkAt(t, protocol, 0)
		eve := c.operatorOf("n1")
		ada := c.colleagueOf(eve)
		c.say(ada, ledger.Revoking(eve.Enrolment.Key))
		revenge := c.Request(eve, ledger.Revoking(ada.Enrolment.Key)).AdminRequest
		c.wantRefused(c.membership().CheckCurrent(revenge), "can only second")
		c.say(c.operatorOf("n2"), ledger.Revoking(ada.Enrolment.Key))
		check(t, c.membership().CheckCurrent(revenge))
	}
}
