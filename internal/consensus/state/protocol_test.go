package state_test

import (
	"errors"
	"fmt"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

const first, second = ledger.FirstProtocol, ledger.FirstProtocol + 1

func firstClerk(t *testing.T, acceptors, spares int) clerk {
	return clerk{ledgertest.NewAt(first, 1, acceptors, spares), t}
}

// installing returns a node's word that its program goes up to a version.
func (c clerk) installing(name string, p ledger.Protocol) state.Change {
	node := c.Enrol(ledger.RoleNode, name)
	return c.Admission(state.NodeInfo{Enrolment: node.Enrolment, Protocol: p}, node.Private)
}

func (c clerk) install(p ledger.Protocol, names ...string) {
	c.t.Helper()
	for _, name := range names {
		check(c.t, c.try(c.installing(name, p)))
	}
}

// upgrade asks for a version, as an operator of the named node's hospital.
func (c clerk) upgrade(node string, to ledger.Protocol) error {
	return c.try(c.Request(c.operatorOf(node), ledger.Upgrading(to)))
}

func (c clerk) wantProtocol(want ledger.Protocol) {
	c.t.Helper()
	if got, stamped := c.membership().Protocol, c.Block(c.Head().Height).Protocol; got != want || stamped != want {
		c.t.Fatalf("the log is at version %d and its last block at %d, want %d", got, stamped, want)
	}
}

func TestOneHospitalCannotSwitchTheProtocol(t *testing.T) {
	c := firstClerk(t, 3, 0)
	c.install(second, "n1", "n2", "n3")
	check(t, c.upgrade("n1", second))
	check(t, c.upgrade("n1", second))
	c.wantProtocol(first)
	check(t, c.upgrade("n2", second))
	c.wantProtocol(second)

	c.install(second+1, "n1", "n2", "n3")
	check(t, c.upgrade("n3", second+1))
	c.wantProtocol(second)
}

func TestALogBeginsAtTheVersionOfItsFirstBlock(t *testing.T) {
	c := newClerk(t, 3, 1)
	c.wantProtocol(ledger.LatestProtocol)
	c.tell("replace n1=n4") // a founder that has yet to say which program it runs
}

func TestAHospitalWithEveryAcceptorSwitchesAlone(t *testing.T) {
	c := firstClerk(t, 1, 0)
	c.install(second, "n1")
	check(t, c.upgrade("n1", second))
	c.wantProtocol(second)
}

func TestTheProtocolRisesOneVersionAtATime(t *testing.T) {
	c := firstClerk(t, 1, 0)
	c.install(second+1, "n1")
	c.wantRefused(c.upgrade("n1", second+1), "only to the next")
	check(t, c.upgrade("n1", second))
	c.wantRefused(c.upgrade("n1", first), "only to the next")
	for _, number := range []string{"-1", "263", "7 7", "seven"} {
		c.wantRefused(c.do(fmt.Sprint(ledger.VerbUpgrade, " ", number)), "malformed")
	}
	c.wantProtocol(second)
}

func TestALeaderCannotPutOldWordsInTheMouthOfAMemberThatWentBack(t *testing.T) {
	c := firstClerk(t, 3, 0)
	c.install(second, "n1", "n2")
	before := c.installing("n3", second)
	check(t, c.try(before))
	check(t, c.upgrade("n1", second))
	c.install(first, "n3")

	c.wantRefused(c.try(before), "later node info")
	forged := c.installing("n3", first)
	forged.NodeInfo.Protocol = second
	c.wantRefused(c.try(forged), "signature")
	c.wantRefused(c.upgrade("n2", second), "that version: n3.")
	c.wantProtocol(first)
}

func TestAMemberHoldsUpTheSwitchOnlyUntilItIsReplaced(t *testing.T) {
	c := firstClerk(t, 3, 2)
	c.install(second, "n1", "n2", "n4")
	c.install(first, "n5") // it has no seat, and so no say
	c.wantRefused(c.upgrade("n1", second), "that version: n3.")
	c.tell("replace n3=n4, seat")
	c.wantRefused(c.upgrade("n1", second), "that version: n3.")
	c.tell("release n3")
	check(t, errors.Join(c.upgrade("n1", second), c.upgrade("n2", second)))
	c.wantProtocol(second)

	c.wantRefused(c.do("add n5"), "lacks the log's protocol")
	c.wantRefused(c.do("replace n1=n5"), "lacks the log's protocol")
	c.wantRefused(c.do("heal n1 n5"), "may not make that replacement")
	c.install(second, "n5")
	c.tell("heal n1 n5")
}

func TestABlockMustGiveTheLogsProtocol(t *testing.T) {
	c := firstClerk(t, 1, 0)
	c.install(second, "n1")
	before := c.State.Clone()
	plain := *c.Fork().Append("order")
	check(t, c.upgrade("n1", second))
	switching := *c.Block(c.Head().Height)
	check(t, before.Clone().Apply(&switching))

	plain.Protocol = second
	c.wantRefused(before.Clone().Apply(&plain), "claims protocol version")
	switching.Protocol = first
	c.wantRefused(before.Clone().Apply(&switching), "claims protocol version")
}

// So a certificate for the switch shows that a majority of the seats run the new program, whatever the log says of them.
func TestAnOldProgramCannotOpenTheBlockThatSwitches(t *testing.T) {
	c := firstClerk(t, 1, 0)
	c.install(ledger.LatestProtocol+1, "n1")
	for p := second; p <= ledger.LatestProtocol+1; p++ {
		check(t, c.upgrade("n1", p))
	}
	if _, err := state.Open(c.Block(c.Head().Height).Block); !errors.Is(err, ledger.ErrOldProgram) {
		t.Errorf("got %v", err)
	}
}

func TestABlockLiftsAnOldLogToTheLeastLiveVersionAndNoFurther(t *testing.T) {
	c := firstClerk(t, 3, 0)
	before := c.State.Clone()
	plain := *c.Fork().Append("order")
	for _, to := range []ledger.Protocol{ledger.Protocol7, ledger.Protocol9} {
		plain.Protocol = to
		c.wantRefused(before.Clone().Apply(&plain), "claims protocol version")
	}
	plain.Protocol = ledger.LeastLiveProtocol
	lifted := before.Clone()
	check(t, lifted.Apply(&plain))
	if lifted.Membership.Protocol != ledger.LeastLiveProtocol || before.Membership.Protocol != first {
		t.Errorf("the log went from %d to %d", before.Membership.Protocol, lifted.Membership.Protocol)
	}
}
