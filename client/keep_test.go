package client

import (
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// verifierOf returns a verifier that has a log's charters and stands at its head, and keeps commits in a folder.
func verifierOf(l *ledgertest.Log, dir string) *verifier {
	v := newVerifier(l.Genesis)
	v.lineage = l.Lineage
	v.head = l.Head().Header
	v.fetcher = &lineageFetcher{lineage: l.Lineage}
	v.folder = kept.Open(v.kept, dir, l.ID)
	return v
}

func TestAKillLosesNoCommitThatTheClientHasBelieved(t *testing.T) {
	l, dir := ledgertest.New(1, 3, 0), t.TempDir()
	height := l.Append("5 mg").Height
	v := verifierOf(l, dir)
	if err := v.check(t.Context(), link{}, l.Commit(height, height)); err != nil {
		t.Fatal(err)
	}
	next := kept.New()
	kept.Open(next, dir, l.ID)
	if len(next.Waiting()) != 1 {
		t.Error("the commit is in no file yet")
	}
	if _, err := v.folder.Close(); err != nil {
		t.Fatal(err)
	}
}

// A liar chooses how many blocks come before a certificate. Were they too many for an exhibit, no node would take the alarm.
func TestWhateverCommitIsBelievedCanBeExhibited(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	commit := l.Commit(1, 1)
	for len(commit.Proposals) <= 4096 {
		next := commit.Proposals[len(commit.Proposals)-1].Header
		next.Parent = next.Hash()
		next.Height++
		commit.Proposals = append(commit.Proposals, l.Propose(next))
	}
	commit.Certificate = l.Certify(commit.Proposals[4096].Tip(), l.Seat(0), l.Seat(1))
	longest := &ledger.Commit{Proposals: commit.Proposals[1:], Certificate: commit.Certificate}
	if _, err := audit.ReadExhibit(l.Lineage, audit.Exhibit(l.Lineage, longest)); err != nil {
		t.Fatal(err)
	}
	if verifierOf(l, "").verify(t.Context(), link{}, commit) == nil {
		_, err := audit.ReadExhibit(l.Lineage, audit.Exhibit(l.Lineage, commit))
		if err != nil {
			t.Errorf("the commit is believed, and its exhibit is refused: %v", err)
		}
	}
}
