package custody

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A drop reads nothing. So it goes ahead whatever has become of the objects, until a reader or the scrub comes upon them.
func TestLimitADropDoesNotSeeRotThatNoOneHasFound(t *testing.T) {
	r := newRig(t, 1, "main")
	r.change(func(m *state.Membership) { m.Copies = 1 })
	r.give(Holding{Held: blocks(1, trimmed), Due: blocks(1, trimmed)})
	r.wait(time.Second)
	r.readAll(blocks(5, 9))
	var broken error
	if !r.kept(false).Has(5) {
		broken = errors.New("the node may drop blocks that have rotted in the only store")
	}
	knownbug.ExpectLimit(t, broken, "have rotted")
}

// BenchmarkATickAfterAYearOfThePeak has the leader fill one store, while each has as many runs as the log can record.
func BenchmarkATickAfterAYearOfThePeak(b *testing.B) {
	const year = 250 * 365 * 24 * 3600
	for name, runs := range map[string]ledger.Height{"sound": 1, "1024 runs": 1024} {
		b.Run(name, func(b *testing.B) {
			m := members(7, 32, "main", "second")
			m.KeepFrom, m.Archive, m.ArchivedFrom = year/runs*runs+1, markers["main"], 1
			for i := range m.Stores {
				for run := range runs {
					m.Stores[i].Has = append(m.Stores[i].Has, ranges.Range{Low: run*(year/runs) + 1, High: (run+1)*(year/runs) - min(runs-1, ledger.Height(16*(i+1)))})
				}
			}
			machine, now := New(Config{Self: key(0), Stores: []string{"main", "second"}}), time.Duration(0)
			for b.Loop() {
				now += 100 * time.Millisecond
				for _, s := range m.Stores {
					machine.Step(now, Looked{Store: s.Name, Marker: s.Marker})
				}
				machine.Step(now, Observed{Membership: new(*m), Height: year, Leader: key(0), Following: true, Seated: true})
				machine.Verdict(now)
			}
		})
	}
}
