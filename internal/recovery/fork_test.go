package recovery

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/forkdetector"
)

// A reader of the abandoned branch is told that it has lost only what lies beyond the base, unless the recovery says that the log forked.
func TestARecoveryWithNoProofSaysThatItsSurvivorsShowAFork(t *testing.T) {
	l, other, snapshot, _ := haunted(8)
	_, short, _, _ := haunted(4)
	for range 9 {
		other.Append("given up")
	}
	folder := func() string { return survivor{top: 10}.write(t, l, snapshot) }
	halted := func(era uint64) string {
		dir := folder()
		path := forkdetector.ForkPath(dir, era)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("an exhibit"), 0o600)))
		return dir
	}
	_, sound := newArchive(t, l, l.Span(1, 10))
	_, rival := newArchive(t, l, other.Span(1, other.Head().Height))
	_, both := newArchive(t, l, l.Span(1, 3), l.Span(4, 10), short.Span(4, 4))
	for name, c := range map[string]struct {
		draft  *Draft
		forked bool
	}{
		"one branch":                    {draftFrom(t, l, sound, folder()), false},
		"an alarm of another era":       {draftFrom(t, l, "", halted(1)), false},
		"a halted node":                 {draftFrom(t, l, "", halted(0)), true},
		"an archive of the other":       {draftFrom(t, l, rival, folder()), true},
		"an archive with both branches": {draftFrom(t, l, both), true},
	} {
		plan := signed(t, l, c.draft)
		_, err := plan.Check(l.Genesis)
		if said := len(plan.Recovery.Signed.Proof) > 0; said != c.forked || err != nil {
			t.Errorf("%s: it says that the log forked: %v; %v", name, said, err)
		}
	}
}

// A reader tries segments by where they end, and stops at the first that is sound. So it never meets this rival.
func TestARivalSegmentShowsAForkThoughNoReadMeetsIt(t *testing.T) {
	l, other, snapshot, _ := haunted(4)
	other.Append("given up")
	_, both := newArchive(t, l, l.Span(1, 4), l.Span(5, 5), l.Span(6, 10), other.Span(4, other.Head().Height))
	_, twice := newArchive(t, l, l.Span(1, 4), l.Span(5, 5), l.Span(6, 10), l.Span(4, 6))
	for _, folders := range [][]string{nil, {survivor{top: 10}.write(t, l, snapshot)}} {
		if !draftFrom(t, l, both, folders...).Forked {
			t.Errorf("with %d folders, the rival goes unnoticed", len(folders))
		}
		if draftFrom(t, l, twice, folders...).Forked {
			t.Errorf("with %d folders, blocks that were stored twice pass for a fork", len(folders))
		}
	}
}
