package recovery

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func TestWhatOneSourceLacksIsNoGapIfAnotherHasIt(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	_, address := newArchive(t, l, l.Span(1, 7), l.Span(8, 10))
	check(t, os.Remove(object(t, address, archive.Bodies, 10)))
	for lacks, whole := range map[ledger.Height]bool{8: false, 9: true} {
		o := orphansOf(t, l, plan)
		check(t, o.AddFolder(survivor{10, []ledger.Height{8}}.write(t, l, snapshot)))
		check(t, o.AddArchive(t.Context(), address))
		check(t, o.AddFolder(survivor{10, []ledger.Height{lacks}}.write(t, l, snapshot)))
		list, err := o.List(t.Context())
		if check(t, err); (len(list) == 3) != whole || (len(o.Gaps()) == 0) != whole {
			t.Errorf("it lists %d of 3 entries, with the gaps %q", len(list), o.Gaps())
		}
	}
}

func TestOrphansAreFoundInAScopedNodesExcerpts(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{10, []ledger.Height{10}}.write(t, l, snapshot)
	b := l.Block(10).Block
	proved, err := pack.Prove(b, []ledger.Position{b.First})
	check(t, err)
	excerpts, err := packstore.Open(filepath.Join(dir, scope.Folder), writeOptions(l.ID))
	check(t, err)
	excerpts.Put(&ledger.Pack{PackHeader: b.Packs[0].PackHeader, Body: ledger.Marshal(storedExcerpt(proved))}, nil)
	check(t, excerpts.Close())

	o := orphansOf(t, l, planFrom(t, l, dir))
	check(t, o.AddFolder(dir))
	if list, err := o.List(t.Context()); err != nil || len(list) != 1 || list[0].Position != b.First || len(o.Gaps()) > 0 {
		t.Errorf("it lists %d entries, with the gaps %q: %v", len(list), o.Gaps(), err)
	}
}

// A storedExcerpt is encoded as a scoped node stores it.
type storedExcerpt []pack.Proved

func (x storedExcerpt) Code(c *ledger.Codec) {
	ledger.Byte(c, new(uint8(1)))
	ledger.List(c, (*[]pack.Proved)(&x))
}

func TestAReceiptOfAKeptBlockIsListedIfTheLogHasLostItsEntry(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	o := orphansOf(t, l, planFrom(t, l, survivor{top: 10}.write(t, l, snapshot)))
	const lost = 3
	o.read = func(_ context.Context, q client.Query) iter.Seq2[client.Entry, error] {
		return func(yield func(client.Entry, error) bool) {
			for at := q.From; at < q.Before; at++ {
				if at == lost {
					yield(client.Entry{}, &client.GoneError{First: 6})
					return
				} else if !yield(client.Entry{Position: at}, nil) {
					return
				}
			}
		}
	}
	for at := range ledger.Position(8) {
		check(t, o.AddReceipt(l.Receipt(at)))
	}
	if list, err := o.List(t.Context()); err != nil || len(list) != 1 || list[0].Position != lost || list[0].Fate != Unknown {
		t.Errorf("it lists %+v: %v", list, err)
	}
}

func TestALinkedDataFolderStaysOnItsVolume(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	for _, cutShort := range []bool{false, true} {
		onVolume, link := survivor{top: 10}.write(t, l, snapshot), filepath.Join(t.TempDir(), "data")
		check(t, os.Symlink(onVolume, link))
		if cutShort {
			check(t, os.Rename(onVolume, asideName(onVolume, 1, 1)))
		}
		outcome, err := plan.Apply(l.Genesis, l.Seat(0).Node, link, t.TempDir())
		target, linkErr := os.Readlink(link)
		if check(t, errors.Join(err, linkErr)); target != onVolume || outcome.SetAside != asideName(onVolume, 1, 1) {
			t.Errorf("the link leads to %q, and the old folder is %q", target, outcome.SetAside)
		}
		wantBlocks(t, l, link, 7)
	}
}

func TestNothingIsWrittenWhileALinkedVolumeIsNotMounted(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, survivor{top: 7}.write(t, l, snapshot))
	mountPoint, keys, link := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "data")
	check(t, os.Symlink(filepath.Join(mountPoint, "data"), link))
	if _, err := plan.Apply(l.Genesis, l.Seat(0).Node, link, keys); err == nil {
		t.Error("it went on without the volume")
	}
	for _, dir := range []string{mountPoint, keys} {
		if written, err := os.ReadDir(dir); err != nil || len(written) > 0 {
			t.Fatalf("it wrote %v: %v", written, err)
		}
	}
	check(t, os.Mkdir(filepath.Join(mountPoint, "data"), 0o700))
	_, err := plan.Apply(l.Genesis, l.Seat(0).Node, link, keys)
	check(t, err)
}
