package kept

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestASetStaysSmallWhileNoSecondHospitalConfirms(t *testing.T) {
	l, k := ledgertest.New(1, 7, 0), New()
	keepNext := func(l *ledgertest.Log, payloads ...string) ledger.Height {
		l.Append()
		height := l.Append(payloads...).Height
		if err := k.Add(l.Lineage, l.Commit(height, height)); err != nil {
			t.Fatal(err)
		}
		return height
	}
	lowest := keepNext(l)
	stray := keepNext(l.Fork(), "shown to one client")
	for range 4 {
		l.Append()
	}
	for k.bytes <= thinBytes {
		keepNext(l)
	}
	for range 10 {
		s := k.Sample(Ask(0, ConfirmEvery, true))
		for _, b := range l.Blocks {
			s.Headers[b.Hash()] = &b.Header
		}
		k.Credit(s, nil, Witnesses{Enough: 2})
		if k.bytes > thinBytes || k.waiting[lowest] == nil || k.waiting[stray] == nil || k.firstUnsaved() != 1 {
			t.Fatalf("it keeps %d bytes, the lowest commit: %v, the stray one: %v", k.bytes, k.waiting[lowest] != nil, k.waiting[stray] != nil)
		}
		keepNext(l)
	}
}

// BenchmarkKeep is all that one commit costs its holder at the peak: it is kept, written, asked about and confirmed.
func BenchmarkKeep(b *testing.B) {
	const aSecond = 250
	l := ledgertest.New(1, 7, 0)
	var commits []*ledger.Commit
	for range 4 * aSecond {
		height := l.Append().Height
		commits = append(commits, l.Commit(height, height))
	}
	w := Open(New(), b.TempDir(), l.ID)
	for i := 0; b.Loop(); i++ {
		commit := commits[i%len(commits)]
		if i%len(commits) == 0 {
			w.set = New()
		}
		w.set.Conflict(l.Lineage, commit)
		if err := w.set.Add(l.Lineage, commit); err != nil {
			b.Fatal(err)
		}
		if w.Write(); i%aSecond == aSecond-1 {
			s := w.set.Sample(Ask(0, ConfirmEvery, false))
			w.set.credit("north", s.Headers.Ancestry(tipOf(commit).Hash), 2)
			w.set.credit("south", s.Headers.Ancestry(tipOf(commit).Hash), 2)
		}
	}
	if _, err := w.Close(); err != nil {
		b.Fatal(err)
	}
}
