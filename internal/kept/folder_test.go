package kept

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
)

func TestRotInABundleIsMended(t *testing.T) {
	for name, restart := range map[string]bool{"by its writer": false, "by the next process": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, dir := ledgertest.New(1, 3, 0), t.TempDir()
				set := New()
				folder := Open(set, dir, l.ID)
				for range 2 {
					height := l.Append("5 mg").Height
					must(t, set.Add(l.Lineage, l.Commit(height, height)))
				}
				folder.Write()
				if restart {
					_, err := folder.Close()
					must(t, err)
				}
				path, sound := onlyBundle(t, dir)
				rotten := bytes.Clone(sound)
				rotten[len(rotten)-10] ^= 1
				must(t, os.WriteFile(path, rotten, 0o600))
				if restart {
					folder = Open(New(), dir, l.ID)
				}

				ctx, cancel := context.WithTimeout(t.Context(), scrubEvery+time.Second)
				defer cancel()
				folder.Run(ctx, func(err error) { t.Error(err) })
				_, mended := onlyBundle(t, dir)
				skipped, err := audit.ReadBundle(bytes.NewReader(mended), func(audit.Record) {})
				if must(t, err); skipped > 0 || len(mended) == 0 || !restart && len(mended) != len(sound) {
					t.Errorf("the bundle had %d bytes, and now has %d, of which %d are damaged", len(sound), len(mended), skipped)
				}
				_, err = folder.Close()
				must(t, err)
			})
		})
	}
}

func onlyBundle(t *testing.T, dir string) (path string, data []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	if must(t, err); len(paths) != 1 {
		t.Fatalf("the folder has %q", paths)
	}
	data, err = os.ReadFile(paths[0])
	must(t, err)
	return paths[0], data
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
