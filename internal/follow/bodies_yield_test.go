package follow

import (
	"testing"
	"time"

	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func (m *member) PutHistory(p *ledger.Pack, synced func()) {
	m.historyPuts.Add(1)
	m.Put(p, synced)
}

func (m *member) ReadHistory(keys []packstore.Key, maxBytes int) ([][]byte, error) {
	m.historyReads.Add(1)
	return m.Read(keys, maxBytes)
}

func TestOnlyHistoryYieldsTheDisk(t *testing.T) {
	play(t, setting{}, func(w *world) {
		count := func() (puts, reads int64) {
			for _, m := range w.acceptors {
				puts += m.historyPuts.Load()
				reads += m.historyReads.Load()
			}
			return puts, reads
		}
		w.pass(3 * time.Second)
		if puts, reads := count(); puts+reads > 0 {
			t.Errorf("following the log took %d puts and %d reads that yield", puts, reads)
		}
		w.wipe(w.acceptors[0])
		w.pass(time.Second)
		w.wantAll(w.acceptors[:1], time.Minute)
		if puts, reads := count(); puts == 0 || reads == 0 {
			t.Errorf("copying history took %d puts and %d reads that yield", puts, reads)
		}
	})
}
