package recovery

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample has an entry in each of blocks 2 to 5 and 7 to 10, and a checkpoint at block 6.
func sample() (*ledgertest.Log, *state.Snapshot) {
	l := ledgertest.New(1, 3, 0)
	for range 4 {
		l.Append("before")
	}
	snapshot := l.Checkpoint()
	for range 4 {
		l.Append("after")
	}
	return l, snapshot
}

// A survivor is a data folder that has committed up to top, and lacks the bodies of some blocks.
type survivor struct {
	top   ledger.Height
	lacks []ledger.Height
}

func (s survivor) write(t *testing.T, l *ledgertest.Log, snapshot *state.Snapshot) string {
	dir := filepath.Join(t.TempDir(), "data")
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.FillCharters(l.Charters...))
	for h := ledger.Height(1); h <= s.top; h++ {
		b := l.Block(h).Block
		if slices.Contains(s.lacks, h) {
			b = b.Outline()
		}
		outlines, err := f.keep([]*ledger.Block{b})
		check(t, err)
		check(t, f.sync(chain.Write{Block: outlines[0]}, chain.Write{Commit: &ledger.Span{Blocks: outlines, Certificate: l.Certificate(h)}}))
		if h == snapshot.Height {
			check(t, f.sync(chain.Write{Snapshot: snapshot}))
		}
	}
	check(t, f.Close())
	return dir
}

func TestTheBaseIsTheLastBlockUpToWhichEveryPackSurvives(t *testing.T) {
	type heights = []ledger.Height
	for name, c := range map[string]struct {
		survivors []survivor
		base      ledger.Height
	}{
		"a whole disk":                   {[]survivor{{10, nil}}, 10},
		"a hole after the checkpoint":    {[]survivor{{10, heights{9}}}, 8},
		"a hole before the checkpoint":   {[]survivor{{10, heights{4}}}, 3},
		"holes that another disk fills":  {[]survivor{{10, heights{3, 8}}, {9, heights{4, 9}}}, 10},
		"a hole that no other disk does": {[]survivor{{5, nil}, {10, heights{3, 8}}}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			l, snapshot := sample()
			var dirs []string
			for _, s := range c.survivors {
				dirs = append(dirs, s.write(t, l, snapshot))
			}
			plan := planFrom(t, l, dirs...)
			if plan.Base().Height != c.base {
				t.Fatalf("the base is block %d", plan.Base().Height)
			}
			// The holder must end with every block up to the base, whole, and nothing above.
			_, err := plan.Apply(l.Genesis, l.Seat(0).Node, plan.Holder, t.TempDir())
			check(t, err)
			f, err := openExisting(plan.Holder, l.ID)
			check(t, err)
			defer f.Close()
			if held := f.Inventory().Held; !slices.Equal(held, blockstore.Ranges{{Low: 1, High: c.base}}) || f.era != 1 {
				t.Fatalf("it holds %v, in era %d", held, f.era)
			}
			for h := ledger.Height(1); h <= c.base; h++ {
				if b, err := f.ReadBlock(h); err != nil || b.Header != l.Block(h).Header || !withBodies(b, f).Whole() {
					t.Errorf("block %d is not there whole: %v", h, err)
				}
			}
		})
	}
}

func planFrom(t *testing.T, l *ledgertest.Log, dirs ...string) *Plan {
	t.Helper()
	return signed(t, l, draftOfFolders(t, l, dirs...))
}

func draftOfFolders(t *testing.T, l *ledgertest.Log, dirs ...string) *Draft {
	t.Helper()
	survivors, err := Open(t.Context(), l.Genesis, dirs, nil)
	check(t, err)
	draft, err := survivors.Draft(t.Context(), false)
	check(t, err)
	check(t, survivors.Close())
	return draft
}

func signed(t *testing.T, l *ledgertest.Log, draft *Draft, revoked ...ledger.Key) *Plan {
	t.Helper()
	choice := Choice{Root: l.Genesis.Root, Revoke: revoked, Drawn: map[ledger.Key]ledger.Incarnation{}}
	for _, m := range draft.Membership.Members {
		choice.Drawn[m.Key()] = enrol.NewIncarnation()
		choice.Nodes = append(choice.Nodes, m.NodeInfo)
	}
	plan, err := draft.Sign(l.RecoveryKey, choice)
	check(t, err)
	return plan
}

func TestSurvivorsMustBeOfOneBranch(t *testing.T) {
	l, snapshot := sample()
	other := l.Fork()
	l.Append("this")
	other.Append("that")
	dirs := []string{survivor{top: 11}.write(t, l, snapshot), survivor{top: 11}.write(t, other, snapshot)}
	if _, err := Open(t.Context(), l.Genesis, dirs, nil); err == nil || !strings.Contains(err.Error(), "different branches") {
		t.Errorf("opening both: %v", err)
	}
}

func TestDeclaringPacksLostKeepsTheRest(t *testing.T) {
	l, snapshot := sample()
	survivors, err := Open(t.Context(), l.Genesis, []string{survivor{10, []ledger.Height{3, 8}}.write(t, l, snapshot)}, nil)
	check(t, err)
	defer survivors.Close()
	draft, err := survivors.Draft(t.Context(), true)
	check(t, err)
	if draft.Base().Height != 10 || !slices.Equal(draft.Lost, blockstore.Ranges{{Low: 3, High: 3}, {Low: 8, High: 8}}) {
		t.Errorf("the base is block %d, and %v are lost", draft.Base().Height, draft.Lost)
	}
}

// Taking the switch for the end of the log would give up every entry after it.
func TestAnOldProgramPlansNoRecoveryOfASwitchedLog(t *testing.T) {
	l := ledgertest.New(1, 1, 0)
	l.Append("before")
	node := l.Nodes[0]
	l.Change(l.Admission(state.NodeInfo{Enrolment: node.Enrolment, Protocol: ledger.LatestProtocol + 1}, node.Private))
	before := l.Head().Height
	operator := l.Enrol(ledger.RoleOperator, "own")
	operator.Enrolment.Hospital = node.Enrolment.Hospital
	operator.Enrolment = operator.Enrolment.Sign(l.Root)
	for p := ledger.FirstProtocol; p <= ledger.LatestProtocol; p++ {
		l.Change(l.Request(operator, ledger.Upgrading(p+1)))
	}
	l.Append("after")

	_, address := newArchive(t, l, l.Span(1, before), l.Span(before+1, l.Head().Height))
	survivors, err := Open(t.Context(), l.Genesis, nil, []string{address})
	check(t, err)
	defer survivors.Close()
	if _, err := survivors.Draft(t.Context(), false); !errors.Is(err, ledger.ErrOldProgram) {
		t.Errorf("from the archive: got %v", err)
	}
	dir := survivor{top: l.Head().Height}.write(t, l, new(state.Snapshot))
	if _, err := Open(t.Context(), l.Genesis, []string{dir}, nil); !errors.Is(err, ledger.ErrOldProgram) {
		t.Errorf("from a folder: got %v", err)
	}
}
