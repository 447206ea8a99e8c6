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

// Packers remembers the last pack that was listed of each run. A pack must have a higher number. So a pack
// is listed at most once, and its packer knows that it has expired as soon as a later one is listed. A run is
// forgotten once its listed packs are all past their last heights. The zero value is empty.
type Packers struct{ byKey map[ledger.Key]packer }

type packer struct {
	runs  []packerRun   // the one listed longest ago first
	floor ledger.Height // a run that was forgotten early had packs with last heights up to this
}

type packerRun struct {
	id, number uint64
	until      ledger.Height
}

func (m *packer) index(run uint64) int {
	for i := len(m.runs) - 1; i >= 0; i-- {
		if m.runs[i].id == run {
			return i
		}
	}
	return -1
}

// Listed returns the number of the last listed pack of the header's run, or 0 if none is remembered.
func (ms *Packers) Listed(h *ledger.PackHeader) uint64 {
	m := ms.byKey[h.Signer.Key]
	if i := m.index(h.Run); i >= 0 {
		return m.runs[i].number
	}
	return 0
}

func (ms *Packers) admits(h *ledger.PackHeader) bool {
	return h.Number > ms.Listed(h) && h.Last > ms.byKey[h.Signer.Key].floor
}

func (ms *Packers) note(h *ledger.PackHeader) {
	if ms.byKey == nil {
		ms.byKey = map[ledger.Key]packer{}
	}
	m := ms.byKey[h.Signer.Key]
	run := packerRun{h.Run, h.Number, h.Last}
	if i := m.index(h.Run); i >= 0 {
		run.until = max(run.until, m.runs[i].until)
		m.runs = slices.Delete(m.runs, i, i+1)
	} else if len(m.runs) == maxRuns {
		m.floor = max(m.floor, m.runs[0].until)
		m.runs = slices.Delete(m.runs, 0, 1)
	}
	m.runs = append(m.runs, run)
	ms.byKey[h.Signer.Key] = m
}

// sweep is called after each block.
func (ms *Packers) sweep(height ledger.Height) {
	if height%sweepEvery != 0 {
		return
	}
	for key, m := range ms.byKey {
		m.runs = slices.DeleteFunc(m.runs, func(run packerRun) bool { return run.until <= height })
		ms.byKey[key] = m
		if len(m.runs) == 0 && m.floor <= height {
			delete(ms.byKey, key)
		}
	}
}

func (ms *Packers) clone() *Packers {
	clone := &Packers{make(map[ledger.Key]packer, len(ms.byKey))}
	for key, m := range ms.byKey {
		clone.byKey[key] = packer{slices.Clone(m.runs), m.floor}
	}
	return clone
}

func (ms *Packers) Code(c *ledger.Codec) {
	keys := slices.SortedFunc(maps.Keys(ms.byKey), ledger.Key.Compare)
	if c.Decoding() {
		ms.byKey = map[ledger.Key]packer{}
	}
	ledger.Each(c, &keys, func(key *ledger.Key) {
		key.Code(c)
		m := ms.byKey[*key]
		ledger.Uint64(c, &m.floor)
		ledger.Each(c, &m.runs, func(run *packerRun) {
			ledger.Uint64(c, &run.id)
			ledger.Uint64(c, &run.number)
			ledger.Uint64(c, &run.until)
		})
		if c.Decoding() {
			ms.byKey[*key] = m
		}
	})
}
