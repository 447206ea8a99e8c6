package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

func declaring(t *testing.T, l *ledgertest.Log, address string) *Draft {
	draft, err := openArchived(t, l, address).Draft(t.Context(), true)
	check(t, err)
	return draft
}

// startFrom applies a plan to a new folder, and returns the chain with which a node starts there.
func startFrom(t *testing.T, l *ledgertest.Log, plan *Plan) *chain.Chain {
	dir := filepath.Join(t.TempDir(), "data")
	_, err := plan.Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	store, found, err := blockstore.Open(dir, writeOptions(l.ID))
	check(t, err)
	t.Cleanup(func() { check(t, store.Close()) })
	ch, _ := chain.Open(ledger.NewLineage(l.Genesis), l.Member(l.Seat(0).Node).Private, 99, found)
	return ch
}

func TestARestoreGoesPastASegmentThatIsWhollyLost(t *testing.T) {
	for _, lost := range [][]archive.Kind{
		{archive.Outlines, archive.Bodies},
		{archive.Evidence, archive.Outlines, archive.Bodies},
	} {
		l, address := newHoledArchive(t, false, lost...)
		draft := declaring(t, l, address)
		hole := blockstore.Ranges{{Low: 7, High: 8}}
		if draft.Base().Height != 10 || !slices.Equal(draft.Lost, hole) || !slices.Equal(draft.Forgotten, hole) {
			t.Fatalf("without %v the base is block %d, %v are lost and %v forgotten", lost, draft.Base().Height, draft.Lost, draft.Forgotten)
		}
		ch := startFrom(t, l, signed(t, l, draft))
		if ch.Hash() != l.Block(10).Hash() || ch.Founding() == nil || !slices.Equal(ch.State().Frontier, l.State.Frontier) {
			t.Errorf("a node starts at block %d, with the frontier %v", ch.Height(), ch.State().Frontier)
		}
	}
}

func TestAForgottenWriterIsNeverNew(t *testing.T) {
	l, address := newHoledArchive(t, false, archive.Outlines, archive.Bodies)
	sessions := startFrom(t, l, signed(t, l, declaring(t, l, address))).State().Clone().Sessions
	if l.Block(10).End() != 8 {
		t.Fatalf("the log ends at %d", l.Block(10).End())
	}
	for id, expired := range map[string]bool{"undated": true, "ward@0": true, "ward@7": true, "ward@8": false} {
		_, err := sessions.Lookup(state.WriterOf(&ledger.Entry{Origin: "a hospital that wrote only in the hole", System: "ehr", Writer: id}))
		if errors.Is(err, state.ErrExpired) != expired {
			t.Errorf("the writer %s gives %v", id, err)
		}
	}
}

func TestARestoreGoesPastNoHoleUnlessLossesAreDeclared(t *testing.T) {
	l, address := newHoledArchive(t, false, archive.Outlines, archive.Bodies)
	if draft := draftFrom(t, l, address); draft.Base().Height != 6 || len(draft.Forgotten) > 0 {
		t.Errorf("the base is block %d", draft.Base().Height)
	}
}

// revokedAfterLosing revokes a key in block 11, loses the outlines of two blocks, and reports whether the restored log refuses the key.
func revokedAfterLosing(t *testing.T, low ledger.Height) bool {
	l, snapshot := sample()
	revoked := ledger.Key{7}
	l.Revoke(revoked)
	for range 3 {
		l.Append("later")
	}
	a, address := newArchive(t, l, l.Span(1, low-1), l.Span(low, low+1), l.Span(low+2, l.Head().Height))
	check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
	check(t, errors.Join(os.Remove(object(t, address, archive.Outlines, low+1)), os.Remove(object(t, address, archive.Bodies, low+1))))
	return startFrom(t, l, signed(t, l, declaring(t, l, address))).State().Membership.IsRevoked(revoked)
}

func TestARevocationAfterAHoleIsKept(t *testing.T) {
	if !revokedAfterLosing(t, 7) {
		t.Error("the key is good again")
	}
}

func TestKnownBugARestoreDoesNotKnowWhatALostOutlineDecided(t *testing.T) {
	var broken error
	if !revokedAfterLosing(t, 11) {
		broken = errors.New("the key is good again")
	}
	knownbug.Expect(t, broken, "good again")
}

func TestOnlyTheStateThatTheRecoveryKeySignedIsTaken(t *testing.T) {
	l, address := newHoledArchive(t, false, archive.Outlines, archive.Bodies)
	plan := signed(t, l, declaring(t, l, address))
	plan.Snapshot = l.State.Clone().Forget(plan.Base(), nil).SignedBy(plan.Recovery.Changes)
	if _, err := plan.Check(l.Genesis); err == nil {
		t.Error("a plan with another state passes")
	}
}

func TestANodeWithTheTrueStateDoesNotFollowAnEraThatForgotIt(t *testing.T) {
	l, _ := sample()
	b := &state.Block{Block: new(ledger.Block)}
	b.Height, b.Changes = l.Head().Height+1, []state.Change{{Kind: state.Forget}}
	if err := l.State.Clone().Seal(b); err == nil || !strings.Contains(err.Error(), "only a snapshot can give") {
		t.Errorf("the block gives %v", err)
	}
}

// Each length of log and of hole gives the frontier that the lost blocks would have, or else no way past the hole.
func TestTheFrontierBeyondAHoleIsTheTrueOne(t *testing.T) {
	l, snapshot := sample()
	for l.Head().Height < 34 {
		l.Append("order")
		top := l.Head().Height
		for _, spine := range []bool{true, false} {
			a, address := newArchive(t, l, l.Span(1, 8), l.Span(9, top-1), l.Span(top, top))
			check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
			kinds := []archive.Kind{archive.Evidence, archive.Outlines, archive.Bodies}
			if !spine {
				kinds = append(kinds, archive.Spines)
			}
			for _, kind := range kinds {
				check(t, os.Remove(object(t, address, kind, top-1)))
			}
			draft := declaring(t, l, address)
			if draft.Base().Height != top && spine {
				t.Errorf("a log of %d blocks goes on from block %d", top, draft.Base().Height)
			} else if draft.Base().Height == top && !slices.Equal(startFrom(t, l, signed(t, l, draft)).State().Frontier, l.State.Frontier) {
				t.Errorf("a log of %d blocks has a false frontier; with its spine: %v", top, spine)
			}
		}
	}
}
