package recovery

import (
	"errors"
	"strings"
	"testing"

	"example.com/kestrel/audit"
)

// A client keeps only its highest commit for good, and that may be of an empty block. The kept branch is the longer.
func TestTheAncestorsOfAnAbandonedBranchAreNamedIfNoSourceHasThem(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	other := l.Fork()
	other.Append("acknowledged")
	other.Append()
	l.Append("in its place", "and another")
	survivors, err := Open(t.Context(), l.Genesis, []string{survivor{top: 11}.write(t, l, snapshot)}, nil)
	check(t, err)
	draft, err := survivors.Draft(t.Context(), false)
	check(t, errors.Join(err, survivors.Close()))
	draft.Forked = true
	plan := signed(t, l, draft)
	for _, folderGiven := range []bool{false, true} {
		o := orphansOf(t, l, plan)
		learn(o.lineage, plan.Charters)
		o.AddRecord(audit.Record{Commit: other.Commit(12, 12)})
		if folderGiven {
			check(t, o.AddFolder(survivor{top: 11}.write(t, other, snapshot)))
		}
		list, err := o.List(t.Context())
		check(t, err)
		if named := strings.Contains(strings.Join(o.Gaps(), ""), "block 11"); named == folderGiven || len(list)+len(o.Gaps()) != 1 {
			t.Errorf("given the folder (%v), it lists %d entries, and the gaps are %q", folderGiven, len(list), o.Gaps())
		}
	}
}
