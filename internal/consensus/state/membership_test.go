package state_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A clerk writes changes that name nodes by number: 1 to 3 have roles, and 4 and 5 are spares.
type clerk struct{ *ledgertest.Consortium }

func newClerk() clerk { return clerk{ledgertest.NewConsortium(1, 3, 2)} }

func (c clerk) nodeInfo(n int) state.NodeInfo {
	return state.NodeInfo{Enrolment: c.Enrol(ledger.RoleNode, fmt.Sprint("n", n)).Enrolment}
}

func (c clerk) key(n int) ledger.Key { return c.nodeInfo(n).Enrolment.Key }

func (c clerk) admit(n int) state.Change {
	return state.Change{Kind: state.Admit, NodeInfo: c.nodeInfo(n)}
}

func (c clerk) cancel(n int) state.Change { return state.Change{Kind: state.Cancel, Node: c.key(n)} }

func (c clerk) release(n int) state.Change { return state.Change{Kind: state.Release, Node: c.key(n)} }

func (c clerk) replace(pairs ...int) state.Change {
	change := state.Change{Kind: state.Replace, AdminRequest: &ledger.AdminRequest{Operator: c.Operator.Enrolment, Unseen: 1}}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		change.Swaps = append(change.Swaps, state.Swap{Old: c.key(pairs[0]), New: c.key(pairs[1])})
	}
	return change
}

func (c clerk) succeed(nodes ...int) state.Change {
	var seats []ledger.Seat
	for _, n := range nodes {
		seats = append(seats, ledger.Seat{Node: c.key(n), Incarnation: 2})
	}
	return state.Change{Kind: state.Succeed, Matchmakers: ledger.NewGroup(seats...)}
}

// with makes a change whose operator, if it has one, has seen every action.
func with(r *state.Membership, change state.Change) (*state.Membership, error) {
	if change.AdminRequest != nil {
		change.AdminRequest.Unseen = r.Actions.Next()
	}
	return r.With(&change, ledger.Round{})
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
	c := newClerk()
	type changes = []state.Change
	renamed, rekeyed := c.admit(1), c.admit(6)
	renamed.NodeInfo.Enrolment.Name, rekeyed.NodeInfo.Enrolment.Name = "n6", "n1"
	for name, story := range map[string]struct {
		changes changes
		want    string // the sketch, or part of the last change's error
	}{
		"admit":                    {changes{c.admit(6), c.admit(6), c.admit(1)}, "PPPsss"},
		"admit a new name":         {changes{renamed}, "do not go together"},
		"admit a new key":          {changes{rekeyed}, "do not go together"},
		"replace two":              {changes{c.replace(1, 4, 2, 5)}, "llPPP"},
		"repeat, even overlapped":  {changes{c.replace(1, 4), c.release(1), c.replace(1, 4, 2, 5)}, "rlPPP"},
		"repeat after a later one": {changes{c.replace(1, 4), c.replace(4, 5), c.replace(1, 4)}, "lPPlP"},
		"replace back":             {changes{c.replace(1, 4), c.release(1), c.replace(4, 1)}, "PPPls"},
		"released stays released":  {changes{c.replace(1, 4), c.release(1), c.admit(1)}, "rPPPs"},
		"replace a spare":          {changes{c.replace(4, 5)}, "neither an acceptor"},
		"replace twice":            {changes{c.replace(1, 4), c.replace(1, 5)}, "neither an acceptor"},
		"replace by an acceptor":   {changes{c.replace(1, 4, 2, 3)}, "already an acceptor"},
		"replace by a stranger":    {changes{c.replace(1, 6)}, "only members"},
		"replace by itself":        {changes{c.replace(1, 1)}, "only once"},
		"replace in a chain":       {changes{c.replace(1, 4, 4, 5)}, "only once"},
		"cancel":                   {changes{c.replace(1, 4), c.cancel(1)}, "PPPws"},
		"cancel, and release":      {changes{c.replace(1, 4), c.cancel(1), c.release(4)}, "PPPss"},
		"cancel too late":          {changes{c.replace(1, 4), c.release(1), c.cancel(1)}, "not being replaced"},
		"cancel out of turn":       {changes{c.replace(1, 4), c.replace(4, 5), c.cancel(1)}, "cancel that first"},
		"cancel in turn":           {changes{c.replace(1, 4), c.replace(4, 5), c.cancel(4), c.cancel(1)}, "PPPww"},
		"release an acceptor":      {changes{c.release(1)}, "not a leaver"},
		"release a stranger":       {changes{c.release(6)}, "not a leaver"},
		"succeed twice":            {changes{c.succeed(1, 2, 4), c.succeed(1, 2, 5)}, "already has a successor"},
		"succeed with too few":     {changes{c.succeed(1, 2)}, "want 3 to"},
		"succeed with a stranger":  {changes{c.succeed(1, 2, 6)}, "not a member"},
		"unknown":                  {changes{{Kind: 99}}, "unknown kind"},
	} {
		membership, got := state.New(c.Genesis).Membership, ""
		for i, change := range story.changes {
			before := ledger.Marshal(membership)
			next, err := with(membership, change)
			if !bytes.Equal(before, ledger.Marshal(membership)) {
				t.Errorf("%s: a membership that may be shared was changed", name)
			}
			if i < len(story.changes)-1 || err == nil {
				check(t, err)
				membership, got = next, sketch(next)
			} else {
				got = err.Error()
			}
		}
		if !strings.Contains(got, story.want) {
			t.Errorf("%s: got %q, want %q", name, got, story.want)
		}
	}
}

func TestGenerationsAndKeepFromOnlyRise(t *testing.T) {
	c := newClerk()
	membership, last := state.New(c.Genesis).Membership, c.succeed(3, 4, 5)
	for i, change := range []state.Change{c.succeed(1, 2, 4), last, {Kind: state.Trim, KeepFrom: 9}, {Kind: state.Trim, KeepFrom: 5}} {
		var err error
		membership, err = membership.With(&change, ledger.Round{Generation: ledger.Generation(i)})
		check(t, err)
	}
	if membership.Generation != 2 || membership.Matchmakers.Hash() != last.Matchmakers.Hash() || membership.KeepFrom != 9 {
		t.Errorf("generation %d, keeping from %d", membership.Generation, membership.KeepFrom)
	}
}

func TestNoChangesLoseOrAddARole(t *testing.T) {
	c, rng := newClerk(), rand.New(rand.NewPCG(1, 1))
	var changes []state.Change
	for n := 1; n <= 6; n++ {
		changes = append(changes, c.admit(n), c.cancel(n), c.release(n))
		for heir := 1; heir <= 6; heir++ {
			changes = append(changes, c.replace(n, heir), c.replace(n, heir, 1+rng.IntN(6), 1+rng.IntN(6)))
		}
	}
	membership := state.New(c.Genesis).Membership
	for range 20_000 {
		if next, err := with(membership, changes[rng.IntN(len(changes))]); err == nil {
			membership = next
		}
		if len(membership.Keys((*state.Member).HasRole)) != 3 || strings.Count(sketch(membership), "P") != 3 {
			t.Fatalf("the membership is %s", sketch(membership))
		}
	}
}

func TestANewcomerIsListedWhereItsLeaverWas(t *testing.T) {
	c := newClerk()
	membership := state.New(c.Genesis).Membership
	for _, step := range []struct {
		change state.Change
		want   string
	}{
		{c.replace(1, 5), "n5 n2 n3"},
		{c.release(1), "n5 n2 n3"},
		{c.replace(5, 4), "n4 n2 n3"},
		{c.cancel(5), "n5 n2 n3"},
		{c.release(4), "n5 n2 n3"},
		{c.replace(2, 4), "n5 n4 n3"},
	} {
		var err error
		if step.change.AdminRequest != nil {
			step.change.AdminRequest.Unseen = membership.Actions.Next()
		}
		if membership, err = membership.With(&step.change, ledger.Round{}); err != nil {
			t.Fatal(err)
		}
		var names []string
		for _, m := range membership.Acceptors() {
			names = append(names, m.Name())
		}
		if got := strings.Join(names, " "); got != step.want {
			t.Fatalf("the acceptors are %s, want %s", got, step.want)
		}
	}
}
