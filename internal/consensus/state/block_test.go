package state_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Each kind of pack presses on another bound.
func TestALeaderThatStopsWhenABlockIsFullKeepsWithinItsBounds(t *testing.T) {
	for name, c := range map[string]struct{ entries, nameBytes, payloadBytes int }{
		"packs":   {1, 1, 1},
		"entries": {ledger.MaxPackEntries, 1, 1},
		"bytes":   {3, 1, ledger.MaxPayloadBytes},
		"outline": {ledger.MaxPackEntries, ledger.MaxStringBytes, 1},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.New(1, 1, 0)
			b := &state.Block{Block: new(ledger.Block)}
			b.Height = l.Head().Height + 1
			list := func() {
				entries := make([]ledger.Entry, c.entries)
				for i := range entries {
					system := fmt.Sprintf("%0*d", c.nameBytes, i*(c.nameBytes-1))
					entries[i] = ledger.Entry{Origin: "north", System: system, Writer: fmt.Sprint(len(b.Packs), "-", i), Sequence: 1, Payload: make([]byte, c.payloadBytes)}
				}
				p := l.Pack(entries...)
				summary, err := pack.ParseSummary(p)
				check(t, err)
				check(t, l.State.List(b, p, summary))
			}
			for !b.Full() {
				list()
			}
			b.Records = append(ledger.Marshal(&b.Controls), make([]byte, state.MaxChangeBytes)...)
			check(t, b.CheckBounds())
			for range 2 {
				list()
			}
			if _, err := state.Open(b.Block); err == nil || !strings.Contains(err.Error(), "too large") {
				t.Errorf("with two more packs a voter says %v", err)
			}
		})
	}
}
