package charterstore

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sample(charters int) *ledgertest.Log {
	l := ledgertest.New(1, 1, 0)
	for len(l.Charters) < charters {
		l.Open(l.ByYield(l.Seat(0), l.Group(0)))
	}
	return l
}

func open(t *testing.T, dir string, l *ledgertest.Log) *Store {
	t.Helper()
	s, err := Open(vfs.OS{}, dir, l.ID)
	check(t, err)
	return s
}

// missing lists the indices of the log's charters that the store cannot load.
func missing(s *Store, l *ledgertest.Log) (indices []int) {
	for i, c := range l.Charters {
		if s.Load(c.Hash()) == nil {
			indices = append(indices, i)
		}
	}
	return indices
}

func TestALineageStartsFromACharterStore(t *testing.T) {
	l, dir := sample(20), t.TempDir()
	one, other := open(t, dir, l), open(t, dir, l)
	check(t, one.Put(l.Charters[:8]...))
	check(t, other.Put(l.Charters[5:]...)) // as another process would
	check(t, one.Put(l.Anchor()))
	check(t, other.Put(l.Charters...))

	s, lineage := open(t, dir, l), ledger.NewLineage(l.Genesis)
	lineage.Recall(s, s.Links()...)
	check(t, lineage.CheckCommit(l.Commit(3, 20)))
	if index, _ := os.Stat(filepath.Join(dir, IndexFile)); int(index.Size()) != 21*slotBytes || len(lineage.Anchored(l.Head().Charter)) != 1 {
		t.Errorf("the index has %d bytes, or the anchor is gone", index.Size())
	}
}

func TestDamageCostsOnlyWhatItTouches(t *testing.T) {
	l := sample(10)
	flip := func(data []byte) []byte {
		data[len(data)*55/100] ^= 1
		return data
	}
	cut := func(data []byte) []byte { return data[:len(data)*85/100] }
	for _, c := range []struct {
		file string
		harm func([]byte) []byte
		want []int
	}{
		{IndexFile, flip, nil}, {IndexFile, cut, nil}, {IndexFile, func([]byte) []byte { return nil }, nil},
		{BundleFile, flip, []int{5}}, {BundleFile, cut, []int{8, 9}},
	} {
		dir := t.TempDir()
		running := open(t, dir, l)
		check(t, running.Put(l.Charters...))
		path := filepath.Join(dir, c.file)
		data, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, c.harm(data), 0o600))
		for _, s := range []*Store{open(t, dir, l), running} {
			if got := missing(s, l); !slices.Equal(got, c.want) {
				t.Errorf("with %s damaged, charters %v are missing, want %v", c.file, got, c.want)
			}
		}
		if len(running.Lost()) != len(c.want) {
			t.Errorf("with %s damaged, %d charters are known to be lost", c.file, len(running.Lost()))
		}
		check(t, running.Put(l.Charters...))
		if got := missing(open(t, dir, l), l); len(got)+len(running.Lost()) > 0 {
			t.Errorf("after mending %s, charters %v are missing", c.file, got)
		}
	}
}

func TestChartersOutlastALossOfPower(t *testing.T) {
	l, files := sample(3), vfs.NewMem()
	s, err := Open(files, "charters", l.ID)
	check(t, err)
	check(t, s.Put(l.Charters...))
	s, err = Open(files.Crash(func() bool { return false }), "charters", l.ID)
	if check(t, err); len(missing(s, l)) > 0 {
		t.Errorf("it has lost charters %v", missing(s, l))
	}
}
