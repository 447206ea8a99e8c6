package pack

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"example.com/kestrel/ledger"
)

func orders(n int) [][]byte {
	return slices.Repeat([][]byte{bytes.Repeat([]byte("warfarin 5 mg "), 70)}, n)
}

func noise(n int) (entries [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	for range n {
		entry := make([]byte, 1000)
		_, _ = random.Read(entry) // never fails
		entries = append(entries, entry)
	}
	return entries
}

func TestEntriesComeBackAndAreCompressedOnlyIfThatPays(t *testing.T) {
	for name, c := range map[string]struct {
		entries    [][]byte
		compressed bool
	}{
		"one order":               {orders(1), true},
		"many orders":             {orders(100), true},
		"a little noise":          {noise(1), false},
		"much noise":              {noise(100), false},
		"noise behind orders":     {append(orders(5), noise(100)...), false},
		"orders behind the noise": {append(noise(5), orders(100)...), false},
	} {
		var p Pack
		if err := ledger.Unmarshal(ledger.Marshal(new(Of(c.entries))), &p); err != nil || p.compressed != c.compressed {
			t.Errorf("%s: compressed is %v, and the error %v", name, p.compressed, err)
		}
		want := slices.Concat(c.entries, c.entries)
		if got, err := Open([]Pack{p, p}, PlainBytes(want)); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: %d entries came back, or others, and the error %v", name, len(got), err)
		}
		if _, err := Open([]Pack{p, p}, PlainBytes(want)-1); !errors.Is(err, errSize) {
			t.Errorf("%s: one byte over the bound gave %v", name, err)
		}
	}
}

func TestPacksOfTheWrongSizeAreRefused(t *testing.T) {
	for name, p := range map[string]Pack{
		"empty":        {},
		"a huge claim": {compressed: true, shrunk: binary.AppendUvarint(nil, 1<<30)},
		"grown":        {compressed: true, shrunk: s2.Encode(nil, ledger.Marshal(new(list(noise(1)))))},
	} {
		if _, err := Open([]Pack{p}, 1<<20); !errors.Is(err, errSize) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The compressor's output may change. What is pinned is that these bytes can be read.
func TestFormatIsPinned(t *testing.T) {
	want := [][]byte{bytes.Repeat([]byte("a"), 16)}
	for _, pinned := range []string{
		"00" + "00000001" + "00000010" + "61616161616161616161616161616161",
		"01" + "0000000e" + "18" + "20" + "00000001" + "00000010" + "61" + "3a0100",
	} {
		var p Pack
		data, _ := hex.DecodeString(pinned)
		malformed := ledger.Unmarshal(data, &p)
		if got, err := Open([]Pack{p}, 20); malformed != nil || err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s holds %q: %v, %v", pinned, got, malformed, err)
		}
	}
}

func FuzzOpen(f *testing.F) {
	const maxBytes = 1 << 16
	f.Add(ledger.Marshal(new(Of(orders(3)))))
	f.Add(ledger.Marshal(new(Of(noise(1)))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Pack
		if ledger.Unmarshal(data, &p) != nil {
			return
		}
		entries, err := Open([]Pack{p}, maxBytes)
		if err != nil {
			return
		}
		if size := PlainBytes(entries); size > maxBytes || len(data) > size+2*lengthBytes {
			t.Fatalf("%d bytes hold %d", len(data), size)
		}
		if again, err := Open([]Pack{Of(entries)}, maxBytes); err != nil || !slices.EqualFunc(again, entries, bytes.Equal) {
			t.Fatalf("packed again, they differ: %v", err)
		}
	})
}
