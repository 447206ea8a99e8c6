package state_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func TestLinksBeyondAHoleStillFormTrees(t *testing.T) {
	type step struct {
		flags ledger.MarkFlags
		a, b  string
	}
	var six []step // with a, b and c, one key too many
	for _, key := range []string{"d", "e", "f", "g", "h", "i"} {
		six = append(six, step{joining, "a", key})
	}
	for name, c := range map[string]struct {
		before     []step
		lost       step
		beyond     []step
		neighbours int
	}{
		"the undo of a lost link":   {nil, step{joining, "a", "b"}, []step{{parting, "a", "b"}}, 0},
		"that, beside another link": {[]step{{joining, "a", "c"}}, step{joining, "a", "b"}, []step{{parting, "a", "b"}}, 1},
		"a link made twice, undone": {[]step{{joining, "a", "b"}}, step{parting, "a", "b"}, []step{{joining, "a", "b"}, {parting, "a", "b"}}, 0},
		"a ring":                    {[]step{{joining, "a", "b"}, {joining, "b", "c"}}, step{parting, "b", "c"}, []step{{joining, "a", "c"}}, 1},
		"a chart that is too large": {[]step{{joining, "a", "b"}, {joining, "b", "c"}}, step{parting, "b", "c"}, six, 6},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegistrar(t, 100)
			for _, s := range c.before {
				r.want("", s.flags, s.a, s.b)
			}
			carried := r.State.Clone()
			r.want("", c.lost.flags, c.lost.a, c.lost.b)
			for _, s := range c.beyond {
				r.want("", s.flags, s.a, s.b)
				carried.Overlook(r.Block(r.Head().Height))
			}
			linked := carried.Links.Neighbours(nil, pack.HashKey("a"), state.Latest)
			if len(linked) != c.neighbours {
				t.Errorf("a is linked to %d keys, want %d", len(linked), c.neighbours)
			}
		})
	}
}
