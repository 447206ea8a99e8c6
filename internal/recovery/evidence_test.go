package recovery

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

func evidenceOf(commits ...*ledger.Commit) (e Evidence) {
	for _, c := range commits {
		e.Add(audit.Record{Commit: c})
	}
	return e
}

func draftGiven(t *testing.T, l *ledgertest.Log, given Evidence, dirs ...string) (*Draft, error) {
	survivors, err := Open(t.Context(), l.Genesis, dirs, nil)
	check(t, err)
	defer survivors.Close()
	survivors.Given = given
	return survivors.Draft(t.Context(), false)
}

func TestWhatTheGivenEvidenceProvesIsKeptOrReported(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	early := l.Fork()
	early.Append("rival")
	l.Append("pending")
	l.Append("in no folder")
	forged := l.Commit(12, 12)
	forged.Certificate.Votes = forged.Certificate.Votes[:1]
	crashed := withPending(t, l, survivor{top: 10}.write(t, l, snapshot), l.Block(11).Block)
	committed := survivor{top: 11}.write(t, l, snapshot)
	for name, c := range map[string]struct {
		dir          string
		given        Evidence
		base, proved ledger.Height
		forked       bool
	}{
		"an old block":          {crashed, evidenceOf(l.Commit(3, 3)), 10, 10, false},
		"the pending block":     {crashed, evidenceOf(l.Commit(11, 11)), 11, 11, false},
		"a block that none has": {crashed, evidenceOf(l.Commit(11, 11), l.Commit(12, 12)), 11, 12, false},
		"a rival":               {committed, evidenceOf(early.Commit(11, 11)), 11, 11, true},
		"the folder's own":      {withKept(t, survivor{top: 10}.write(t, l, snapshot), forged, l.Commit(11, 11)), Evidence{}, 10, 11, false},
	} {
		d, err := draftGiven(t, l, c.given, c.dir)
		if check(t, err); d.Base().Height != c.base || d.Proved.Height != c.proved || d.Forked != c.forked {
			t.Errorf("given %s: the base is block %d, block %d is proved, and forked is %v", name, d.Base().Height, d.Proved.Height, d.Forked)
		}
	}
	if _, err := draftGiven(t, l, evidenceOf(forged), crashed); err == nil || !strings.Contains(err.Error(), "cannot be verified") {
		t.Errorf("given evidence that goes further and fails its check: %v", err)
	}
}

func TestADraftSaysWhetherAPlainStartWouldKeepMore(t *testing.T) {
	useFaultyDisks(t)
	l := ledgertest.New(1, 3, 0)
	l.Append("first")
	snapshot := l.Checkpoint()
	l.Nodes[1].Seat.Incarnation += 10
	l.Nodes[2].Seat.Incarnation += 20
	l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	l.Append("last")
	top := l.Head().Height
	l.Append("pending")
	acceptors := l.Lineage.Charter(l.Head().Charter).Acceptors
	folderOf := func(seat int, pending ...*ledger.Block) string {
		dir := withPending(t, l, survivor{top: top}.write(t, l, snapshot), pending...)
		f, err := openFolder(dir, l.ID)
		check(t, err)
		check(t, errors.Join(f.sync(chain.Write{HardState: safety.NewHardState(acceptors[seat].Incarnation)}), f.Close()))
		return dir
	}
	pending := l.Block(top + 1).Block
	for name, c := range map[string]struct {
		dirs  []string
		given Evidence
		want  bool
	}{
		"most folders":         {[]string{folderOf(0, pending), folderOf(1)}, Evidence{}, true},
		"two copies of one":    {[]string{folderOf(0, pending), folderOf(0, pending)}, Evidence{}, false},
		"nothing pending":      {[]string{folderOf(0), folderOf(1)}, Evidence{}, false},
		"with the certificate": {[]string{folderOf(0, pending), folderOf(1)}, evidenceOf(l.Commit(top+1, top+1)), false},
	} {
		d, err := draftGiven(t, l, c.given, c.dirs...)
		if check(t, err); d.Startable != c.want {
			t.Errorf("%s: startable is %v", name, d.Startable)
		}
	}
}

// A liar had blocks 11 and 12 acknowledged, and then others committed in their place.
func superseding(t *testing.T) (l, other *ledgertest.Log, dir string) {
	useFaultyDisks(t)
	l, snapshot := sample()
	other = l.Fork()
	other.Append("in its place")
	other.Append("in its place too")
	l.Append("acknowledged")
	l.Append("acknowledged too")
	dir = withPending(t, l, survivor{top: 10}.write(t, l, snapshot), blocksOf(l, 11, 12)...)
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, errors.Join(f.save(other.Lineage, other.Span(11, 12)), f.Close()))
	return l, other, dir
}

// orphansOf is orphansAfter, for a node that has linked the whole log.
func orphansOf(t *testing.T, l *ledgertest.Log, plan *Plan) *Orphans {
	o := orphansAfter(t, l, plan)
	for h := ledger.Height(1); h <= plan.Base().Height; h++ {
		o.kept[l.Block(h).Hash()] = true
	}
	return o
}

func TestABlockThatAForkSupersededIsFoundInTheJournal(t *testing.T) {
	for name, give := range map[string]func(*Orphans, string, *ledger.Commit){
		"a client's evidence": func(o *Orphans, _ string, c *ledger.Commit) { o.AddRecord(audit.Record{Commit: c}) },
		"the node's own":      func(_ *Orphans, dir string, c *ledger.Commit) { withKept(t, dir, c) },
		"its alarm": func(_ *Orphans, dir string, c *ledger.Commit) {
			check(t, os.Rename(filepath.Join(withKept(t, dir, c), kept.NodeFolder), filepath.Join(dir, forkdetector.Folder)))
		},
	} {
		l, other, dir := superseding(t)
		o := orphansOf(t, other, planFrom(t, other, dir))
		give(o, dir, l.Commit(12, 12))
		check(t, errors.Join(o.AddFolder(dir), o.addProved()))
		if len(o.found) != 2 || len(o.Gaps()) > 0 || o.from != l.Block(11).First {
			t.Errorf("given %s, it finds %d entries from position %d, and the gaps %q", name, len(o.found), o.from, o.Gaps())
		}
		wantFates(t, o, Lost, Lost)
	}
}

// Retention would drop them from its journal, and the folder is in use again.
func TestAFolderThatStaysInPlaceSavesWhatAForkSuperseded(t *testing.T) {
	l, other, dir := superseding(t)
	plan := planFrom(t, other, withKept(t, dir, l.Commit(12, 12)))
	outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	if check(t, err); outcome.SetAside != "" || outcome.Pending == "" {
		t.Fatalf("the outcome is %+v", outcome)
	}
	o := orphansOf(t, other, plan)
	check(t, o.AddFolder(outcome.Pending))
	wantFates(t, o, Uncertified, Uncertified)
}

func TestACommittedBlockThatNoSourceHasIsNamed(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{top: 9}.write(t, l, snapshot)
	o := orphansOf(t, l, planFrom(t, l, dir))
	o.AddRecord(audit.Record{Commit: l.Commit(9, 10)})
	check(t, o.AddFolder(dir))
	if _, err := o.List(t.Context()); err != nil || len(o.Gaps()) != 1 || !strings.Contains(o.Gaps()[0], "10") {
		t.Errorf("the gaps are %q: %v", o.Gaps(), err)
	}
}

// Era 1 followed a fork, and era 2 went back further. Only era 1's list shows which entries it gave up.
func TestEarlierListsTellWhichOrphansAreOld(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	survivors, err := Open(t.Context(), l.Genesis, []string{survivor{top: 7}.write(t, l, snapshot)}, nil)
	check(t, err)
	draft, err := survivors.Draft(t.Context(), false)
	check(t, errors.Join(err, survivors.Close()))
	draft.Forked = true
	plan := signed(t, l, draft)
	old := ledger.Entry{Writer: "old", Payload: []byte("order")}
	line, err := json.Marshal(Orphan{Fate: Lost, Entry: old})
	check(t, err)
	for _, listGiven := range []bool{false, true} {
		o := orphansAfter(t, l, plan)
		o.era, o.base = 2, l.Block(3).Header
		o.add(3, old, Lost, l.Head().Round)
		o.add(3, ledger.Entry{Writer: "new"}, Lost, l.Head().Round)
		if listGiven {
			check(t, o.AddList(bytes.NewReader(line)))
		}
		list, err := o.List(t.Context())
		if check(t, err); len(list) != 2 {
			t.Fatalf("it lists %d entries", len(list))
		}
		for _, orphan := range list {
			if orphan.Earlier != (orphan.Writer == "old" || !listGiven) {
				t.Errorf("given the list (%v), it has %+v", listGiven, *orphan)
			}
		}
	}
}

// A fork parts after block 5, in the middle of a round. The archive has lost all before block 9.
func forkedAndCutOff(t *testing.T) (l *ledgertest.Log, address, abandoned string) {
	useFaultyDisks(t)
	l = ledgertest.New(1, 3, 0)
	for range 4 {
		l.Append("shared")
	}
	old := l.Fork()
	for range 4 {
		old.Append("abandoned")
	}
	l.Append("kept")
	l.Append("kept too")
	for i := range l.Nodes {
		l.Nodes[i].Seat.Incarnation++
	}
	charter := l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2))
	l.Open(charter)
	for l.Head().Height < 11 {
		l.Append("of era 1")
	}
	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 11, Archive: marker}))
	snapshot := l.Checkpoint()
	a, address := newArchive(t, l, l.Span(9, l.Head().Height))
	check(t, errors.Join(a.PutRecovery(t.Context(), marker, charter.Recovery), a.PutSnapshot(t.Context(), marker, 1, snapshot)))
	return l, address, survivor{top: 9}.write(t, old, snapshot)
}

func TestBlocksThatAnAbandonedFolderMayShareAreNotCalledLost(t *testing.T) {
	l, address, abandoned := forkedAndCutOff(t)
	damage := draftFrom(t, l, address, abandoned).Damage
	if len(within(damage.Missing, blockstore.Ranges{{Low: 1, High: 5}})) > 0 || !damage.Missing.Has(7) || !damage.Missing.Has(8) {
		t.Errorf("the damage is %+v", damage)
	}
}

func TestHistoryOfAnAbandonedBranchIsNotAskedForAgain(t *testing.T) {
	l, address, abandoned := forkedAndCutOff(t)
	plan := signed(t, l, draftFrom(t, l, address))
	dir, keys := filepath.Join(t.TempDir(), "data"), t.TempDir()
	_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys)
	check(t, err)
	f, err := openFolder(dir, l.ID)
	check(t, err)
	commit := l.Commit(1, 10) // as the running node would fetch it
	check(t, errors.Join(f.FillEvidence(&blockstore.Evidence{Proposals: commit.Proposals, Certificates: []ledger.Certificate{l.Certificate(7), commit.Certificate}}), f.Close()))
	outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, keys, abandoned)
	if check(t, err); len(outcome.Uncopied) > 0 {
		t.Errorf("it says that %v were not copied", outcome.Uncopied)
	}
	wantBlocks(t, l, dir, 5)
}
