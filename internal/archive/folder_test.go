package archive

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAnObjectAndItsNameAreSyncedByItsWriterAndByItsReader(t *testing.T) {
	dir := t.TempDir()
	f, name := newFolder(dir), "log/bodies/1"
	if err := f.sync(nil); err == nil {
		t.Error("the folder's own sync does not reach the file")
	}
	var synced []string
	f.sync = func(file *os.File) error {
		path, err := filepath.Rel(dir, file.Name())
		if _, absent := os.Stat(filepath.Join(dir, name)); absent != nil && strings.Contains(path, ".partial-") {
			path = name // before it has its name
		}
		synced = append(synced, path)
		return err
	}
	check(t, f.put(t.Context(), name, []byte("an order"), false))
	_, err := f.get(t.Context(), name, 100)
	check(t, err)
	if want := slices.Repeat([]string{name, "log/bodies", "log", "."}, 2); !slices.Equal(synced, want) {
		t.Errorf("it synced %v, want %v", synced, want)
	}
}

func TestAFolderIsListedHoweverManyNamesItHas(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	s.bucket.(*folder).mostNames = 3
	for _, stray := range []string{"0", "007", "012-x", "013", "014", "015"} {
		check(t, os.Mkdir(s.file("evidence/000000/000/000/"+stray), 0o700))
	}
	for i, first := range s.names {
		var got []Name
		check(t, s.each(t.Context(), Evidence, first.High, func(n Name) bool { got = append(got, n); return true }))
		if !slices.Equal(got, s.names[i:]) {
			t.Errorf("from block %d it lists %d objects of %d", first.High, len(got), len(s.names[i:]))
		}
	}
}
