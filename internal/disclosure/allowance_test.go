package disclosure

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func payer(hospital string, key byte) Payer {
	return Payer{ledger.Key{key}, ledger.Key{key}, hospital}
}

// answer is what a node does with an event before it gives the answer. It reports whether the key was admitted.
func (w *world) answer(node string, p Payer, e Event) bool {
	err := w.node(node).Admit(p)
	if err == nil {
		e.Source = &Source{Payer: p}
		w.node(node).Note(e)
	} else if !errors.Is(err, ErrBusy) {
		w.Fatal(err)
	}
	return err == nil
}

// spend has a key make long lookups until it is busy, and says about how many bytes those took.
func (w *world) spend(node string, p Payer) (bytes int) {
	for i := 0; w.answer(node, p, lookup("bob", fmt.Sprintf("%x%0240d", p.Key[0], i))); i++ {
		bytes += 300
	}
	return bytes
}

func (w *world) setRoom(level headroom.Level, names ...string) {
	for _, name := range names {
		w.node(name).room.Store(uint32(level))
	}
}

func TestAKeyBeyondItsAllowanceIsBusyAndThenItsHospital(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setRoom(headroom.Full, "n6")
		ann := lookup("ann", "dr-a")
		w.spend("n6", payer("south", 1))
		if !w.answer("n6", payer("south", 2), ann) {
			t.Error("one key has made its whole hospital busy")
		}
		w.spend("n6", payer("south", 2))
		if w.answer("n6", payer("south", 3), ann) {
			t.Error("a hospital's third key has an allowance of its own")
		}
		if passedOn := (Payer{ledger.Key{1}, ledger.Key{9}, "north"}); !w.answer("n6", passedOn, ann) {
			t.Error("another hospital is busy")
		}
		time.Sleep(time.Second)
		if !w.answer("n6", payer("south", 1), ann) {
			t.Error("the key stays busy")
		}
		w.wantUsers("n1", "dr-a", "dr-a", "dr-a")
	})
}

func TestAPharmacyAndEveryReaderAtThePeakAreNeverBusy(t *testing.T) {
	r := &Recorder{config: Config{KeyBytes: DefaultKeyBytes, Room: func() headroom.Level { return headroom.Ample }}, store: new(store)}
	inWorld(t, func(*world) {
		note := func(p Payer, e Event) {
			if err := r.Admit(p); err != nil {
				t.Fatal(err)
			}
			r.charge(p, r.routine.pending.add(e).bytes)
		}
		for tick := range ledger.Position(2000) { // 20 s
			for i := range 100 {
				e := lookup("ann", fmt.Sprintf("%064d", int(tick)*100+i))
				e.Purpose = "dispensing against a repeat prescription at the outpatient counter"
				note(payer("south", 1), e)
			}
			for reader := range byte(60) {
				note(payer("south", 2+reader), read(fmt.Sprint("reader", reader), tick*1200, (tick+1)*1200))
			}
			resent := read("reader0", 0, 0)
			resent.Keys = make([]pack.KeyHash, 1200)
			note(payer("south", 2), resent)
			if time.Sleep(10 * time.Millisecond); tick%500 == 499 {
				r.routine.pending.take()
			}
		}
	})
}

func TestRecordsThatCannotBeDroppedSlowTheBusiestKeysOnceTheDiskIsShort(t *testing.T) {
	inWorld(t, func(w *world) {
		w.setRoom(headroom.Short, "n1")
		if w.node("n1").shortOfRoom() {
			t.Error("records within their bound are rationed")
		}
		w.flood()
		if bytes := w.spend("n1", payer("south", 1)); bytes > 5*scarceBytes {
			t.Errorf("a key took %d bytes at once", bytes)
		}
		if !w.answer("n1", payer("south", 2), lookup("ann", "dr-a")) {
			t.Error("a quiet key is busy")
		}
	})
}

func TestAnExhaustedDiskTakesNoMoreRecordsAndNoneIsLost(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.give("n6", "dr-a"))
		w.setRoom(headroom.Exhausted, "n1", "n2", "n3", "n5")
		w.flood()
		w.flood()
		w.must(w.give("n6", "dr-b"))
		for range 100 {
			w.spend("n5", payer("south", 1))
			time.Sleep(allowanceBurst)
		}
		w.rest()
		for _, name := range []string{"n1", "n5"} {
			if bytes := w.bytesAt(name); bytes > 2*lastBytes {
				t.Errorf("%s holds %d bytes", name, bytes)
			}
		}
		w.setRoom(headroom.Ample, "n1", "n2", "n3", "n5")
		w.rest()
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b")
		if !w.answer("n5", payer("south", 1), lookup("ann", "dr-c")) {
			t.Error("the key stays busy")
		}
	})
}

func TestEveryKeyIsBusyBeforeADiskThatFailsCostsARecord(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		n.disk.Intercept(func(string) error { return syscall.EIO })
		e := read("ehr", 0, 0)
		e.Keys = make([]pack.KeyHash, maxEventKeys)
		for range 2 * maxPendingBytes / ledger.Size(&e) {
			w.answer("n6", payer("south", 1), e)
			time.Sleep(10 * time.Millisecond)
		}
		if lost := n.routine.pending.everLost.Load(); lost > 0 || n.Admit(payer("north", 2)) == nil {
			t.Errorf("%d records are lost, or the node answers on", lost)
		}
	})
}
