package hl7

import (
	"encoding/binary"
	"math/bits"
	"os"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A trail keeps some of the cursor's earlier landmarks in a file beside it: each of the latest, and fewer and fewer of those before.
// If a recovery gives up the cursor's own block, they show how much before it is still in the log.
//
// Each is checked against the log before it is believed. One that is lost or torn only sends the cursor further back, so none is synced.
type trail struct {
	file *os.File
	last ledger.Position
}

const (
	slotsPerLevel = 8
	slotBytes     = 8 + len(ledger.Hash{})
)

func trailPath(cursor string) string { return cursor + ".trail" }

func openTrail(cursor string) (*trail, error) {
	file, err := os.OpenFile(trailPath(cursor), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	t := &trail{file: file}
	for _, l := range readTrail(cursor) {
		t.last = max(t.last, l.Next)
	}
	return t, nil
}

// add files a landmark under the highest bit in which it differs from the last. So each level is overwritten half as often as the one below.
func (t *trail) add(l client.Landmark) {
	if t == nil || l.Next == t.last {
		return
	}
	level := bits.Len64(uint64(l.Next ^ t.last))
	slot := level*slotsPerLevel + int(l.Next>>level%slotsPerLevel)
	t.last = l.Next
	_, _ = t.file.WriteAt(append(binary.BigEndian.AppendUint64(nil, uint64(l.Next)), l.Block[:]...), int64(slot*slotBytes))
}

func (t *trail) close() error { return t.file.Close() }

func readTrail(cursor string) (landmarks []client.Landmark) {
	data, _ := os.ReadFile(trailPath(cursor))
	for slot := range slices.Chunk(data[:len(data)-len(data)%slotBytes], slotBytes) {
		if block := ledger.Hash(slot[8:]); block != (ledger.Hash{}) {
			landmarks = append(landmarks, client.Landmark{Next: ledger.Position(binary.BigEndian.Uint64(slot)), Block: block})
		}
	}
	return landmarks
}
