// Package lanes computes the SHA-256 of many messages, two at a time.
//
// A processor's SHA instructions wait for each other's results, so one message leaves the unit half idle.
// The digests are those of crypto/sha256, which does the work where the instructions are missing.
package lanes

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	blockBytes = sha256.BlockSize
	// maxStepBytes bounds one call of the assembly, during which the goroutine cannot be preempted.
	maxStepBytes = 32 << 10
)

// A Message is hashed as its prefix and then its data. The prefix must be shorter than a block.
type Message struct{ Prefix, Data []byte }

// Sum sets each digest to that of the message with the same index. It is quickest if the longest message is first.
func Sum[D ~[sha256.Size]byte](digests []D, message func(i int) Message) {
	if !available || len(digests) < 2 {
		h := sha256.New()
		for i := range digests {
			m := message(i)
			h.Reset()
			h.Write(m.Prefix)
			h.Write(m.Data)
			h.Sum(digests[i][:0])
		}
		return
	}
	var both [2]lane
	a, b := &both[0], &both[1]
	a.begin(0, message(0))
	b.begin(1, message(1))
	for next := 2; ; {
		n := min(len(a.parts[a.part]), len(b.parts[b.part]), maxStepBytes)
		blocks2(&a.state, &b.state, &a.parts[a.part][0], &b.parts[b.part][0], n)
		a.pass(n)
		b.pass(n)
		for i := range both {
			if l := &both[i]; l.done() && next < len(digests) {
				digests[l.index] = l.digest()
				l.begin(next, message(next))
				next++
			}
		}
		if a.done() || b.done() {
			break
		}
	}
	for i := range both {
		l := &both[i]
		for !l.done() {
			n := min(len(l.parts[l.part]), maxStepBytes)
			blocks1(&l.state, &l.parts[l.part][0], n)
			l.pass(n)
		}
		digests[l.index] = l.digest()
	}
}

// A state is the eight words of SHA-256 in the order that the instructions want: F, E, B, A, H, G, D, C.
type state [8]uint32

// A lane is one message on its way, cut into whole blocks. Only its first block and its padded end are copied.
type lane struct {
	state state
	index int
	parts [3][]byte
	part  int
	head  [blockBytes]byte
	tail  [2 * blockBytes]byte
}

func (l *lane) begin(index int, m Message) {
	l.state = state{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}
	l.index, l.part, l.parts[0] = index, 0, nil
	prefix, data := m.Prefix, m.Data
	total := len(prefix) + len(data)
	if len(prefix) > 0 && total >= blockBytes {
		data = data[copy(l.head[copy(l.head[:], prefix):], data):]
		prefix = nil
		l.parts[0] = l.head[:]
	}
	whole := len(data) &^ (blockBytes - 1)
	l.parts[1] = data[:whole]
	clear(l.tail[:])
	n := copy(l.tail[:], prefix)
	n += copy(l.tail[n:], data[whole:])
	l.tail[n] = 0x80
	end := (n + 8 + blockBytes) &^ (blockBytes - 1)
	binary.BigEndian.PutUint64(l.tail[end-8:], 8*uint64(total))
	l.parts[2] = l.tail[:end]
	l.pass(0)
}

// pass moves over n bytes of the present part, and on to the next part that has any.
func (l *lane) pass(n int) {
	l.parts[l.part] = l.parts[l.part][n:]
	for !l.done() && len(l.parts[l.part]) == 0 {
		l.part++
	}
}

func (l *lane) done() bool { return l.part == len(l.parts) }

func (l *lane) digest() (d [sha256.Size]byte) {
	for i, word := range [...]int{3, 2, 7, 6, 1, 0, 5, 4} {
		binary.BigEndian.PutUint32(d[4*i:], l.state[word])
	}
	return d
}
