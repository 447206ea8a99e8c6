package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

var ownRound = ledger.Round{Number: 5}

// inRound puts the rig in a round that began at block 30,000. Tasks on groups/ then stay open.
func (r *rig) inRound(alter func(*Observed)) *rig {
	r.keepGroups = true
	r.observe = func(log *Observed) {
		log.Round, log.RoundBegan, log.EraBegan = ownRound, 30_000, 1
		alter(log)
	}
	r.tick()
	return r
}

func (r *rig) taskOn(kind TaskKind, store string) Task {
	r.Helper()
	open := slices.DeleteFunc(r.open(kind), func(t Task) bool { return t.Store != store })
	if len(open) != 1 {
		r.Fatalf("the tasks are %+v, want one of kind %d on %s", r.tasks, kind, store)
	}
	return open[0]
}

func (r *rig) chartered() (stores []string) {
	for _, f := range r.verdict().Findings {
		if f.Fact == state.Chartered && f.At == 30_000 {
			stores = append(stores, f.Store)
		}
	}
	return stores
}

func TestAnAcceptorWitnessesOnlyARoundThatItHasReadBack(t *testing.T) {
	r := newRig(t, 1, "main", "second").inRound(func(*Observed) {})
	r.finish(r.taskOn(CheckRound, "main"), Done{Groups: Groups{Found: true}})
	r.finish(r.taskOn(CheckRound, "second"), Done{})
	if got := r.chartered(); !slices.Equal(got, []string{"main"}) {
		t.Errorf("it witnesses %v", got)
	}
	r.wait(standInAfter)
	r.finish(r.taskOn(CheckRound, "second"), Done{})
	r.tick()
	r.finish(r.taskOn(KeepRound, "second"), Done{Err: errAway})
	r.wantSaid(r.verdict().Problems, "second is failing to keep the groups")
	r.look(Looked{Store: "main", Err: errAway})
	if got := r.chartered(); got != nil {
		t.Errorf("with the store away, it witnesses %v", got)
	}
}

func TestANodeWithNoSeatPutsNoRound(t *testing.T) {
	r := newRig(t, 0, "main", "second").inRound(func(log *Observed) { log.Seated = false })
	if r.wait(time.Minute); len(r.open(KeepRound)) > 0 {
		t.Errorf("the tasks are %+v", r.tasks)
	}
}

func TestNoRoundIsPutBeforeTheLogListsItsStores(t *testing.T) {
	r := oldRig(t, 0).inRound(func(*Observed) {})
	if r.wait(time.Minute); len(r.open(KeepRound)) > 0 {
		t.Errorf("the tasks are %+v", r.tasks)
	}
}

func TestTheLeaderKeepsTheRoundInADroppedStoreAndInOneThatLostIt(t *testing.T) {
	r := newRig(t, 0, "main", "second")
	r.change(func(m *state.Membership) { m.Stores = m.Stores[:1] })
	r.inRound(func(*Observed) {})
	for _, lose := range []func(){func() { r.find("main", blocks(5, 6)); r.tick() }, func() { r.wait(recheckRoundEvery + time.Second) }} {
		r.finish(r.taskOn(KeepRound, "main"), Done{Groups: Groups{Found: true}})
		lose()
	}
	r.taskOn(KeepRound, "main")
	r.taskOn(KeepRound, "second")
}

// restarted returns a process whose disk records that both stores have had the round of block 25,000.
func restarted(t *testing.T, alter func(*Observed)) *rig {
	r := newRig(t, 1, "main", "second")
	r.change(func(m *state.Membership) { m.Stores[0].GroupsAt, m.Stores[1].GroupsAt = 25_000, 25_000 })
	return r.inRound(func(log *Observed) {
		log.Seated, log.Recalls = false, true
		alter(log)
	})
}

func TestWhichReadingsBearADiskOut(t *testing.T) {
	var (
		away     = Done{Err: errAway}
		blank    = Done{}
		emptied  = Done{Groups: Groups{Marker: markers["main"]}}
		foreign  = Done{Groups: Groups{Marker: markers["third"], Found: true}}
		whole    = Done{Groups: Groups{Marker: markers["main"], Found: true}}
		later    = Done{Groups: Groups{Found: true, Later: &ledger.Certificate{Tip: ledger.Tip{Round: ledger.Round{Generation: 1 << 62}}}}}
		unproven = Done{Groups: Groups{Unproven: true}, Err: errAway}
	)
	disks := map[string]func(*Observed){
		"a disk":                func(*Observed) {},
		"a first start":         func(log *Observed) { log.Height, log.Membership = 0, members(5, 1) },
		"a disk with no stores": func(log *Observed) { log.Membership = members(5, 1) },
		"a new era":             func(log *Observed) { log.EraBegan = 26_000 },
	}
	for _, c := range []struct {
		disk, stores string
		main, second Done
		cleared      bool
	}{
		{"a disk", "one is whole", whole, away, true},
		{"a disk", "both are away", away, away, false},
		{"a disk", "one is blank", blank, away, false},
		{"a disk", "one has only its marker", emptied, away, false},
		{"a disk", "one has another marker", foreign, away, false},
		{"a disk", "one has a later round", whole, later, false},
		{"a disk", "one may have a later round", whole, unproven, false},
		{"a first start", "one is blank", blank, away, true},
		{"a first start", "both are away", away, away, false},
		{"a first start", "one has a round", blank, later, false},
		{"a disk with no stores", "both are away", away, away, true},
		{"a disk with no stores", "one has a later round", away, later, false},
		{"a new era", "one has nothing of that era yet", emptied, away, true},
	} {
		t.Run(c.disk+": "+c.stores, func(t *testing.T) {
			r := restarted(t, disks[c.disk])
			r.finish(r.taskOn(FindLater, "main"), c.main)
			if r.verdict().MayRecall {
				t.Error("the other store was given no time")
			}
			r.finish(r.taskOn(FindLater, "second"), c.second)
			for _, wait := range []time.Duration{0, time.Minute} {
				if r.wait(wait); r.verdict().MayRecall != c.cleared {
					t.Errorf("after %v, cleared is %v", wait, !c.cleared)
				}
			}
		})
	}
}

func TestAStoreThatHangsHoldsAStartUpForASecond(t *testing.T) {
	r := restarted(t, func(*Observed) {})
	task := r.taskOn(FindLater, "main")
	if task.Blocks.Low != 25_000 || task.Round != ownRound {
		t.Errorf("the task is %+v", task)
	}
	r.finish(task, Done{Groups: Groups{Marker: markers["main"], Found: true}})
	if r.wait(witnessGrace + time.Millisecond); !r.verdict().MayRecall || len(r.open(FindLater)) > 0 {
		t.Errorf("cleared is %v, and the tasks are %+v", r.verdict().MayRecall, r.tasks)
	}
}
