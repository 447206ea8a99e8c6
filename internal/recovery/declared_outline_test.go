package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/disk"
)

// Blocks 4 to 7 share a certificate, and the outline of block 6 has rotted.
func TestALostOutlineTakesNoOtherBlockWithIt(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height < 7 {
		l.Append("order")
	}
	snapshot := l.Checkpoint()
	dir := sharing(t, l, 3, 7, l.Head().Height)
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.sync(chain.Write{Snapshot: snapshot}))
	check(t, f.Close())
	segments, err := filepath.Glob(filepath.Join(dir, disk.SegmentsDir, "*"))
	check(t, err)
	signature := l.Block(6).Packs[0].Signature
	for _, path := range segments {
		data, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, bytes.ReplaceAll(data, signature[:], make([]byte, len(signature))), 0o600))
	}
	survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil)
	check(t, err)
	defer survivors.Close()
	draft, err := survivors.Draft(t.Context(), true)
	check(t, err)
	if !slices.Equal(draft.Lost, disk.Ranges{{Low: 6, High: 6}}) {
		t.Errorf("block 6 is missing, and the recovery writes off %v", draft.Lost)
	}
}
