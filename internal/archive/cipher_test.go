package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// sealingKeys is a node's keys, of which there is one.
type sealingKeys struct {
	Keychain
	key logkey.Key
}

func newSealingKeys() *sealingKeys {
	k := &sealingKeys{key: logkey.New()}
	k.AddRing(logkey.Ring{}.With(false, k.key))
	return k
}

func (k *sealingKeys) Sealing(context.Context) (*logkey.Key, error) { return &k.key, nil }

func newSealedSample(t *testing.T, address string) (*sample, *sealingKeys) {
	s, keys := newSample(t, address), newSealingKeys()
	s.keys = keys
	return s, keys
}

// stored returns whether any file in a folder has some bytes.
func stored(t *testing.T, dir string, secret []byte) (found bool) {
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			found = found || bytes.Contains(data, secret)
		}
		return err
	}))
	return found
}

func TestALackingKeyIsNeitherDamageNorTheStoresRefusal(t *testing.T) {
	s, keys := newSealedSample(t, "file://"+t.TempDir())
	s.fill(40).wantBlock(s.reader(), s.log, 12)
	s.keys = nil
	some := func(ctx context.Context) error { _, err := s.reader().ReadSome(ctx, 12, 1, everyPack); return err }
	whole := func(ctx context.Context) error { _, err := s.reader().Read(ctx, 12, 1); return err }
	givenUp := new(Keychain)
	givenUp.GiveUp(keys.key.ID())
	for _, read := range []func(context.Context) error{some, whole} {
		if err := read(t.Context()); !errors.Is(err, ErrNoKey) || Unusable(err) || !strings.Contains(err.Error(), keys.key.ID().String()) {
			t.Errorf("with no key: %v", err)
		}
		if err := read(givenUp.Apply(t.Context())); !Unusable(err) || Lacks(err) {
			t.Errorf("with the key given up: %v", err)
		}
	}
	blocks := 0
	err := ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error { blocks += len(e.Proposals); return nil })
	if !errors.Is(err, ErrOutlinesUnread) || blocks != 40 {
		t.Errorf("an audit with no key has %d blocks of 40: %v", blocks, err)
	}
}

func TestTheArchiveKeyOpensAStoreByItsWraps(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s, keys := newSealedSample(t, address)
		s.fill(40).keys = nil
		private, wrong, right := logkey.NewArchiveKey(), new(Keychain), new(Keychain)
		wrong.AddArchiveKey(logkey.NewArchiveKey())
		right.AddArchiveKey(private)
		_, err := s.put(t.Context(), wraps, nameAt(1, 0), &storedWrap{private.Public(), []byte("a liar's")})
		check(t, err)
		_, err = s.PutWrap(t.Context(), private.Public(), []logkey.Key{logkey.New(), keys.key}, &s.log.Block(9).Header)
		check(t, err)
		if _, err := s.reader().Read(wrong.Apply(t.Context()), 12, 1); !errors.Is(err, ErrNoKey) || !strings.Contains(err.Error(), "no wrap") {
			t.Errorf("with another archive key: %v", err)
		}
		_, err = s.reader().Read(right.Apply(t.Context()), 12, 1)
		check(t, err)
	})
}

func TestAPackOfASealedSegmentTakesOneRangedReadOnceItsHeadIsKnown(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	s.keys = newSealingKeys()
	sealed := s.addPacks()
	s.store(s.log, 41, 41)
	reads := &counting{bucket: s.bucket}
	s.bucket = reads
	for _, b := range []*state.Block{s.log.Block(12), sealed} { // the first is from before the archive was sealed
		r := s.reader()
		_, err := r.Outlines(t.Context(), b.Height, 1)
		check(t, err)
		for try := range 2 {
			reads.whole.Store(0)
			reads.ranged.Store(0)
			span, err := r.ReadSome(t.Context(), b.Height, 1, at(b.First))
			if check(t, err); !bytes.Equal(span.Blocks[0].Packs[0].Body, b.Packs[0].Body) || reads.whole.Load() > 0 || try > 0 && reads.ranged.Load() != 1 {
				t.Errorf("read %d of block %d took %d ranged reads and %d whole ones, or has not the body", try+1, b.Height, reads.ranged.Load(), reads.whole.Load())
			}
		}
	}
}

func TestSealedOutlinesAreTakenFromTheEndOfTheBodies(t *testing.T) {
	s, _ := newSealedSample(t, "file://"+t.TempDir())
	s.fill(40)
	check(t, os.RemoveAll(s.file(string(Outlines))))
	p, err := s.reader().Find(t.Context(), 12, EvidenceOnly)
	check(t, err)
	end, err := s.getEndOfBodies(t.Context(), p)
	check(t, err)
	check(t, ledger.Unmarshal(end, outlinesOf{new(Segment)}))
	s.wantBlock(s.reader(), s.log, 12)
}

func TestObjectsInTheClearAreSealedOnTheirWayToAnotherStore(t *testing.T) {
	old, dir := newSample(t, "file://"+t.TempDir()), t.TempDir()
	fresh, keys := newSealedSample(t, "file://"+dir)
	large := &state.Snapshot{Height: old.log.Head().Height + 1}
	for i := range partBytes/state.ChunkBytes + 1 {
		large.Chunks = append(large.Chunks, state.NewChunk(bytes.Repeat([]byte{'a' + byte(i)}, state.ChunkBytes)))
	}
	old.log.Add(state.Controls{Checkpoint: new(large.Hash())})
	check(t, old.PutSnapshot(t.Context(), marker, 0, large))
	check(t, old.PutRecords(t.Context(), Records, [][]byte{[]byte("who read whose chart")}))
	old.keys = keys
	fresh.fill(40).store(old.log, large.Height, large.Height)

	for o, err := range old.reader().Loose(t.Context()) {
		if check(t, err); !errors.Is(fresh.CheckCopy(t.Context(), old.Archive, o), ErrNotCopied) {
			t.Errorf("the %s count as copied before they are", o.Kind)
		}
		_, err := fresh.CopyObject(t.Context(), old.Archive, o)
		check(t, errors.Join(err, fresh.CheckCopy(t.Context(), old.Archive, o)))
	}
	for o, err := range fresh.reader().Loose(t.Context()) {
		if check(t, err); o.Kind.isConfidential() {
			check(t, old.CheckCopy(t.Context(), fresh.Archive, o)) // or two stores would copy each other's for ever
		}
	}
	for _, secret := range [][]byte{[]byte("whose chart"), large.Chunks[0].Data[:32], large.Chunks[len(large.Chunks)-1].Data[:32]} {
		if stored(t, dir, secret) {
			t.Errorf("the new store has %q in the clear", secret)
		}
	}
	names, err := fresh.reader().Snapshots(t.Context())
	check(t, err)
	if got, err := fresh.reader().Snapshot(t.Context(), names[0]); err != nil || got.Hash() != large.Hash() || got.Lacks() > 0 {
		t.Errorf("the snapshot is not read back from its sealed parts: %v", err)
	}
}

func TestAStretchOfTheIndexIsSealedAndStillReadInPart(t *testing.T) {
	withShelf(t, func(s *shelved) {
		s.set.UseKeys(newSealingKeys())
		check(s.T, s.keep())
		for name, dir := range s.dirs {
			if stored(s.T, dir, s.object[len(s.object)-32:]) || stored(s.T, dir, shelvedKey[2:10]) {
				s.Errorf("the store %s has rows in the clear", name)
			}
		}
		main := s.set.Store("main")
		reads := &counting{bucket: main.bucket}
		main.bucket = reads
		s.wantRows()
		s.wantRows()
		if reads.ranged.Load() != 1+2+2 || reads.whole.Load() > 0 {
			s.Errorf("two searches took %d ranged reads and %d whole ones", reads.ranged.Load(), reads.whole.Load())
		}
		check(s.T, os.Remove(s.file("main", 0))) // it is then sealed anew, under the same name
		check(s.T, s.keep())
		s.wantRows()
	})
}
