package recovery

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// threeRounds is sample, and then an entry in each of two more rounds. They open with blocks 11 and 13.
func threeRounds() (*ledgertest.Log, *state.Snapshot) {
	l, snapshot := sample()
	for range 2 {
		l.Open(l.ByYield(l.Seat(0), l.Charter().Acceptors))
		l.Append("later")
	}
	return l, snapshot
}

// journalCharters writes the charters as the core does, to the journal.
func journalCharters(t *testing.T, l *ledgertest.Log, dir string) {
	f, err := openFolder(dir, l.ID)
	check(t, err)
	for _, c := range l.Charters {
		check(t, f.sync(chain.Write{Charter: c}))
	}
	check(t, f.Close())
}

func rotCharter(t *testing.T, dir string, c *ledger.Charter) {
	rot(t, filepath.Join(dir, "evidence"), ledger.Marshal(c))
}

func zeroPlaces(t *testing.T, dir string) {
	for name, data := range contentsOf(t, filepath.Join(dir, "index")) {
		check(t, os.WriteFile(name, append([]byte(data[:disk.LabelBytes]), make([]byte, len(data)-disk.LabelBytes)...), 0o600))
	}
}

func rotCertificate(t *testing.T, l *ledgertest.Log, dir string, h ledger.Height) {
	rot(t, filepath.Join(dir, disk.SegmentsDir), ledger.Marshal(new(l.Certificate(h))))
}

// findDamage has a folder stop claiming what is damaged, as its node would have.
func findDamage(t *testing.T, l *ledgertest.Log, dir string) {
	f, err := openFolder(dir, l.ID)
	check(t, err)
	_, err = f.readBack(t.Context(), blockstore.Range{Low: 1, High: l.Head().Height})
	check(t, errors.Join(err, f.Close()))
}

// wantServed requires that a node could read every block, and every charter, from its folder.
func wantServed(t *testing.T, l *ledgertest.Log, dir string) {
	t.Helper()
	f, err := openFolder(dir, l.ID)
	check(t, err)
	defer f.Close()
	for h := ledger.Height(1); h <= l.Head().Height; h++ {
		if span, err := f.Read(h, 1); err != nil || !withBodies(span.Blocks[0], f).Whole() {
			t.Errorf("block %d is not there whole: %v", h, err)
		}
	}
	for _, c := range l.Charters {
		if f.CharterStore().Load(c.Hash()) == nil {
			t.Errorf("the charter of round %v is not there", c.Round)
		}
	}
}

func TestRotInWhatAFolderHasTwiceLosesNothing(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := threeRounds()
	for name, damage := range map[string]func(t *testing.T, dir string){
		"the index":                      zeroPlaces,
		"a charter":                      func(t *testing.T, dir string) { rotCharter(t, dir, l.Charters[len(l.Charters)-2]) },
		"the last charter":               func(t *testing.T, dir string) { rotCharter(t, dir, l.Charter()) },
		"an old certificate":             func(t *testing.T, dir string) { rotCertificate(t, l, dir, 3) },
		"the checkpoint's certificate":   func(t *testing.T, dir string) { rotCertificate(t, l, dir, 6) },
		"a new certificate":              func(t *testing.T, dir string) { rotCertificate(t, l, dir, 8) },
		"the certificate ending a round": func(t *testing.T, dir string) { rotCertificate(t, l, dir, 10) },
		"the last certificate":           func(t *testing.T, dir string) { rotCertificate(t, l, dir, 14) },
	} {
		test := func(t *testing.T, found bool) {
			dir := claimingAll(t, l, snapshot)
			journalCharters(t, l, dir)
			damage(t, dir)
			if found {
				findDamage(t, l, dir)
			}
			before := contentsOf(t, dir)
			plan := planFrom(t, l, dir)
			wantWholeLog(t, l, plan)
			other := filepath.Join(t.TempDir(), "data")
			_, err := plan.Apply(l.Genesis, l.Seat(1).Node, other, t.TempDir(), dir)
			check(t, err)
			wantServed(t, l, other)
			if !maps.Equal(contentsOf(t, dir), before) {
				t.Error("the survivor has been changed")
			}
			_, err = plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
			check(t, err)
			wantServed(t, l, dir)
		}
		t.Run(name, func(t *testing.T) { test(t, false) })
		t.Run(name+", which the node had found", func(t *testing.T) { test(t, true) })
	}
}

func TestAFolderThatIsBehindGivesTheCharterThatTheBestHasLost(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := threeRounds()
	best, behind := claimingAll(t, l, snapshot), survivor{top: 12}.write(t, l, snapshot)
	rotCharter(t, best, l.Charters[len(l.Charters)-2])
	rotCharter(t, behind, l.Charter()) // which it would not have had
	wantWholeLog(t, l, planFrom(t, l, best, behind))
}

// A node that was given its charters as history has none of them in its journals.
func TestACharterThatNoSurvivorHasCostsOnlyWhatFollowsIt(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := threeRounds()
	dir := claimingAll(t, l, snapshot)
	bundle := filepath.Join(dir, "evidence", charterstore.BundleFile)
	sound := contentsOf(t, dir)[bundle]
	rotCharter(t, dir, l.Charter())

	survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil)
	check(t, err)
	if _, err := survivors.Draft(t.Context(), false); !errors.Is(err, ErrNoBase) {
		t.Errorf("with nothing declared lost: %v", err)
	}
	draft, err := survivors.Draft(t.Context(), true)
	check(t, errors.Join(err, survivors.Close()))
	if draft.Base().Height != 12 || draft.Damage.Unverified == nil {
		t.Errorf("the base is block %d, and it says %v", draft.Base().Height, draft.Damage.Unverified)
	}
	_, err = signed(t, l, draft).Apply(l.Genesis, l.Seat(1).Node, filepath.Join(t.TempDir(), "data"), t.TempDir(), dir)
	check(t, err)

	// The runbook's cure is to append anyone's copy of the lineage.
	check(t, os.WriteFile(bundle, []byte(contentsOf(t, dir)[bundle]+sound), 0o600))
	wantWholeLog(t, l, planFrom(t, l, dir))
}

func TestOldBlocksThatOnlyASalvageCanReadReachTheEra(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	dir := claimingAll(t, l, snapshot)
	rotCertificate(t, l, dir, 3)
	draft := draftFrom(t, l, "", dir)
	if len(draft.Damage.Missing) > 0 {
		t.Errorf("it says that %v are missing", draft.Damage.Missing)
	}
	_, err := signed(t, l, draft).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), draft.History(draft.Damage)...)
	check(t, err)
	wantServed(t, l, dir)
}

func TestRotThatOnlyANodesOwnFolderHasIsNamedAndCanBeMended(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, claimingAll(t, l, snapshot))
	own, keys := claimingAll(t, l, snapshot), t.TempDir()
	for _, h := range []ledger.Height{3, 8} { // the plan carries the second
		rot(t, filepath.Join(own, packstore.Dir), l.Block(h).Packs[0].Body)
	}
	outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, own, keys)
	check(t, err)
	if !slices.Equal(outcome.Rotten, blockstore.Ranges{{Low: 3, High: 3}}) {
		t.Errorf("it says that %v have rotted", outcome.Rotten)
	}
	_, err = plan.Apply(l.Genesis, l.Seat(0).Node, own, keys, plan.Holder)
	check(t, err)
	wantServed(t, l, own)
}
