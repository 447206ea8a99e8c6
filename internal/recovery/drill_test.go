package recovery

import (
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Blocks 3 and 4 hold positions 1 and 2. The log has left them to its archive, so a restore goes on without a look at them.
func TestADrillNamesTheEntriesOfAHoleBelowTheBase(t *testing.T) {
	hole := func(low, high ledger.Height, writtenOff bool) Hole {
		return Hole{blockstore.Range{Low: low, High: high}, ledger.Position(low - 2), ledger.Position(high - 1), writtenOff}
	}
	for name, c := range map[string]struct {
		settings string
		holes    []Hole
		fate     ReceiptFate
		lost     uint64
	}{
		"lost":                {"", []Hole{hole(3, 4, false)}, InAHole, 2},
		"written off":         {"?lost=3-4", []Hole{hole(3, 4, true)}, WrittenOff, 0},
		"partly written off":  {"?lost=3-3", []Hole{hole(3, 3, true), hole(4, 4, false)}, InAHole, 1},
		"too young to expire": {"?expire=240h", []Hole{hole(3, 4, false)}, InAHole, 2},
		"expired":             {"?expire=24h", []Hole{hole(3, 4, true)}, WrittenOff, 0},
	} {
		drill := func(t *testing.T) {
			time.Sleep(time.Until(time.UnixMilli(ledgertest.StartTime).Add(48 * time.Hour)))
			l, _ := sample()
			l.Change()
			l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 11, Archive: marker}))
			snapshot := l.Checkpoint()
			l.Append("last")
			a, address := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, l.Head().Height))
			check(t, a.PutSnapshot(t.Context(), marker, 0, snapshot))
			check(t, os.Remove(object(t, address, archive.Bodies, 4)))

			d := Drill{Genesis: l.Genesis, Archive: address + c.settings, Scratch: t.TempDir()}
			d.Receipts = []NamedReceipt{{Position: 2, Block: l.Block(4).Header}, {Position: 3, Block: l.Block(5).Header}}
			r, err := d.Run(t.Context())
			check(t, err)
			if r.Base != l.Head().Header || r.Entries != 7 || r.Lost() != c.lost || !reflect.DeepEqual(r.Holes, c.holes) {
				t.Errorf("it ends at block %d, with %d entries read, %d lost, and the holes %+v", r.Base.Height, r.Entries, r.Lost(), r.Holes)
			}
			if !slices.Equal(r.Receipts, []ReceiptFate{c.fate, Restored}) {
				t.Errorf("the receipts are %v", r.Receipts)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, drill) })
	}
}
