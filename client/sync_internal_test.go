package client

import (
	"errors"
	"os"
	"testing"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/packer"
)

// The folder's own loop does not run, so only the stream writes.
func TestRepliesThatWaitTogetherShareOneSyncAndComeAfterIt(t *testing.T) {
	l, dir := ledgertest.New(1, 3, 0), t.TempDir()
	v := newVerifier(l.Genesis)
	v.lineage, v.head = l.Lineage, l.Head().Header
	v.folder = kept.Open(v.kept, dir, l.ID)
	defer v.folder.Close()
	checked := make(chan reply, maxUnsynced)
	for range maxReplies {
		height := l.Append("5 mg").Height
		if err := v.hold(l.Commit(height, height)); err != nil {
			t.Fatal(err)
		}
		checked <- reply{answers: make([]packer.Answer, 1)}
	}
	if v.latest() == l.Head().Header {
		t.Error("a block that is not synced is the head")
	}

	s := newStream(t.Context(), nil, nil)
	go s.release(v, checked)
	for range maxReplies {
		<-s.replies
		found := kept.New()
		kept.Open(found, dir, l.ID)
		if saved := found.Waiting(); len(saved) != 1 || saved[0].Proposals[0].Header != l.Head().Header {
			t.Fatal("a reply came before the commits were on the disk")
		}
	}
	if waits := v.folder.Appends(); waits != 1 || v.latest() != l.Head().Header {
		t.Errorf("it waited %d times, and its head is block %d", waits, v.latest().Height)
	}
}

func TestACommitThatIsNeitherSavedNorConfirmedIsNotAccepted(t *testing.T) {
	t.Parallel()
	l, dir := ledgertest.New(1, 3, 0), t.TempDir()
	v := newVerifier(l.Genesis)
	v.lineage = l.Lineage
	v.head = l.Head().Header
	v.folder = kept.Open(v.kept, dir, l.ID)
	defer v.folder.Close()
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	height := l.Append("5 mg").Height
	if err := v.accept(t.Context(), l.Commit(height, height)); !errors.Is(err, kept.ErrUnsaved) || !Retryable(err) || v.latest().Height == height {
		t.Errorf("its head is block %d, and the error is %v", v.latest().Height, err)
	}
}
