package recovery

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestOrphansNamesTheBlocksBelowAFoldersFirst(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	beyondHole := t.TempDir()
	f, err := openFolder(beyondHole, l.ID)
	check(t, err)
	check(t, f.save(l.Lineage, l.Span(9, 10)))
	check(t, f.Close())
	for _, filled := range []bool{false, true} {
		o := orphansOf(t, l, plan)
		check(t, o.AddFolder(beyondHole))
		if filled {
			check(t, o.AddFolder(survivor{top: 8}.write(t, l, snapshot)))
		}
		_, err := o.List(t.Context())
		if check(t, err); strings.Contains(strings.Join(o.Gaps(), ""), "block 8") == filled {
			t.Errorf("given block 8 (%v), the gaps are %q", filled, o.Gaps())
		}
	}
}

func TestAnAnchorProvesItsChartersBase(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{top: 7}.write(t, l, snapshot)
	l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
	anchored := audit.Record{Charter: l.Anchor()}
	var given Evidence
	given.Add(anchored)
	d, err := draftGiven(t, l, given, dir)
	if check(t, err); d.Proved.Height != 10 || d.Forked {
		t.Errorf("block %d is proved, and forked is %v", d.Proved.Height, d.Forked)
	}
	o := orphansOf(t, l, signed(t, l, d))
	o.AddRecord(anchored)
	if _, err := o.List(t.Context()); err != nil || len(o.Gaps()) == 0 {
		t.Errorf("orphans names no gap: %v", err)
	}
}

func TestAfterAForkASupersededBlockIsListedThoughNoSourceCertifiesIt(t *testing.T) {
	_, other, dir := superseding(t)
	for forked, want := range map[bool]int{false: 0, true: 2} {
		draft := draftFrom(t, other, "", dir)
		draft.Forked = forked
		o := orphansOf(t, other, signed(t, other, draft))
		check(t, o.AddFolder(dir))
		if list, err := o.List(t.Context()); err != nil || len(list) != want {
			t.Errorf("after a fork (%v), it lists %d entries: %v", forked, len(list), err)
		}
	}
}

func TestRotInTheLastBlockCostsOnlyThatBlock(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("sound")
	l.Append("rotten")
	eachRot(t, l, new(state.Snapshot), func(t *testing.T, rotten func() string) {
		if base := planFrom(t, l, rotten()).Base().Height; base != 2 {
			t.Errorf("the base is block %d", base)
		}
	}, "certificate")
}

func TestASearchForAForkThatIsCutShortIsToldToReaders(t *testing.T) {
	l, _ := sample()
	_, address := newArchive(t, l, l.Span(1, 10))
	for searchFor, want := range map[time.Duration]ledger.Height{-time.Second: 10, time.Hour: 0, 0: 0} {
		survivors := openArchived(t, l, address)
		survivors.Search.For = searchFor
		d, err := survivors.Draft(t.Context(), false)
		if check(t, err); d.Damage.Unsearched != want {
			t.Errorf("given %v, it has not searched through block %d", searchFor, d.Damage.Unsearched)
		}
		if proof := signed(t, l, d).Recovery.Signed.Proof; len(proof) > 0 != (want > 0) {
			t.Errorf("given %v, the recovery's word of a fork is %q", searchFor, proof)
		}
	}
}

func TestNoFileIsSharedWhileTheLogCanGoBackToTheEarlierRelease(t *testing.T) {
	useFaultyDisks(t)
	l := ledgertest.NewAt(ledger.FirstProtocol, 1, 3, 0)
	l.Append("kept")
	l.Append("given up")
	dir := survivor{3, []ledger.Height{3}}.write(t, l, new(state.Snapshot))
	outcome, err := planFrom(t, l, dir).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	for name := range contentsOf(t, outcome.SetAside) {
		old, _ := os.Stat(name)
		if now, err := os.Stat(strings.Replace(name, outcome.SetAside, dir, 1)); err == nil && os.SameFile(old, now) {
			t.Errorf("%s is shared", name)
		}
	}
	wantBlocks(t, l, dir, 2)
}
