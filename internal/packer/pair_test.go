package packer_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func (c *cluster) pair(writer string, payloadBytes int) (pair []*ledger.Entry) {
	for i := range uint64(2) {
		e := c.entry(writer, 1+i, strings.Repeat("x", payloadBytes))
		e.Key, e.Condition = fmt.Sprint(writer, i), new(ledger.Mark{}.With(ledger.WholeChart|ledger.Joins))
		pair = append(pair, e)
	}
	return pair
}

// The pairs fill many steps and packs. No system may link here, and the log says so only of a whole pair.
func TestAPairIsNeverSplitAtTheEndOfAStepOrAPack(t *testing.T) {
	c := newCluster(t, 1)
	var entries []*ledger.Entry
	for i := range 600 {
		entries = append(entries, c.pair(fmt.Sprint("w", i), 5000+i*17)...)
	}
	b := c.send(c.newPacker(), entries...)
	for i, a := range b.answers() {
		c.must(a.Err)
		if _, refusal := a.Outcome(entries[i]); refusal == nil || ledger.MarkFault(refusal.Detail) != ledger.NoLinker {
			t.Fatalf("entry %d was not judged with its other half: %+v", i, refusal)
		}
	}
}

func TestHalvesOfPairsDoNotStretchAPack(t *testing.T) {
	c := newCluster(t, 1)
	var entries []*ledger.Entry
	for range 1500 {
		entries = append(entries, c.pair("w", 16_000)[0])
	}
	for _, a := range c.send(c.newPacker(), entries...).answers() {
		if c.must(a.Err); a.Listed.Pack.Bytes > 1<<20 {
			t.Fatalf("a pack has %d bytes", a.Listed.Pack.Bytes)
		}
	}
}

func TestALinkIsSmallAndOfPatients(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.send(m, c.pair("large", 20_000)[0]).wantError(ledger.ErrEntry)
	c.send(m, c.pair(api.RecordKeyPrefix+"feed", 10)[0]).wantError(ledger.ErrEntry)
}
