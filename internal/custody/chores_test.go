package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func (r *rig) witnessesMarker(store string, marker ledger.Hash) bool {
	return r.verdict().Findings.Cover(state.Finding{Fact: state.Marked, Store: store, Marker: marker})
}

func TestANewStoreIsMarkedAtOnceByAnAcceptor(t *testing.T) {
	for self, marks := range map[int]bool{1: true, 5: false} {
		m := members(5, 1, "main")
		m.Stores[0].Marker = ledger.Hash{}
		r := &rig{T: t, Machine: New(Config{Self: key(self), Stores: []string{"main"}}), membership: m, looks: map[string]Looked{"main": {Store: "main"}}}
		r.tick()
		r.wantSaid(r.verdict().Problems, "")
		if (len(r.open(Mark)) == 1) != marks {
			t.Errorf("node %d has the tasks %+v", self, r.tasks)
		}
		if r.look(Looked{Store: "main", Marker: ledger.Hash{7}}); r.witnessesMarker("main", ledger.Hash{7}) != marks {
			t.Errorf("node %d would witness %+v", self, r.verdict().Findings)
		}
	}
}

func TestAWipedStoreIsBegunAfreshOnlyWhileTheOthersArePresentAndHaveAllThatItHad(t *testing.T) {
	for name, hinder := range map[string]func(r *rig){
		"":                           func(*rig) {},
		"the other is not mounted":   func(r *rig) { r.look(Looked{Store: "second"}) },
		"the other is away":          func(r *rig) { r.look(Looked{Store: "second", Err: errAway}) },
		"the other has damage":       func(r *rig) { r.damage("second", blocks(5, 5)) },
		"this node has found damage": func(r *rig) { r.find("second", blocks(5, 5)) },
		"it is leaving":              func(r *rig) { r.change(func(m *state.Membership) { m.Store("main").LeavingSince = 9 }) },
	} {
		r := newRig(t, 1, "main", "second")
		hinder(r)
		r.look(Looked{Store: "main"})
		r.wait(replacedAfter - time.Second)
		r.look(Looked{Store: "main", Err: errAway})
		r.look(Looked{Store: "main"})
		if r.wait(replacedAfter - time.Second); len(r.open(Mark)) > 0 {
			t.Fatalf("%s: a store is marked that has not been empty for %v on end", name, replacedAfter)
		}
		r.wait(2 * time.Second)
		marks := len(r.open(Mark)) > 0
		r.look(Looked{Store: "main", Marker: ledger.Hash{7}})
		r.wait(replacedAfter + time.Second)
		if witnesses := r.witnessesMarker("main", ledger.Hash{7}); marks != (name == "") || witnesses != marks {
			t.Errorf("%q: the node writes a marker: %v; witnesses one: %v", name, marks, witnesses)
		}
	}
}

func TestAFolderThatHasLeftItsFileSystemIsNotBegunAfresh(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.look(Looked{Store: "main", Marker: markers["main"], Volume: 7})
	r.look(Looked{Store: "main", Volume: 1})
	if r.wait(3 * replacedAfter); len(r.open(Mark)) > 0 {
		t.Fatal("an empty mount point is marked")
	}
	r.look(Looked{Store: "main", Volume: 7})
	if r.wait(replacedAfter + time.Second); len(r.open(Mark)) == 0 {
		t.Error("the volume is back, and empty, and is not marked")
	}
}

func TestANodeThatStartsBesideAnEmptyFolderBeginsItAfreshOnlyWhereTheMarkerWas(t *testing.T) {
	for was, want := range map[uint64]bool{0: false, 7: false, 1: true} {
		r := newRig(t, 1, "main", "second")
		r.Machine = New(Config{Self: key(1), Stores: r.config.Stores, Volumes: map[string]uint64{"main": was}})
		r.look(Looked{Store: "main", Volume: 1})
		if r.wait(3 * replacedAfter); len(r.open(Mark)) > 0 != want {
			t.Errorf("the marker was on volume %d, and the folder is on 1: the tasks are %+v", was, r.tasks)
		}
	}
}

func TestALogsOnlyStoreIsNotBegunAfresh(t *testing.T) {
	r := newRig(t, 1, "main")
	r.change(func(m *state.Membership) { m.KeepFrom, m.Store("main").Has = 1, nil })
	r.look(Looked{Store: "main"})
	if r.wait(3 * replacedAfter); len(r.open(Mark)) > 0 {
		t.Error("an empty place is marked")
	}
}

func TestAnAcceptorWitnessesOnlyTheDamageThatItHasSeen(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	suspicion := Heard{key(5), Report{Kind: Suspected, Job: job(0, "main", 0, 0, 0), Blocks: blocks(100, 900)}}
	r.give(suspicion)
	r.want("before it has looked", r.witnessed(state.Wanting), nil)
	r.readAll(blocks(100, 500))
	r.want("afterwards", r.witnessed(state.Wanting), blocks(100, 500))
	r.wait(tellEvery)
	if told := r.take(Suspected); len(told) == 0 || len(told[0].To) != 4 {
		t.Errorf("it tells the other acceptors %+v", told)
	}
	r.damage("main", blocks(100, 500))
	r.take(Suspected)
	if r.wait(time.Minute); len(r.take(Suspected))+len(r.tasks) > 0 {
		t.Errorf("the log has the damage, and the node goes on with %+v", r.tasks)
	}
}

func TestAFalseSuspicionCostsOneSegmentInTenSeconds(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	readings := 0
	for range 30 {
		r.give(Heard{key(5), Report{Kind: Suspected, Job: job(0, "main", 0, 0, 0), Blocks: blocks(1, trimmed)}})
		r.give(Heard{key(77), Report{Kind: Suspected, Job: job(0, "main", 0, 0, 0), Blocks: blocks(50, trimmed)}}) // no member
		for r.wait(time.Second); len(r.tasks) > 0; readings++ {
			if task := r.task(Read); task.Blocks.Len() != 1 {
				t.Fatalf("it reads %v", task.Blocks)
			}
			r.finish(r.tasks[0], Done{Sound: blocks(1, 16)})
		}
	}
	if readings != 3 || len(r.witnessed(state.Wanting)) > 0 {
		t.Errorf("it has made %d readings, and would witness %+v", readings, r.verdict().Findings)
	}
}

func TestDamageThatOnlyOneNodeFoundEndsWhenItReadsAgain(t *testing.T) {
	r := newRig(t, 5, "main", "second")
	r.find("main", blocks(100, 3000))
	r.wait(recheckEvery)
	r.readAll(nil)
	r.want("kept", r.kept(true), nil)
}

func TestANodeStoresWhatNoStoreHas(t *testing.T) {
	r := newRig(t, 5, "main", "second")
	r.give(Holding{Held: blocks(150, 160)})
	r.damage("main", blocks(100, 200))
	if r.wait(time.Minute); len(r.tasks) > 0 {
		t.Fatalf("the other store has the blocks, and the node has begun %+v", r.tasks)
	}
	r.damage("second", blocks(100, 200))
	r.wait(2 * rescueAfter)
	copies := r.open(Copy)
	if len(copies) != 2 || copies[0].Blocks != blocks(150, 160)[0] {
		t.Fatalf("the tasks are %+v", r.tasks)
	}
}

func TestUntilTheSwitchANodeReadsBackWhatItDrops(t *testing.T) {
	due := blocks(1, 3000)
	for name, c := range map[string]struct {
		happen func(r *rig)
		going  []ledger.Height
	}{
		"it drops at once":    {func(*rig) {}, []ledger.Height{1, 99, 101, 3000}},
		"the drop has waited": {func(r *rig) { r.clock += readingLasts; r.tick() }, nil},
		"the store has been away": {func(r *rig) {
			r.look(Looked{Store: "main", Err: errAway})
			r.look(Looked{Store: "main", Marker: markers["main"]})
		}, nil},
		"the store allows deletes": {
			func(r *rig) { r.look(Looked{Store: "main", Marker: markers["main"], Flaw: errDeletable}) }, nil,
		},
		"another node has found damage": {func(r *rig) { r.damage("main", blocks(2000, 3000)) }, []ledger.Height{1, 99, 101, 1999}},
		"that damage has ended": {
			func(r *rig) {
				r.damage("main", blocks(2000, 3000))
				r.change(func(m *state.Membership) { m.Custody.Damaged = nil })
			}, []ledger.Height{1, 99, 101, 1999},
		},
		"the blocks came due once more": {func(r *rig) { r.give(Holding{}); r.tick(); r.give(Holding{Due: due}) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := oldRig(t, 5)
			r.give(Holding{Due: due})
			r.want("before the reading", r.verdict().MayDrop(due, true), nil)
			r.want("unread", r.verdict().Unread, due)
			r.readAll(blocks(100, 100))
			c.happen(r)
			r.want("what may go", r.verdict().MayDrop(blocks(1, trimmed), true), blocks(c.going...))
		})
	}
}

func TestALeaversReadingLastsUntilTheStoreIsAway(t *testing.T) {
	r := oldRig(t, 1)
	r.change(func(m *state.Membership) { m.Members[1].Acceptor, m.Members[1].Standing = false, state.Leaving })
	r.give(Holding{Due: blocks(1, 3000)})
	r.readAll(nil)
	r.wait(10 * time.Minute)
	r.want("unread", r.verdict().Unread, nil)
	r.look(Looked{Store: "main", Err: errAway})
	r.want("unread, with the store away", r.verdict().Unread, blocks(1, 3000))
	r.want("doubted", r.verdict().Doubted, blocks(1, trimmed))
}

func TestUntilTheSwitchEachAcceptorReadsMendedBlocksForItself(t *testing.T) {
	r := oldRig(t, 2)
	r.find("main", blocks(100, 200))
	r.wait(tellEvery)
	r.want("damaged", r.witnessed(state.Damaged), blocks(100, 200))
	r.damage("main", blocks(100, 200))
	for from := range 5 {
		if from != 2 {
			r.vouch(from, job(Read, "main", 100, 200, 50), false)
		}
	}
	if r.wait(time.Second); len(r.tasks) > 0 {
		t.Fatalf("the third acceptor does not wait for the first two: %+v", r.tasks)
	}
	r.wait(2 * time.Second)
	r.finish(r.task(Copy), Done{Sound: blocks(100, 200), Wrote: true})
	r.want("on its own upload and the others' word", r.witnessed(state.Checked), nil)
	r.readAll(nil)
	r.want("on its own reading", r.witnessed(state.Checked), blocks(100, 200))
	if i := slices.IndexFunc(r.sent, func(e Envelope) bool { return e.Report.Frame()[0] != oldTag }); i >= 0 || len(r.sent) == 0 {
		t.Errorf("it has sent nodes of version 8 %+v", r.sent)
	}
}

func TestADropThatWaitsLongForItsReadingIsReported(t *testing.T) {
	r := oldRig(t, 5)
	r.give(Holding{Due: blocks(1, 3000)})
	r.wait(readingLasts - time.Second)
	r.wantSaid(r.verdict().Problems, "")
	r.wait(2 * time.Second)
	r.wantSaid(r.verdict().Problems, "too slow to read back")
	r.readAll(nil)
	r.wantSaid(r.verdict().Problems, "")
}

// A node learns what bodies a file holds only when that file's turn comes.
func TestUntilTheSwitchWhatANodeTurnsOutToHoldBelowIsReadBackToo(t *testing.T) {
	all, rotten := blocks(1, 3000), blocks(100, 100)
	r := oldRig(t, 5)
	r.give(Holding{Due: all.Minus(rotten)})
	r.readAll(rotten)
	r.want("what may go", r.verdict().MayDrop(all, true), all.Minus(rotten))
	r.give(Holding{Due: all})
	r.tick()
	r.want("what may go before another reading", r.verdict().MayDrop(all, true), all.Minus(rotten))
	r.readAll(rotten)
	r.want("and after it", r.verdict().MayDrop(all, true), all.Minus(rotten))
}
