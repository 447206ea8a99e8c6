package recovery

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/givenup"
	"example.com/kestrel/ledger"
)

// withPending adds blocks to a folder, and no commit, as a crash leaves them.
func withPending(t *testing.T, l *ledgertest.Log, dir string, blocks ...*ledger.Block) string {
	f, err := openFolder(dir, l.ID)
	check(t, err)
	outlines, err := f.keep(blocks)
	check(t, err)
	for _, b := range outlines {
		check(t, f.sync(chain.Write{Block: b}))
	}
	check(t, f.Close())
	return dir
}

func wantFates(t *testing.T, o *Orphans, want ...Fate) {
	t.Helper()
	var fates []Fate
	for _, orphan := range o.found {
		fates = append(fates, orphan.Fate)
	}
	if slices.Sort(fates); !slices.Equal(fates, want) {
		t.Errorf("the fates are %v, and not %v", fates, want)
	}
}

func TestEntriesOfPendingBlocksAreListed(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := withPending(t, l, survivor{top: 7}.write(t, l, snapshot), l.Block(8).Block, l.Block(9).Block, l.Block(10).Block)
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 8}.write(t, l, snapshot)))
	o.kept[l.Block(7).Hash()] = true
	check(t, o.AddFolder(dir))
	if wantFound(t, o, l, 9, 10); o.pendingFrom != l.Block(9).First {
		t.Errorf("it would search the log from position %d", o.pendingFrom)
	}
	wantFates(t, o, Uncertified, Uncertified)

	check(t, o.AddFolder(survivor{top: 9}.write(t, l, snapshot)))
	check(t, o.AddFolder(dir))
	wantFates(t, o, Lost, Uncertified)
}

func TestAPendingBlockThatGivesNoEntriesIsNamed(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 9}.write(t, l, snapshot))
	forged := *l.Block(10).Block
	forged.Time++
	gaps := func(blocks ...*ledger.Block) string {
		o := orphansAfter(t, l, plan)
		for _, b := range blocks {
			check(t, o.AddFolder(withPending(t, l, survivor{top: 9}.write(t, l, snapshot), b)))
		}
		_, err := o.List(t.Context())
		check(t, err)
		return strings.Join(o.Gaps(), "\n")
	}
	for _, b := range []*ledger.Block{l.Block(10).Outline(), &forged} {
		if said := gaps(b); !strings.Contains(said, "pending block 10") {
			t.Errorf("its gaps are %q", said)
		}
	}
	if said := gaps(l.Block(10).Outline(), l.Block(10).Block); said != "" {
		t.Errorf("another folder has the body, and its gaps are %q", said)
	}
}

func TestAFolderThatStaysInPlaceSavesItsPendingBlocks(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	next := l.Fork()
	next.Append("of the new era")
	l.Append("acknowledged")
	l.Append("acknowledged too")
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	apply := func(dir string) Outcome {
		outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
		check(t, err)
		return outcome
	}
	if outcome := apply(withPending(t, l, survivor{top: 9}.write(t, l, snapshot), l.Block(10).Block)); outcome.Pending != "" {
		t.Errorf("the era keeps its pending block, and the outcome is %+v", outcome)
	}

	dir := withPending(t, l, survivor{top: 9}.write(t, l, snapshot), l.Block(10).Block, l.Block(11).Block, l.Block(12).Block)
	outcome := apply(dir)
	if outcome.SetAside != "" || outcome.Pending == "" || apply(dir).Pending != outcome.Pending {
		t.Fatalf("the outcome is %+v", outcome)
	}
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.save(next.Lineage, next.Span(11, 11))) // so the folder forgets its own block 11
	check(t, f.Close())
	for _, source := range []string{outcome.Pending, dir} {
		o := orphansAfter(t, l, plan)
		o.kept[next.Block(11).Hash()] = true
		check(t, o.AddFolder(source))
		wantFound(t, o, l, 11, 12)
	}
}

func TestAnEntryThatWasProposedTwiceIsListedOnce(t *testing.T) {
	l, _ := sample()
	for _, fates := range [][2]Fate{{Uncertified, Lost}, {Lost, Uncertified}, {Uncertified, Uncertified}} {
		o := NewRemains(l.Genesis)
		order := ledger.Entry{Writer: "ward", Sequence: 1, Payload: []byte("warfarin")}
		o.add(6, order, fates[0], ledger.Round{})
		o.add(11, order, fates[1], ledger.Round{})
		list, err := o.List(t.Context())
		if check(t, err); len(list) != 1 || (list[0].Position == 6) != (fates[0] == Lost) {
			t.Errorf("of %v, it lists %d", fates, len(list))
		}
	}
}

// The next leader may propose it at an earlier position than the dead one did, and acknowledge it there.
func TestAnEntryThatWasProposedTwiceIsListedWhereTheLaterLeaderPutIt(t *testing.T) {
	l, _ := sample()
	o := NewRemains(l.Genesis)
	order := ledger.Entry{Writer: "ward", Sequence: 1, Payload: []byte("warfarin")}
	first := l.Head().Round
	next := first
	next.Generation++
	o.add(12, order, Uncertified, first)
	o.add(8, order, Uncertified, next)
	list, err := o.List(t.Context())
	if check(t, err); len(list) != 1 || list[0].Position != 8 {
		t.Errorf("it lists %d, and not only the one at position 8", len(list))
	}
}

// The node is started without the recovery, and follows the new era. It has no commit that would make it halt.
func TestANodeThatIsNotRecoveredSavesItsPendingEntries(t *testing.T) {
	faulty := useFaultyDisks(t)
	l, snapshot := sample()
	next := l.Fork()
	group := next.Group(0, 1, 2)
	next.Open(next.ByRecovery(nil, next.Seat(1), group, group))
	next.Append("of the new era")
	l.Append("acknowledged")
	l.Append("acknowledged too")
	plan := planFrom(t, l, survivor{top: 10}.write(t, l, snapshot))
	dir := withPending(t, l, survivor{top: 10}.write(t, l, snapshot), l.Block(11).Block, l.Block(12).Block)
	saved := givenup.Path(dir, 1)
	wantListed := func(source string) {
		t.Helper()
		o := orphansAfter(t, l, plan)
		o.kept[next.Block(12).Hash()] = true
		check(t, o.AddFolder(source))
		wantFound(t, o, l, 11, 12)
	}
	follow := func() error {
		f, err := openFolder(dir, l.ID)
		check(t, err)
		givenup.Guard(dir, disk.Options{FS: disks, Log: l.ID}, f.Store, f.packs, next.Lineage)
		return errors.Join(f.save(next.Lineage, next.Span(11, 12)), f.Close())
	}
	wantListed(dir)

	faulty.only = givenup.Prefix
	faulty.writesLeft.Store(0)
	if err := follow(); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), saved) {
		t.Fatalf("with no room to save them, it gave %v", err)
	}
	faulty.mend()
	check(t, follow())
	wantListed(dir)
	wantListed(saved)
}

func TestAPendingBlockThatHasRottedIsNamed(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 9}.write(t, l, snapshot)))
	o.read = func(context.Context, client.Query) iter.Seq2[client.Entry, error] {
		return func(func(client.Entry, error) bool) {}
	}
	dir := withPending(t, l, survivor{top: 9}.write(t, l, snapshot), l.Block(10).Block)
	rot(t, filepath.Join(dir, disk.SegmentsDir), l.Block(10).Signature[:])
	check(t, o.AddFolder(dir))
	if _, err := o.List(t.Context()); err != nil || len(o.Gaps()) != 1 || !strings.Contains(o.Gaps()[0], "pending block 10 is damaged") {
		t.Errorf("its gaps are %q: %v", o.Gaps(), err)
	}
	o.gaps = nil
	check(t, o.AddFolder(survivor{top: 10}.write(t, l, snapshot)))
	if _, err := o.List(t.Context()); err != nil || len(o.Gaps()) > 0 {
		t.Errorf("another folder has the block, and its gaps are %q: %v", o.Gaps(), err)
	}
}

// The log has discarded the position of an old folder's pending block.
func TestAnOldPendingBlockCastsNoDoubtOnLaterOrphans(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	o := orphansAfter(t, l, planFrom(t, l, survivor{top: 9}.write(t, l, snapshot)))
	o.read = func(_ context.Context, q client.Query) iter.Seq2[client.Entry, error] {
		return func(yield func(client.Entry, error) bool) {
			if first := l.Block(10).First; q.From < first {
				yield(client.Entry{}, &client.GoneError{First: first})
			}
		}
	}
	for h := ledger.Height(1); h <= 7; h++ {
		o.kept[l.Block(h).Hash()] = true
	}
	check(t, o.AddFolder(withPending(t, l, survivor{top: 7}.write(t, l, snapshot), l.Block(8).Block)))
	check(t, o.AddFolder(survivor{top: 10}.write(t, l, snapshot)))
	_, err := o.List(t.Context())
	check(t, err)
	wantFates(t, o, Lost, Unknown)
}
