package disclosure

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestAReportHasOnlyWhatCoveredThePatient(t *testing.T) {
	inWorld(t, func(w *world) {
		note := func(e Event, alter func(*Event)) {
			alter(&e)
			w.node("n6").Note(e)
		}
		asIs := func(*Event) {}
		scoped := func(e *Event) { e.Scoped = true }
		note(lookup("ann", "dr-a"), asIs)
		note(lookup("bob", "dr-b"), asIs)
		note(read("covers", 10, 11), asIs)
		note(read("between", 11, 20), asIs)
		note(read("around", 0, 10), asIs)
		note(read("around", 11, 15), asIs)
		note(read("of-bob", 0, 50), func(e *Event) { e.Keys = []pack.KeyHash{pack.HashKey("bob")} })
		note(read("of-east", 0, 50), func(e *Event) { e.Origin = "east" })
		note(read("of-south", 0, 50), func(e *Event) { e.Origin = "south" })
		note(read("before-scope", 0, 20), scoped)
		note(read("in-scope", 21, 31), scoped)
		note(read("after-scope", 31, 50), scoped)
		note(read("receipt", 40, 41), func(e *Event) { e.Kind = Receipt })
		w.want("n1", "n6 ehr dr-a", "n6 covers", "n6 of-south", "n6 in-scope", "n6 receipt")

		var gained []string
		for _, d := range w.report("n1") {
			if d.Kind == "gained" {
				gained = append(gained, d.Hospital)
			}
		}
		if !slices.Equal(gained, []string{"north", "south", "north"}) {
			t.Errorf("the patient was gained by %v", gained)
		}
	})
}

func TestALookupOutOfScopeOutlivesItsNodeAndThenEveryKeeper(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.node("n6").Record(w.Context(), lookup("ann", "dr-a")))
		w.kill("n6")
		w.seat("n4", "n5")
		for _, name := range []string{"n1", "n2", "n3"} {
			w.kill(name)
		}
		w.want("n4", "n6 ehr dr-a", "n1 "+silent, "n2 "+silent, "n3 "+silent, "n6 "+silent)
	})
}

func TestALookupOutOfScopeNeedsItsDiskAndMostKeepers(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		record := func() error {
			ctx, cancel := context.WithTimeout(w.Context(), time.Second)
			defer cancel()
			return n.Record(ctx, lookup("ann", "dr-a"))
		}
		w.node("n1").paused.Store(true)
		w.must(record())
		w.node("n3").paused.Store(true)
		if record() == nil {
			t.Error("it was recorded with one keeper of three")
		}
		w.node("n3").paused.Store(false)
		n.disk.Intercept(func(string) error { return syscall.ENOSPC })
		if record() == nil {
			t.Error("it was recorded with no disk")
		}
	})
}

func TestRecordsWaitForADiskThatFails(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		n.disk.Intercept(func(string) error { return syscall.ENOSPC })
		for _, user := range []string{"dr-a", "dr-b"} {
			n.Note(lookup("ann", user))
			w.rest()
		}
		if w.want("n1", "n6 "+silent); len(n.Problems()) != 1 {
			t.Errorf("its problems are %q", n.Problems())
		}
		n.disk.Intercept(nil)
		w.rest()
		if w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b"); len(n.Problems()) != 0 {
			t.Errorf("its problems are %q", n.Problems())
		}
	})
}

func TestKeepersThatLoseTheirDisksInTurnAreRefilled(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.rest()
		w.kill("n6")
		for _, name := range []string{"n1", "n2", "n3"} {
			w.node(name).stop()
			w.start(name, vfs.NewMem())
			time.Sleep(2 * relayEvery)
		}
		w.want("n1", "n6 ehr dr-a", "n6 "+silent, "n1 "+broken, "n2 "+broken, "n3 "+broken)
	})
}

func TestACrashShowsAsACutAndAStopDoesNot(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n5").Note(lookup("ann", "dr-a"))
		w.node("n5").stop()
		w.start("n5", w.node("n5").disk)
		w.start("n6", w.kill("n6"))
		w.want("n1", "n5 ehr dr-a", "n6 "+cut)
	})
}

func TestALeaverIsNamedUnlessItClosedItsRecords(t *testing.T) {
	inWorld(t, func(w *world) {
		w.node("n5").stop()
		w.kill("n6")
		membership := w.log.State.Membership
		unheard := state.NodeInfo{Enrolment: w.log.Enrol(ledger.RoleNode, "n7").Enrolment}
		membership.Members = append(membership.Members, state.Member{NodeInfo: unheard})
		for _, name := range []string{"n5", "n6", "n7"} {
			membership.Named(name).Standing = state.Released
		}
		w.want("n1", "n6 "+cut, "n7 "+none)
	})
}

func TestANodeOnAnOldDiskHidesNothingThatWasKept(t *testing.T) {
	inWorld(t, func(w *world) {
		old := w.node("n6").disk.Crash(func() bool { return true })
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.node("n6").stop()
		w.start("n6", old)
		w.node("n6").Note(lookup("ann", "dr-b"))
		w.rest()
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b", "n6 "+broken)
	})
}

func TestAnAlteredRecordShowsAsAHoleAndIsMendedAtAStart(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, user := range []string{"dr-a", "dr-b"} {
			w.node("n6").Note(lookup("ann", user))
			w.rest()
		}
		s, name := w.node("n1").store, w.node("n6").routine.id.fileName("000000000001")
		data, err := s.folder.Read(name, 0, 0, disk.ToEnd)
		w.must(err)
		altered := disk.Label(s.folder.Log)
		for _, r := range disk.Records(data, salt) {
			altered = disk.AppendRecord(altered, r.Head, disk.Raw(bytes.ReplaceAll(r.Body, []byte("dr-a"), []byte("dr-x"))))
		}
		w.must(s.folder.Replace(name, altered))
		w.want("n1", "n6 ehr dr-b", "n6 "+hole)

		altered[bytes.Index(altered, []byte("dr-x"))] ^= 1 // now it is only rot
		w.must(s.folder.Replace(name, altered))
		w.node("n1").stop()
		w.start("n1", w.node("n1").disk)
		w.want("n1", "n6 ehr dr-a", "n6 ehr dr-b")
	})
}

func TestAFollowerCostsABatchAMinuteAndAnIdleNodeNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		for position := range ledger.Position(600) {
			n.Note(read("follower", position, position+1))
			time.Sleep(time.Second)
		}
		w.rest()
		synctest.Wait()
		if signed, _ := n.seal(&n.routine, false); signed > 13 {
			t.Errorf("ten minutes took %d batches", signed)
		}
		calls := w.calls.Load()
		if w.rest(); w.calls.Load() != calls {
			t.Errorf("idle nodes made %d calls", w.calls.Load()-calls)
		}
		w.want("n2", "n6 follower")
	})
}

func TestAKeeperRefusesRecordsThatAreNotTheSendersOwn(t *testing.T) {
	inWorld(t, func(w *world) {
		latest := func(name string) *batch {
			b, err := w.node(name).store.latest(w.node(name).routine.id)
			w.must(err)
			return b
		}
		unsigned, renamed := latest("n6"), latest("n6")
		unsigned.Number++
		renamed.Node.Name = "n5"
		sender := w.node("n6").config.Credentials
		renamed.Signature = ledger.SignAccess(w.log.ID, renamed.hash(), sender.PrivateKey)
		for i, bad := range [][]byte{ledger.Marshal(latest("n5")), ledger.Marshal(unsigned), ledger.Marshal(renamed), []byte("junk")} {
			if _, err := w.node("n1").Keep(sender.Identity, &api.KeepRecordsRequest{Batches: [][]byte{bad}}); !errors.Is(err, ErrRefused) {
				t.Errorf("batch %d: %v", i, err)
			}
		}
	})
}

func sampleBatch() *batch {
	return &batch{Node: ledger.Enrolment{Role: ledger.RoleNode, Name: "n1"}, Run: 1, Number: 2, Time: 3, Lost: 4, Events: []Event{lookup("ann", "dr-a"), read("ehr", 5, 6)}}
}

func TestTheFormatOfABatchIsFixed(t *testing.T) {
	if got := sampleBatch().hash().String(); got != "f4151cfcaec2" {
		t.Errorf("its hash is %s", got)
	}
}

func FuzzBatch(f *testing.F) {
	f.Add(ledger.Marshal(sampleBatch()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if b := new(batch); ledger.Unmarshal(data, b) == nil && !bytes.Equal(ledger.Marshal(b), data) {
			t.Error("a batch has two encodings")
		}
	})
}

func BenchmarkNoteALookup(b *testing.B) {
	var p pending
	for i := 0; b.Loop(); i++ {
		if p.add(lookup("ann", "dr-a")); i%10_000 == 0 {
			p.take()
		}
	}
}
