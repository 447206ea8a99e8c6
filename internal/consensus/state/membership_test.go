package state_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A clerk changes the membership of a log whose nodes are n1, n2, ..., each of its own hospital.
type clerk struct {
	*ledgertest.Log
	t *testing.T
}

func newClerk(t *testing.T, acceptors, spares int) clerk {
	return clerk{ledgertest.New(1, acceptors, spares), t}
}

func (c clerk) membership() *state.Membership { return c.State.Membership }

func (c clerk) key(name string) ledger.Key { return c.Enrol(ledger.RoleNode, name).Enrolment.Key }

// admission returns that of a node whose enrolment alter may change.
func (c clerk) admission(name string, alter func(*ledger.Enrolment)) state.Change {
	e := c.Enrol(ledger.RoleNode, name).Enrolment
	if alter != nil {
		alter(&e)
	}
	return c.Admission(state.NodeInfo{Enrolment: e.Sign(c.Root)}, c.Enrol(ledger.RoleNode, name).Private)
}

// operatorOf returns an operator of the named node's hospital.
func (c clerk) operatorOf(node string) *ledgertest.Member {
	operator := c.Enrol(ledger.RoleOperator, "operator-of-"+node)
	operator.Enrolment.Hospital = "hospital-" + node
	operator.Enrolment = operator.Enrolment.Sign(c.Root)
	return operator
}

// try commits the change if a block may hold it. It returns why not, or the refusal that the block records.
func (c clerk) try(change state.Change) error {
	before := ledger.Marshal(c.membership())
	_, err := c.membership().With(&change, c.Place())
	if !bytes.Equal(before, ledger.Marshal(c.membership())) {
		c.t.Error("a membership that may be shared was changed")
	}
	if err != nil {
		return err
	}
	if c.Change(change); change.Kind == state.Request {
		if refusal := c.membership().Actions.Outcome(change.AdminRequest).Refusal; refusal.Refused() {
			return errors.New(refusal.String())
		}
	}
	return nil
}

// do takes one step of a story: an operator's command, or "admit NAME", "seat", "release NAME", "lapse NAME", "heal OLD NEW", "revoke NAME".
func (c clerk) do(step string) error {
	switch words := strings.Fields(step); words[0] {
	case "admit":
		return c.try(c.admission(words[1], nil))
	case "seat":
		c.Reconcile()
		return nil
	case "release":
		return c.try(c.Witnessed(state.Deed{Kind: state.Release, Node: c.key(words[1])}))
	case "lapse":
		return c.lapse(words[1])
	case "heal":
		return c.try(c.Witnessed(state.Deed{Kind: state.Heal, Node: c.key(words[1]), Spare: c.key(words[2])}))
	case "revoke":
		err := c.try(c.Request(c.operatorOf(words[1]), ledger.Revoking(c.key(words[1]))))
		if err != nil || !c.membership().BeingRevoked(c.key(words[1])) {
			return err
		}
		return c.try(c.Witnessed(state.Deed{Kind: state.Enforce, Node: c.key(words[1])}))
	case "cancel":
		return c.try(c.Request(c.Operator, ledger.Cancelling(words[1])))
	default:
		return c.try(c.Request(c.Operator, ledger.Command(step)))
	}
}

// tell takes steps that must succeed. They are separated by commas.
func (c clerk) tell(story string) {
	c.t.Helper()
	for step := range strings.SplitSeq(story, ", ") {
		if err := c.do(step); err != nil {
			c.t.Fatalf("%s: %v", step, err)
		}
	}
}

func (c clerk) wantRefused(err error, why string) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		c.t.Errorf("got %v, want a refusal that says %q", err, why)
	}
}

// sketch has a letter for each member: P has roles, s is a spare, and l, w and r are the standings.
func sketch(r *state.Membership) (letters string) {
	for _, m := range r.Members {
		if m.Acceptor && m.Matchmaker && m.Standing == state.Serving {
			letters += "P"
		} else {
			letters += string("slwr"[m.Standing])
		}
	}
	return letters
}

func TestMembershipChanges(t *testing.T) {
	for story, want := range map[string]string{ // the sketch, or part of the last step's refusal
		"admit n6, admit n6, admit n1":                         "PPPsss",
		"replace n1=n4 n2=n5":                                  "llPPP",
		"replace n1=n4, seat, release n1, replace n1=n4 n2=n5": "rlPPP",
		"replace n1=n4, replace n4=n5, replace n1=n4":          "lPPlP",
		"replace n1=n4, seat, release n1, replace n4=n1":       "PPPls",
		"replace n1=n4, seat, release n1, admit n1":            "rPPPs",
		"replace n4=n5":                                      "neither an acceptor",
		"replace n1=n4, replace n1=n5":                       "neither an acceptor",
		"replace n1=n4 n2=n3":                                "already an acceptor",
		"replace n1=n6":                                      "no member is named",
		"replace n1=n1":                                      "only once",
		"replace n1=n4 n4=n5":                                "only once",
		"revoke n4, replace n1=n4":                           "is revoked",
		"replace n1=n4, cancel n1":                           "PPPws",
		"replace n1=n4, cancel n1, release n4":               "PPPss",
		"replace n1=n4, seat, release n1, cancel n1":         "not being replaced",
		"replace n1=n4, replace n4=n5, cancel n1":            "cancel that first",
		"replace n1=n4, replace n4=n5, cancel n4, cancel n1": "PPPww",
		"release n1":                                         "not a leaver",
		"release n6":                                         "no member",
		"replace n1=n4, release n1":                          "still has a seat",
		"heal n1 n4":                                         "lPPPs",
		"heal n4 n5":                                         "self-healing may not",
		"heal n1 n2":                                         "self-healing may not",
		"add n4 n5, add n4":                                  "PPPPP",
		"add n4 n5, seat, remove n1 n2, seat, release n1":    "rlPPP",
		"remove n1, add n4":                                  "being removed",
		"remove n1, cancel n1":                               "PPPss",
		"remove n1 n2 n3":                                    "too few",
		"remove n4":                                          "neither an acceptor",
		"promote n4":                                         "malformed",
	} {
		c, last := newClerk(t, 3, 2), story
		if i := strings.LastIndex(story, ", "); i >= 0 {
			c.tell(story[:i])
			last = story[i+2:]
		}
		before, err := sketch(c.membership()), c.do(last)
		got := sketch(c.membership())
		if err != nil && got == before {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", story, got, want)
		}
	}
}

func TestANameAHospitalAndAKeyStayTogether(t *testing.T) {
	c := newClerk(t, 3, 0)
	c.wantRefused(c.try(c.admission("n1", func(e *ledger.Enrolment) { e.Name = "n6" })), "do not go together")
	c.wantRefused(c.try(c.admission("n6", func(e *ledger.Enrolment) { e.Name = "n1" })), "do not go together")
	c.wantRefused(c.try(c.admission("n1", func(e *ledger.Enrolment) { e.Hospital = "other" })), "do not go together")
	forged := c.admission("n6", nil)
	forged.NodeInfo.Enrolment.Name = "n7"
	c.wantRefused(c.try(forged), "bad signature")
}

func TestOnlyAnEnrolmentGivesTheRightToASeat(t *testing.T) {
	c, replica := newClerk(t, 3, 0), func(e *ledger.Enrolment) { e.Seatable = false }
	check(t, c.try(c.admission("n4", replica))) // its node info says that it is a spare
	c.wantRefused(c.do("heal n1 n4"), "self-healing may not")
	c.wantRefused(c.do("replace n1=n4"), "right to a seat")
	c.wantRefused(c.do("add n4"), "right to a seat")
	c.wantRefused(c.try(c.admission("n1", replica)), "has a seat")
}

func TestNoChangeGivesAHospitalAMajority(t *testing.T) {
	c := newClerk(t, 5, 1)
	for _, name := range []string{"a", "b", "c"} {
		check(t, c.try(c.admission(name, func(e *ledger.Enrolment) { e.Hospital = "hospital-n1" })))
	}
	c.wantRefused(c.do("replace n2=a n3=b"), "hospital-n1 would have a majority")
	c.tell("replace n2=a")
	c.wantRefused(c.do("heal n3 b"), "self-healing may not")
	c.wantRefused(c.do("add b c"), "would have a majority")
	c.wantRefused(c.do("remove n3 n4"), "would have a majority")
	c.tell("heal a b, replace n1=n6, replace n3=c")
	c.wantRefused(c.do("cancel n1"), "would have a majority")
}

func TestTheNextMatchmakersAreThePresentOrTheWanted(t *testing.T) {
	c := newClerk(t, 3, 2)
	succeed := func(nodes ...int) error { return c.try(c.Succession(c.Group(nodes...), c.Group(nodes...)...)) }
	c.tell("replace n1=n4 n2=n5")
	c.wantRefused(succeed(0, 2, 3), "not the membership's")
	c.wantRefused(succeed(2, 3), "not the membership's")
	check(t, succeed(2, 3, 4))
	c.wantRefused(succeed(2, 3, 4), "already has a successor")
}

// An election may have to settle any group that was ever wanted or certified, until its leavers are released.
func TestNoCommandsLeaveAGroupWithoutAQuorum(t *testing.T) {
	for seed := range uint64(60) {
		c, rng := newClerk(t, 3+2*int(seed%3), 4), rand.New(rand.NewPCG(seed, 1))
		name := func() string { return fmt.Sprint("n", 1+rng.IntN(len(c.Nodes))) }
		groups := [][]ledger.Key{c.Charter().Acceptors.Nodes()}
		for range 60 {
			step := []string{"revoke " + name(), "revoke " + name(), "replace " + name() + "=" + name(), "cancel " + name(),
				"add " + name(), "remove " + name(), "release " + name(), "seat"}[rng.IntN(8)]
			if c.do(step) != nil {
				continue
			}
			if step == "seat" {
				groups = nil
			}
			r := c.membership()
			groups = slices.DeleteFunc(append(groups, r.Keys(state.IsAcceptor)), func(group []ledger.Key) bool {
				return slices.ContainsFunc(group, func(node ledger.Key) bool { return !r.Member(node).Seated() })
			})
			for _, group := range groups {
				if left := slices.DeleteFunc(slices.Clone(group), r.IsRevoked); len(left) <= len(group)/2 {
					t.Fatalf("seed %d: after %q a group of %d has %d left", seed, step, len(group), len(left))
				}
			}
		}
	}
}

func TestRevocationsCountAgainstTheCertifiedGroup(t *testing.T) {
	c := newClerk(t, 7, 1)
	c.tell("replace n1=n8, revoke n1, revoke n2, revoke n3")
	c.wantRefused(c.do("revoke n4"), "no quorum") // the wanted group would still have one
	c.tell("seat, release n1, revoke n4")
	c.wantRefused(c.do("remove n5"), "no quorum")
}

func TestANewcomerIsListedWhereItsLeaverWas(t *testing.T) {
	c := newClerk(t, 3, 2)
	for _, step := range []struct{ story, want string }{
		{"replace n1=n5", "n5 n2 n3"},
		{"seat, release n1", "n5 n2 n3"},
		{"replace n5=n4", "n4 n2 n3"},
		{"cancel n5, release n4", "n5 n2 n3"},
		{"remove n2, seat, release n2, add n4 n1", "n5 n4 n3 n1"},
	} {
		c.tell(step.story)
		var names []string
		for _, m := range c.membership().Acceptors() {
			names = append(names, m.Name())
		}
		if got := strings.Join(names, " "); got != step.want {
			t.Fatalf("the acceptors are %s, want %s", got, step.want)
		}
	}
}

func TestReleasedMembersShrinkAndAreNeverTakenForNew(t *testing.T) {
	const released = 3 * state.KeptReleased
	c := newClerk(t, 3, 0)
	for i := range released {
		c.tell(fmt.Sprintf("admit m%d, revoke m%[1]d", i))
	}
	c.tell("admit n4")
	var sent state.Snapshot
	check(t, ledger.Unmarshal(ledger.Marshal(c.Checkpoint()), &sent))
	s, err := sent.Restore(c.Block(sent.Height), c.Lineage)
	check(t, err)
	restored := s.Membership
	if len(restored.Members) != 4+state.KeptReleased || restored.Retired() != released-state.KeptReleased || restored.Index(c.key("n3")) != 2 {
		t.Errorf("%d members are whole, and %d retired", len(restored.Members), restored.Retired())
	}
	for i := range released {
		if !restored.Released(c.key(fmt.Sprint("m", i))) {
			t.Fatalf("m%d is not known to be released", i)
		}
	}

	c.tell("replace n1=n4, seat, release n1")
	for i := range state.KeptReleased + 1 {
		c.tell(fmt.Sprintf("admit later%d, revoke later%[1]d", i))
	}
	c.wantRefused(c.do("admit n1"), "released long ago")
	c.wantRefused(c.do("replace n2=n1"), "no member is named")
	if c.membership().Released(c.key("n5")) {
		t.Error("a stranger is taken for released")
	}
}

func TestOnlyANodeItselfCanChangeItsAddress(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	victim := l.Nodes[1]
	at := func(serial uint64, address string) state.NodeInfo {
		return state.NodeInfo{Enrolment: victim.Enrolment, Serial: serial, ClientAddress: address}
	}
	l.Change(l.Admission(at(5, "new:1"), victim.Private))
	place := state.Place{Lineage: l.Lineage, Charter: l.Charter(), Height: l.Head().Height + 1}
	for why, change := range map[string]state.Change{
		"bad signature":   l.Admission(at(6, "false:1"), l.Nodes[0].Private),
		"later node info": l.Admission(at(4, "old:1"), victim.Private),
	} {
		if _, err := l.State.Membership.With(&change, place); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
}
