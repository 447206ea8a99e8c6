package packer_test

import (
	"cmp"
	"fmt"
	"testing"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// sendAndSettle returns the first error among the answers.
func (c *cluster) sendAndSettle(stream *packer.Stream, entries [][]byte) (first error) {
	c.must(stream.Send(c.Context(), entries, nil))
	for !stream.Settled() {
		<-stream.Ready()
		for _, a := range stream.Take() {
			first = cmp.Or(first, a.Err)
		}
	}
	return first
}

func (c *cluster) firstEntries(prefix string, writers int) (entries [][]byte) {
	for i := range writers {
		entries = append(entries, ledger.Marshal(c.entry(fmt.Sprint(prefix, i), 1, "order")))
	}
	return entries
}

func TestAStreamKeepsTheLinksOfWritersThatItHasParked(t *testing.T) {
	c := newCluster(t, 1)
	stream := c.newPacker().Open("pharmacy")
	defer stream.Close()
	c.must(c.sendAndSettle(stream, c.firstEntries("w", packer.MaxRoomyIdleChains)))
	c.must(c.sendAndSettle(stream, c.firstEntries("another", 1)))
	c.must(c.sendAndSettle(stream, [][]byte{ledger.Marshal(c.entry("w0", 2, "order"))}))
	if n := stream.Chains(); n > 2 {
		t.Errorf("the stream still has %d writers", n)
	}
}
