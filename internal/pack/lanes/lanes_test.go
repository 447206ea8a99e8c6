package lanes

import (
	"crypto/rand"
	"crypto/sha256"
	mathrand "math/rand/v2"
	"slices"
	"testing"
)

func TestDigestsAreThoseOfTheStandardLibrary(t *testing.T) {
	data := make([]byte, 3*maxStepBytes)
	rand.Read(data)
	random := mathrand.New(mathrand.NewPCG(1, 2))
	for range 5000 {
		messages := make([]Message, random.IntN(7))
		for i := range messages {
			size := random.IntN([]int{1, 200, 200, 2000, len(data) - 100}[random.IntN(5)])
			messages[i] = Message{data[:random.IntN([]int{1, 2, blockBytes}[random.IntN(3)])], data[random.IntN(100):][:size]}
		}
		digests := make([][sha256.Size]byte, len(messages))
		Sum(digests, func(i int) Message { return messages[i] })
		for i, m := range messages {
			if digests[i] != sha256.Sum256(slices.Concat(m.Prefix, m.Data)) {
				t.Fatalf("message %d of %d, with %d and %d bytes, has the wrong digest", i, len(messages), len(m.Prefix), len(m.Data))
			}
		}
	}
}

// BenchmarkPack hashes a body of 128 entries, and each entry as a leaf.
func BenchmarkPack(b *testing.B) {
	const entries, entryBytes = 128, 1100
	body := make([]byte, entries*entryBytes)
	digests := make([][sha256.Size]byte, 1+entries)
	prefix := []byte{0}
	defer func(was bool) { available = was }(available)
	for _, name := range []string{"lanes", "standard"} {
		available = available && name == "lanes"
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(2 * len(body)))
			for b.Loop() {
				Sum(digests, func(i int) Message {
					if i == 0 {
						return Message{Data: body}
					}
					return Message{prefix, body[(i-1)*entryBytes:][:entryBytes]}
				})
			}
		})
	}
}
