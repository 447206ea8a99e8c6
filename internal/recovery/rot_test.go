package recovery

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// eachRot runs a test for each record of a block, but for those that are named. Rotten gives a folder that claims the whole log, and in which that record of block 3 has rotted.
func eachRot(t *testing.T, l *ledgertest.Log, snapshot *state.Snapshot, test func(t *testing.T, rotten func() string), but ...string) {
	useFaultyDisks(t)
	for name, c := range map[string]struct {
		where  string
		needle []byte
	}{
		"body":        {packstore.Dir, l.Block(3).Packs[0].Body},
		"outline":     {disk.SegmentsDir, l.Block(3).Packs[0].BodyHash[:]},
		"certificate": {disk.SegmentsDir, ledger.Marshal(new(l.Certificate(3)))},
	} {
		if slices.Contains(but, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			test(t, func() string {
				dir := claimingAll(t, l, snapshot)
				rot(t, filepath.Join(dir, c.where), c.needle)
				return dir
			})
		})
	}
}

func claimingAll(t *testing.T, l *ledgertest.Log, snapshot *state.Snapshot) string {
	dir := survivor{top: l.Head().Height}.write(t, l, snapshot)
	markWhole(t, l, dir)
	return dir
}

// wantSound is wantWhole, and requires every certificate too.
func wantSound(t *testing.T, l *ledgertest.Log, dir string) {
	t.Helper()
	wantWhole(t, l, dir, l.Head().Height)
	f, err := openExisting(dir, l.ID)
	check(t, err)
	defer f.Close()
	for h := ledger.Height(1); h <= l.Head().Height; h++ {
		if _, err := f.Read(h, 1); err != nil {
			t.Errorf("block %d: %v", h, err)
		}
	}
}

func TestRotBelowTheCheckpointIsNotKeptInSilence(t *testing.T) {
	l, snapshot := sample()
	eachRot(t, l, snapshot, func(t *testing.T, rotten func() string) {
		dir := rotten()
		if base := planFrom(t, l, dir).Base().Height; base != 2 {
			t.Errorf("the base is block %d, and block 3 has rotted", base)
		}
		survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil)
		check(t, err)
		draft, err := survivors.Draft(t.Context(), true)
		check(t, errors.Join(err, survivors.Close()))
		if draft.Base().Height != 10 || !slices.Equal(draft.Lost, blockstore.Ranges{{Low: 3, High: 3}}) {
			t.Errorf("the base is block %d, and %v are declared lost", draft.Base().Height, draft.Lost)
		}
	}, "certificate") // which loses nothing: see TestRotInWhatAFolderHasTwiceLosesNothing
}

func TestAPlanMendsRotInItsHolderFromAnotherFolder(t *testing.T) {
	l, snapshot := sample()
	eachRot(t, l, snapshot, func(t *testing.T, rotten func() string) {
		plan := planFrom(t, l, rotten(), claimingAll(t, l, snapshot))
		_, err := plan.Apply(l.Genesis, l.Seat(0).Node, plan.Holder, t.TempDir())
		check(t, err)
		wantSound(t, l, plan.Holder)
	})
}

func TestHistoryMendsRotInTheFolderThatItIsCopiedTo(t *testing.T) {
	l, snapshot := sample()
	eachRot(t, l, snapshot, func(t *testing.T, rotten func() string) {
		plan := planFrom(t, l, claimingAll(t, l, snapshot))
		dir := rotten()
		_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir(), plan.Holder)
		check(t, err)
		wantSound(t, l, dir)
	})
}

func TestARecoveryNamesRotAmongTheBlocksThatTheLogHadTrimmed(t *testing.T) {
	l, snapshot := trimmed()
	eachRot(t, l, snapshot, func(t *testing.T, rotten func() string) {
		if missing := draftFrom(t, l, "", rotten()).Damage.Missing; !slices.Equal(missing, blockstore.Ranges{{Low: 3, High: 3}}) {
			t.Errorf("it says that %v are missing", missing)
		}
	}, "certificate") // which loses nothing: see TestOldBlocksThatOnlyASalvageCanReadReachTheEra
}

// Only a running node counts its whole blocks, so a folder that a restore has just written claims none.
func TestARecoveryFindsOldEntriesThatAFolderHasNotCounted(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := trimmed()
	if missing := draftFrom(t, l, "", survivor{top: l.Head().Height}.write(t, l, snapshot)).Damage.Missing; len(missing) > 0 {
		t.Errorf("it says that %v are missing", missing)
	}
}
