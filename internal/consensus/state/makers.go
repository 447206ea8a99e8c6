package state

import (
	"maps"
	"slices"

	"example.com/kestrel/ledger"
)

const (
	// maxRuns bounds the runs that are remembered for one key. A run is one process that makes packs.
	maxRuns = 256
	// sweepEvery is how many blocks go by between sweeps for runs that have lapsed.
	sweepEvery = 256
)

// Makers remembers the last pack that was listed of each run. A pack must have a higher number. So a pack
// is listed at most once, and its maker knows that it is void as soon as a later one is listed. A run is
// forgotten once its listed packs are all past their last heights. The zero value is empty.
type Makers struct{ byKey map[ledger.Key]maker }

type maker struct {
	runs  []makerRun    // the one listed longest ago first
	floor ledger.Height // a run that was forgotten early had packs with last heights up to this
}

type makerRun struct {
	id, number uint64
	until      ledger.Height
}

func (m *maker) index(run uint64) int {
	for i := len(m.runs) - 1; i >= 0; i-- {
		if m.runs[i].id == run {
			return i
		}
	}
	return -1
}

// Listed returns the number of the last listed pack of the header's run, or 0 if none is remembered.
func (ms *Makers) Listed(h *ledger.PackHeader) uint64 {
	m := ms.byKey[h.Signer.Key]
	if i := m.index(h.Run); i >= 0 {
		return m.runs[i].number
	}
	return 0
}

func (ms *Makers) admits(h *ledger.PackHeader) bool {
	return h.Number > ms.Listed(h) && h.Last > ms.byKey[h.Signer.Key].floor
}

func (ms *Makers) note(h *ledger.PackHeader) {
	if ms.byKey == nil {
		ms.byKey = map[ledger.Key]maker{}
	}
	m, run := ms.byKey[h.Signer.Key], makerRun{h.Run, h.Number, h.Last}
	if i := m.index(h.Run); i >= 0 {
		run.until, m.runs = max(run.until, m.runs[i].until), slices.Delete(m.runs, i, i+1)
	} else if len(m.runs) == maxRuns {
		m.floor, m.runs = max(m.floor, m.runs[0].until), slices.Delete(m.runs, 0, 1)
	}
	m.runs = append(m.runs, run)
	ms.byKey[h.Signer.Key] = m
}

// sweep is called after each block.
func (ms *Makers) sweep(height ledger.Height) {
	if height%sweepEvery != 0 {
		return
	}
	for key, m := range ms.byKey {
		m.runs = slices.DeleteFunc(m.runs, func(run makerRun) bool { return run.until <= height })
		if ms.byKey[key] = m; len(m.runs) == 0 && m.floor <= height {
			delete(ms.byKey, key)
		}
	}
}

func (ms *Makers) clone() *Makers {
	clone := &Makers{make(map[ledger.Key]maker, len(ms.byKey))}
	for key, m := range ms.byKey {
		clone.byKey[key] = maker{slices.Clone(m.runs), m.floor}
	}
	return clone
}

func (ms *Makers) Code(c *ledger.Codec) {
	keys := slices.SortedFunc(maps.Keys(ms.byKey), ledger.Key.Compare)
	if c.Decoding() {
		ms.byKey = map[ledger.Key]maker{}
	}
	ledger.Each(c, &keys, func(key *ledger.Key) {
		key.Code(c)
		m := ms.byKey[*key]
		ledger.Uint64(c, &m.floor)
		ledger.Each(c, &m.runs, func(run *makerRun) {
			ledger.Uint64(c, &run.id)
			ledger.Uint64(c, &run.number)
			ledger.Uint64(c, &run.until)
		})
		if c.Decoding() {
			ms.byKey[*key] = m
		}
	})
}
