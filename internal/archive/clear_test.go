package archive

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestASnapshotOrRecordsInTheClearAreRefusedAndReportedIfNoHonestNodeStoredThem(t *testing.T) {
	keyAt := func(height ledger.Height, age time.Duration) state.Sealing {
		return state.Sealing{ArchiveKeys: []ledger.Hash{{1}}, ClearUntil: 1, LogKeys: []state.LogKey{{}, {Height: height, Time: uint64(time.Now().Add(-age).UnixMilli())}}}
	}
	for name, c := range map[string]struct {
		sealing            state.Sealing
		certified, refused bool
	}{
		"founded sealed":           {state.Sealing{ArchiveKeys: []ledger.Hash{{1}}}, true, true},
		"sealed by files, later":   {state.Sealing{ArchiveKeys: []ledger.Hash{{1}}}, false, false},
		"sealed before the object": {keyAt(2, 2*clearClockSlack), false, true},
		"sealed after the object":  {keyAt(100, 0), true, false},
		"not sealed again yet":     {state.Sealing{InDoubt: true}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSample(t, "file://"+t.TempDir()).fill(40)
			snapshot := s.log.Checkpoint()
			s.store(s.log, 41, 41)
			check(t, s.PutSnapshot(t.Context(), marker, 0, snapshot))
			check(t, s.PutRecords(t.Context(), Records, [][]byte{[]byte("who read whose chart")}))
			snapshots, err := s.reader().Snapshots(t.Context())
			check(t, err)
			records, err := s.ListRecords(t.Context(), Records, Name{}, 1)
			check(t, err)

			set := SetOf(map[string]*Archive{"main": s.Archive}, func() *state.Membership { return &state.Membership{Sealing: c.sealing} })
			set.UseKeys(newSealingKeys())
			set.RefuseClear(c.certified)
			_, ofSnapshot := s.reader().Snapshot(t.Context(), snapshots[0])
			_, ofRecords := s.GetRecords(t.Context(), Records, records[0])
			for _, err := range []error{ofSnapshot, ofRecords} {
				if (err != nil) != c.refused || c.refused && !errors.Is(err, ErrDamaged) {
					t.Errorf("a read gives %v", err)
				}
			}
			if said := strings.Join(set.ClearProblems(), ""); strings.Contains(said, records[0].path(Records)) != c.refused {
				t.Errorf("the node says %q", said)
			}
			check(t, s.PutRecords(t.Context(), Records, [][]byte{[]byte("sealed, and read back")}))
		})
	}
}

func TestAPartOfTheIndexInTheClearIsReportedAndStoredAgainSealed(t *testing.T) {
	withShelf(t, func(s *shelved) {
		check(s.T, s.keep())
		s.membership.Sealing.ArchiveKeys = []ledger.Hash{{1}}
		s.set.UseKeys(newSealingKeys())
		s.set.RefuseClear(true)
		check(s.T, s.Keep(s.Context(), s.Stretch, s.Part, func() ([]byte, error) { return nil, errors.New("no node has it") }))
		for name := range s.dirs {
			if again, err := os.ReadFile(s.file(name, 1)); err != nil || !s.set.Store(name).isSealed(Index, again) {
				s.Errorf("the store %s has no sealed copy: %v", name, err)
			}
		}
		if said := s.set.ClearProblems(); len(said) != len(s.dirs) {
			s.Errorf("the node says %q", said)
		}
		s.wantRows()
	})
}
