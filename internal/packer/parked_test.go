package packer_test

import (
	"cmp"
	"fmt"
	"testing"

	"example.com/kestrel/ledger"
)

func TestAStreamKeepsTheLinksOfManyWriters(t *testing.T) {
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
				last = cmp.Or(a.Err, last)
			}
		}
		return last
	}
	c.must(send(5000, 1))
	c.must(send(5000, 2))
	c.must(send(5000, 3))
}
