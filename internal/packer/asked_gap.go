package packer

import (
	"slices"
	"time"
)

// askedGap returns the longest time between small packs that most acceptors ask for.
// A silent one counts as asking for none, so no minority can make it longer than an honest acceptor asks.
func (m *Packer) askedGap() time.Duration {
	gaps := make([]time.Duration, 0, 16)
	for _, a := range m.acceptors {
		switch s := a.session; {
		case s == nil:
			gaps = append(gaps, 0)
		case !s.unseated:
			gaps = append(gaps, s.packGap)
		}
	}
	if len(gaps) == 0 {
		return 0
	}
	slices.Sort(gaps)
	return gaps[(len(gaps)-1)/2]
}

// longestCrowdedGap bounds [Packer.crowdedGap].
const longestCrowdedGap = 2 * time.Second

// crowdedGap is the age of the oldest pack on its way, if the log is crowded. Like packGap, it holds only while a pack is on its way.
// A thousand packers that kept their pace in a stall would leave a backlog that prolongs it.
func (m *Packer) crowdedGap() time.Duration {
	if m.Crowding() == 0 || len(m.flights) == 0 {
		return 0
	}
	return min(m.now.Sub(m.flights[0].signedAt), longestCrowdedGap)
}

// heedGap follows each change of what an acceptor asks for.
func (m *Packer) heedGap() {
	gap := m.askedGap()
	m.crowding.Store(int64(gap))
	m.router.SetCrowding(gap)
}

// Crowding returns the gap that most acceptors last asked for. It is 0 unless very many hospitals write at once.
// Whatever each of those does on a timer, or because an answer is late, the acceptors get a thousand times, so such waits grow with it.
func (m *Packer) Crowding() time.Duration { return time.Duration(m.crowding.Load()) }

// packAt returns the earliest time for the next pack. A pack of enoughBytes waits only after expiries.
func (m *Packer) packAt() (at time.Time) {
	small := m.unpackedBytes < enoughBytes
	if small && len(m.flights) > 0 || m.expiries > 1 {
		at = m.nextPack
	}
	if small && m.nextAsked.After(at) {
		at = m.nextAsked
	}
	return at
}
