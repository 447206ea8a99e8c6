package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

func TestAUnionReadsAnObjectThatIsDamagedInOneStoreFromAnother(t *testing.T) {
	for name, harm := range map[string]func(data []byte) []byte{
		"rotten":    func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
		"cut short": func(data []byte) []byte { return data[:len(data)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			s, copied := newSample(t, "file://"+t.TempDir()).fill(40), t.TempDir()
			dir := strings.TrimPrefix(s.address, "file://")
			check(t, os.CopyFS(copied, os.DirFS(dir)))
			second, err := Open("file://"+copied, s.log.ID)
			check(t, err)
			objects, _ := filepath.Glob(dir + "/*/*/*/*/*/010-*")
			if len(objects) != 4 { // with its spine
				t.Fatalf("the segment's objects are %v", objects)
			}
			for _, path := range objects {
				data, err := os.ReadFile(path)
				check(t, err)
				check(t, os.Remove(path))
				check(t, os.WriteFile(path, harm(data), 0o600))
			}
			r := NewReader(Union(s.Archive, second), ledger.NewLineage(s.log.Genesis))
			for h := range ledger.Height(40) {
				s.wantBlock(r, s.log, h+1)
			}
		})
	}
}

func TestASearchOfAUnionReadsOneSegmentOfEachSoundStore(t *testing.T) {
	first, second := newSample(t, "file://"+t.TempDir()).fill(40), newSample(t, "file://"+t.TempDir()).fill(30)
	contested, err := NewReader(Union(first.Archive, second.Archive), first.log.Lineage).Contested(t.Context(), disk.Range{Low: 1, High: 40})
	if check(t, err); len(contested) != 2 || contested[0].High != 40 || contested[1].High != 30 {
		t.Errorf("got %v", contested)
	}
}
