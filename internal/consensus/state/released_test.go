package state_test

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A releasedHistory is a log that the code of release 0a5b7b2 made and encoded: see testdata/make-histories.sh.
type releasedHistory struct {
	Genesis          []byte
	Charters, Blocks [][]byte
	States           []ledger.Hash // of the snapshot after each block
	Snapshot         []byte        // the last block's
}

func releasedHistories(t *testing.T) (histories []releasedHistory) {
	file, err := os.Open("testdata/histories.json.gz")
	check(t, err)
	text, err := gzip.NewReader(file)
	check(t, err)
	check(t, json.NewDecoder(text).Decode(&histories))
	check(t, file.Close())
	return histories
}

// Until a log is switched, nodes of both programs must compute the same bytes, or they reject each other's checkpoints.
func TestVersions6And7ReplayAsInTheRelease(t *testing.T) {
	blocksAt := map[ledger.Protocol]int{}
	for i, h := range releasedHistories(t) {
		var genesis ledger.Genesis
		check(t, ledger.Unmarshal(h.Genesis, &genesis))
		lineage := ledger.NewLineage(&genesis)
		for _, encoded := range h.Charters {
			var charter ledger.Charter
			check(t, ledger.Unmarshal(encoded, &charter))
			check(t, lineage.Add(&charter))
		}
		replayed := state.New(lineage)
		var b *state.Block
		for j, encoded := range h.Blocks {
			b = new(state.Block)
			check(t, ledger.Unmarshal(encoded, b))
			check(t, replayed.Apply(b))
			if replayed.Snapshot(b.Height+1).Hash() != h.States[j] {
				t.Fatalf("history %d: the state after block %d is not the release's", i, b.Height)
			}
			blocksAt[b.Protocol]++
		}
		var snapshot state.Snapshot
		check(t, ledger.Unmarshal(h.Snapshot, &snapshot))
		restored, err := snapshot.Restore(b, lineage)
		check(t, err)
		if restored.Snapshot(b.Height).Hash() != snapshot.Hash() {
			t.Errorf("history %d: the release's snapshot is encoded differently", i)
		}
	}
	if blocksAt[ledger.FirstProtocol] < 100 || blocksAt[ledger.Protocol7] < 100 {
		t.Errorf("too few blocks of some version were replayed: %v", blocksAt)
	}
}
