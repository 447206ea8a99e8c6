package logkey

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func sealCopy(key ObjectKey, content []byte) []byte {
	return key.Seal(append(make([]byte, SealedBytes(uint64(len(content)))-uint64(len(content))), content...), len(content))
}

func FuzzSealedContent(f *testing.F) {
	key := New().For(nil, "bodies")
	content := random(chunkBytes + 9)
	sealed := sealCopy(key, content)
	for _, keep := range []int{0, 5, chunkExtraBytes, sealedChunkBytes + 5, sealedChunkBytes + chunkExtraBytes, len(sealed)} {
		f.Add(keep, []byte("tail"))
		f.Add(keep, []byte{})
	}
	f.Fuzz(func(t *testing.T, keep int, tail []byte) {
		spoilt := slices.Concat(sealed[:min(max(keep, 0), len(sealed))], tail)
		sound := bytes.Equal(spoilt, sealed)
		if run, err := key.OpenRun(spoilt, 3, chunkBytes); err == nil && !bytes.Equal(run, content[3:][:chunkBytes]) {
			t.Error("a false run opens")
		}
		if _, err := key.Open(spoilt); (err == nil) != sound {
			t.Errorf("it opens with %v", err)
		}
	})
}

func TestEveryRunOfSealedContentOpensAlone(t *testing.T) {
	key := New().For([]byte("head"), "bodies")
	for _, size := range []uint64{1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 3 * chunkBytes} {
		content := random(int(size))
		sealed := sealCopy(key, content)
		if whole, err := key.Open(bytes.Clone(sealed)); err != nil || !bytes.Equal(whole, content) || SealedBytes(size) != uint64(len(sealed)) || ContentBytes(SealedBytes(size)) != size {
			t.Fatalf("%d bytes take %d, and open with %v", size, len(sealed), err)
		}
		edges := slices.DeleteFunc([]uint64{0, 1, chunkBytes - 1, chunkBytes, chunkBytes + 1, 2 * chunkBytes, size - 1, size}, func(at uint64) bool { return at > size })
		for _, from := range edges {
			for _, end := range slices.DeleteFunc(slices.Clone(edges), func(end uint64) bool { return end <= from }) {
				offset, length := Chunks(from, end-from, size)
				if run, err := key.OpenRun(sealed[offset:][:length], from, end-from); err != nil || !bytes.Equal(run, content[from:end]) {
					t.Fatalf("bytes %d to %d of %d: %v", from, end, size, err)
				}
			}
		}
	}
}

func TestContentOpensOnlyWholeAndUnderItsOwnHeadAndKind(t *testing.T) {
	key, head := New(), []byte("head")
	own := key.For(head, "bodies")
	sealed := sealCopy(own, random(2*chunkBytes))
	for name, other := range map[string]ObjectKey{"key": New().For(head, "bodies"), "head": key.For([]byte("other"), "bodies"), "kind": key.For(head, "outlines")} {
		if _, err := other.Open(bytes.Clone(sealed)); err == nil {
			t.Errorf("it opens under another %s", name)
		}
	}
	flipped := bytes.Clone(sealed)
	flipped[99] ^= 1
	for name, spoilt := range map[string][]byte{"flipped": flipped, "cut": sealed[:sealedChunkBytes], "without its start": sealed[sealedChunkBytes:]} {
		if _, err := own.Open(bytes.Clone(spoilt)); err == nil {
			t.Errorf("it opens %s", name)
		}
	}
}

func TestAWrapOpensOnlyWithItsArchiveKeyAndForItsLog(t *testing.T) {
	private, log, keys := NewArchiveKey(), ledger.Hash{1}, []Key{New(), New()}
	wrap := must(Wrap(private.Public(), log, keys))
	saved, _ := ParseArchiveKey(private.Encode())
	for _, same := range []ArchiveKey{saved, must(ArchiveKeyOf(private.Secret()))} {
		if got, err := same.Unwrap(log, wrap); err != nil || !slices.Equal(got, keys) {
			t.Errorf("the wrap gives %v, %v", got, err)
		}
	}
	if _, err := NewArchiveKey().Unwrap(log, wrap); err == nil {
		t.Error("another archive key opens it")
	}
	if _, err := private.Unwrap(ledger.Hash{2}, wrap); err == nil {
		t.Error("it opens for another log")
	}
}

func TestRotInARingCostsOnlyTheKeyThatItTouches(t *testing.T) {
	ring := Ring{}.With(false, New(), New()).With(true, New())
	text := ring.Encode()
	if got := Parse([]byte(strings.ReplaceAll(string(text), "\n", " \r\n"))); !bytes.Equal(got.Encode(), text) {
		t.Errorf("saved by another editor, the file has %d keys of 3", len(got))
	}
	text[len(heading)+100] ^= 1
	if got := Parse(text); !slices.Equal(got.IDs(), ring.IDs()[1:]) {
		t.Errorf("after rot in the first key the file has %v", got.IDs())
	}
}

func TestAKeyNeverPrints(t *testing.T) {
	key := Key(bytes.Repeat([]byte{0xab}, 32))
	if said := fmt.Sprintf("%v %x %+v %#v %d", key, key, Held{Key: key}, []Key{key}, key); strings.Contains(said, "abab") || strings.Contains(said, "171") {
		t.Errorf("it prints as %s", said)
	}
}

// Each of two stores is given the peak's 139 MB/s, sealed by its uploader and opened by its checker.
func BenchmarkTwoStoresAtThePeak(b *testing.B) {
	const contentBytes = 8 << 20
	key, buffer := New(), random(int(SealedBytes(contentBytes)))
	b.SetBytes(contentBytes)
	for b.Loop() {
		object := key.For(nil, "bodies")
		must(object.Open(object.Seal(buffer, contentBytes)))
	}
	b.ReportMetric(2*b.Elapsed().Seconds()*139e6/float64(b.N*contentBytes), "cores")
}
