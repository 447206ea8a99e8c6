package packer_test

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

func TestKnownBugAStreamForgetsTheLinksOfManyWriters(t *testing.T) {
	c := newCluster(t, 1)
	stream := c.newPacker().Open("pharmacy")
	defer stream.Close()
	send := func(writers int, sequence uint64) (last error) {
		var entries [][]byte
		for i := range writers {
			entries = append(entries, ledger.Marshal(c.entry(fmt.Sprint(i), sequence, "order")))
		}
		c.must(stream.Send(t.Context(), entries, nil))
		for !stream.Settled() {
			<-stream.Ready()
			for _, a := range stream.Take() {
				last = a.Err
			}
		}
		return last
	}
	c.must(send(5000, 1))
	knownbug.Expect(t, send(1, 2), "has no link")
}
