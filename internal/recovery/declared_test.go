package recovery

import (
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
)

// declareUnderOneCertificate adds five blocks to a log, and drafts a recovery from a folder that has only the last one's certificate.
// It lacks the bodies of the second and the fourth.
func declareUnderOneCertificate(t *testing.T, l *ledgertest.Log) (lost, holes blockstore.Ranges) {
	useFaultyDisks(t)
	for range 5 {
		l.Append("order")
	}
	span := l.Span(1, l.Head().Height)
	span.Blocks = slices.Clone(span.Blocks)
	for _, i := range []int{len(span.Blocks) - 4, len(span.Blocks) - 2} {
		span.Blocks[i] = span.Blocks[i].Outline()
		holes = holes.With(blockstore.Range{Low: span.Blocks[i].Height, High: span.Blocks[i].Height})
	}
	dir := filepath.Join(t.TempDir(), "data")
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.save(l.Lineage, span))
	check(t, f.Close())

	survivors, err := Open(t.Context(), l.Genesis, []string{dir}, nil)
	check(t, err)
	defer survivors.Close()
	draft, err := survivors.Draft(t.Context(), true)
	check(t, err)
	return draft.Lost, holes
}

func TestWithAnArchiveOnlyTheMissingBlocksAreDeclaredLost(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	info := l.Genesis.Founders[0].NodeInfo()
	info.HasArchive = true
	l.Change(l.Admission(info, l.Member(info.Enrolment.Key).Private))
	if lost, holes := declareUnderOneCertificate(t, l); !slices.Equal(lost, holes) {
		t.Errorf("%v are missing, and the recovery writes off %v", holes, lost)
	}
}

func TestWithNoArchiveOnlyTheMissingBlocksAreDeclaredLost(t *testing.T) {
	if lost, holes := declareUnderOneCertificate(t, ledgertest.New(1, 3, 0)); !slices.Equal(lost, holes) {
		t.Errorf("%v are missing, and the recovery writes off %v", holes, lost)
	}
}
