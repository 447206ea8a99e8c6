package whole

import (
	"slices"
	"time"
)

// A tally is all that has been done up to a moment, or between two.
type tally struct {
	at        time.Duration
	committed int // bytes
	flows     map[Flow]int
	// The machines' work is in time at the usual speed, so a slow machine does not count for more.
	processor, disk time.Duration
}

func (c *cluster) tally() tally {
	t := tally{at: c.now(), committed: c.counts().committed * entryBytes, flows: c.network.Carried()}
	for _, m := range c.members() {
		t.processor += usualProcessor.Cost(m.Processor.Served())
		t.disk += usualDisk.Cost(m.Disk.Served())
	}
	return t
}

func (t tally) since(earlier tally) tally {
	flows := map[Flow]int{}
	for flow, bytes := range t.flows {
		flows[flow] = bytes - earlier.flows[flow]
	}
	return tally{t.at - earlier.at, t.committed - earlier.committed, flows, t.processor - earlier.processor, t.disk - earlier.disk}
}

// during returns what is done while some time passes.
func (c *cluster) during(d time.Duration) tally {
	before := c.tally()
	time.Sleep(d)
	return c.tally().since(before)
}

func (t tally) bytes(match func(Flow) bool) (bytes float64) {
	for flow, n := range t.flows {
		if match(flow) {
			bytes += float64(n)
		}
	}
	return bytes
}

func (t tally) perByte(match func(Flow) bool) float64 { return t.bytes(match) / float64(t.committed) }

func (c *cluster) fromPackers(f Flow) bool { return f.Port == clientPort && c.isHospital(f.From) }

// toAcceptors counts a copy alike whether its packer or another acceptor sent it.
// It leaves out the spares, since a newcomer's history is not a cost of lateness.
func (c *cluster) toAcceptors(f Flow) bool {
	return !c.isStore(f.From) && slices.ContainsFunc(c.seats[:acceptors], func(m *member) bool { return m.Machine == f.To })
}

func (c *cluster) toHospitals(f Flow) bool { return !c.isStore(f.From) && c.isHospital(f.To) }

func (c *cluster) isHospital(m *Machine) bool {
	return slices.ContainsFunc(c.hospitals, func(h *hospital) bool { return h.Machine == m })
}
