package packer_test

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestAResendIsFoundBehindManyRunsInFewBlocks(t *testing.T) {
	c := newCluster(t, 1)
	const blocks, runsPerBlock = 70, 250
	c.leader.Lock()
	for block := range uint64(blocks) {
		var entries []ledger.Entry
		for run := range uint64(runsPerBlock) {
			sequence := block*runsPerBlock + run + 1
			entries = append(entries, *c.entry("w", sequence, "x"), *c.entry("v", sequence, "x"))
		}
		c.leader.Add(state.Controls{}, entries...)
	}
	c.leader.Unlock()
	c.send(c.newPacker(), c.entry("w", 1, "x")).wantPositions(0)
}
