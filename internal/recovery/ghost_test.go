package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// haunted is sample, with a branch that ends in a ghost: a block that was certified, and that the log went on without.
// A ghost above block 6 is a checkpoint, and has a snapshot.
func haunted(at ledger.Height) (l, ghost *ledgertest.Log, snapshot, ghostSnapshot *state.Snapshot) {
	l = ledgertest.New(1, 3, 0)
	for h := ledger.Height(2); h <= 10; h++ {
		if h == at {
			ghost = l.Fork()
			if at > 6 {
				ghostSnapshot = ghost.Checkpoint()
			} else {
				ghost.Append("never ordered")
			}
		}
		if h == 6 {
			snapshot = l.Checkpoint()
		} else {
			l.Append("ordered")
		}
	}
	return l, ghost, snapshot, ghostSnapshot
}

var marker = ledger.Hash{1}

func newArchive(t *testing.T, l *ledgertest.Log, segments ...*ledger.Span) (*archive.Archive, string) {
	address := "file://" + t.TempDir()
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	for _, span := range segments {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	return a, address
}

// draftFrom takes the addresses of any number of stores, with spaces between them.
func draftFrom(t *testing.T, l *ledgertest.Log, address string, dirs ...string) *Draft {
	t.Helper()
	survivors, err := Open(t.Context(), l.Genesis, dirs, strings.Fields(address))
	check(t, err)
	defer survivors.Close()
	draft, err := survivors.Draft(t.Context(), false)
	check(t, err)
	return draft
}

func wantWholeLog(t *testing.T, l *ledgertest.Log, p *Plan) {
	t.Helper()
	if *p.Base() != l.Head().Header {
		t.Fatalf("the base is %v, and the survivors have every block of the log, up to %v", p.Base().Tip(), l.Head().Height)
	}
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		for _, b := range span.Blocks {
			if b.Header != l.Block(b.Height).Header {
				t.Errorf("the plan's block %d is a ghost", b.Height)
			}
		}
	}
}

// Any node can put a segment in the archive. One that ends lower is found first.
func TestAnArchivedGhostIsInNoPlan(t *testing.T) {
	for name, at := range map[string]ledger.Height{"before the checkpoint": 4, "as a later checkpoint": 8} {
		t.Run(name, func(t *testing.T) {
			l, ghost, snapshot, ghostSnapshot := haunted(at)
			a, address := newArchive(t, l, l.Span(1, at-1), l.Span(at, 10), ghost.Span(at, at))
			check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
			if ghostSnapshot != nil {
				check(t, a.PutSnapshot(t.Context(), marker, 0, ghostSnapshot))
			}
			t.Run("with the archive alone", func(t *testing.T) { wantWholeLog(t, l, &draftFrom(t, l, address).Plan) })
			t.Run("with a folder", func(t *testing.T) {
				wantWholeLog(t, l, &draftFrom(t, l, address, survivor{10, []ledger.Height{4}}.write(t, l, snapshot)).Plan)
			})
		})
	}
}

// The log goes on without a ghost by opening a later round below it. The ghost may still reach as high as the archive does, or higher.
func TestAGhostAtTheArchivesEndDisplacesNothing(t *testing.T) {
	for name, ghosts := range map[string]int{"as high": 2, "higher": 5} {
		for seed := range uint64(4) { // segments that end alike are listed by their hashes
			// A repeated name would get a "#", which would cut the archive's address short.
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				l := ledgertest.New(seed, 3, 0)
				l.Append("ordered")
				ghost, parted := l.Fork(), l.Head().Height
				for range ghosts {
					ghost.Append("never ordered")
				}
				l.Open(l.ByPromises(l.Seat(1), l.Group(0, 1, 2)))
				l.Append("cancelled")
				_, address := newArchive(t, l, l.Span(1, parted), l.Span(parted+1, l.Head().Height), ghost.Span(parted+1, ghost.Head().Height))
				survivors, err := Open(t.Context(), l.Genesis, nil, strings.Fields(address))
				check(t, err)
				draft, err := survivors.Draft(t.Context(), false)
				check(t, err)
				wantWholeLog(t, l, &draft.Plan)
				if ghost.Head().Height > l.Head().Height && survivors.Top != ghost.Head().Header {
					t.Errorf("the operator is not told of the longer branch: the top is %v", survivors.Top.Tip())
				}
			})
		}
	}
}

// A ghost that follows all that the archive has of the log cannot be told from a true block, and becomes the base.
// That costs nothing more than the recovery does: what was archived stays, and each later receipt is known to be given up.
func TestAGhostBeyondTheArchivesEndCostsNoArchivedEntry(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("ordered")
	ghost, end := l.Fork(), l.Head().Height
	ghost.Append("certified, and then left out")
	l.Open(l.ByPromises(l.Seat(1), l.Group(0, 1, 2)))
	l.Append("acknowledged, and never archived")
	_, address := newArchive(t, l, l.Span(1, end), ghost.Span(end+1, end+1))
	draft := draftFrom(t, l, address)
	wantWholeLog(t, ghost, &draft.Plan)

	lineage := l.Lineage.Branch()
	check(t, lineage.AddRecovery(&signed(t, l, draft).Recovery.Signed))
	for h := ledger.Height(1); h <= l.Head().Height; h++ {
		if err := lineage.JudgeCommit(l.Commit(h, h)); errors.Is(err, ledger.ErrOverridden) != (h > end) {
			t.Errorf("the archive has the log up to block %d, and block %d is judged: %v", end, h, err)
		}
	}
}

// After a fork, the folders say which branch is to be kept.
func TestTheArchiveDoesNotChooseTheBranch(t *testing.T) {
	l, other, snapshot, _ := haunted(8)
	for range 4 {
		other.Append("given up")
	}
	later := other.Checkpoint()
	a, address := newArchive(t, l, other.Span(1, later.Height))
	check(t, a.PutSnapshot(t.Context(), marker, 0, later))
	wantWholeLog(t, l, &draftFrom(t, l, address, survivor{top: 10}.write(t, l, snapshot)).Plan)
}

// A plan passes through many hands.
func TestNoGhostCanBeSlippedIntoASignedPlan(t *testing.T) {
	l, ghost, snapshot, _ := haunted(4)
	plan := planFrom(t, l, survivor{10, []ledger.Height{2}}.write(t, l, snapshot), survivor{10, []ledger.Height{3}}.write(t, l, snapshot))
	_, err := plan.Check(l.Genesis)
	check(t, err)
	plan.Earlier = append(plan.Earlier, *ghost.Span(4, 4))
	if _, err := plan.Check(l.Genesis); err == nil {
		t.Error("the plan passes its check")
	}
}

// Segments are uploaded side by side, so an archive often has a gap near its end. A liar can also make one, with a true segment from further on.
func TestAGapInTheArchiveLetsNoGhostIn(t *testing.T) {
	for name, laterRound := range map[string]bool{"in one round": false, "before a later round": true} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.New(1, 3, 0)
			l.Append("ordered")
			ghost, parted := l.Fork(), l.Head().Height
			ghost.Append("never ordered")
			if laterRound {
				l.Open(l.ByPromises(l.Seat(1), l.Group(0, 1, 2)))
			}
			for l.Head().Height < 20 {
				l.Append("ordered")
			}
			archived := l.Fork()
			for l.Head().Height < 40 {
				l.Append("never archived")
			}
			_, address := newArchive(t, l, l.Span(1, parted), l.Span(parted+1, 20), ghost.Span(1, parted+1), l.Span(33, 33), l.Span(40, 40))
			wantWholeLog(t, archived, &draftFrom(t, l, address).Plan)
		})
	}
}

// The only folder is of a node that committed a ghost. The folders choose the branch, but the operator must know that there is a choice.
func TestTheOperatorIsToldOfAnArchivedBranchThatIsNoLonger(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("ordered")
	ghost := l.Fork()
	ghost.Append("never ordered")
	l.Append("cancelled")
	_, address := newArchive(t, l, l.Span(1, 3))
	for _, kept := range []*ledgertest.Log{ghost, l} {
		survivors, err := Open(t.Context(), l.Genesis, []string{survivor{top: 3}.write(t, kept, new(state.Snapshot))}, strings.Fields(address))
		check(t, err)
		draft, err := survivors.Draft(t.Context(), false)
		check(t, errors.Join(err, survivors.Close()))
		wantWholeLog(t, kept, &draft.Plan)
		if told := survivors.Rival != nil; told != (kept == ghost) {
			t.Errorf("the base is a ghost: %v; the operator is told of another branch: %v", kept == ghost, told)
		}
	}
}
