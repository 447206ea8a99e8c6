package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestAMachineThatHasNotSeenTheLogLetsNothingGo(t *testing.T) {
	v := New(Config{Self: key(0), Stores: []string{"main"}}).Verdict(0)
	if len(v.MayDrop(blocks(1, 10), true)) > 0 || v.MayRelease() == nil || v.Dispensable > 0 {
		t.Errorf("its verdict is %+v", v)
	}
}

func TestADropAndAReleaseReadNothing(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.give(Holding{Held: blocks(1, trimmed+10), Due: blocks(1, trimmed)})
	r.wait(time.Minute)
	v := r.verdict()
	r.want("what may go", v.MayDrop(blocks(1, trimmed+10), false), blocks(1, trimmed))
	if v.MayRelease() != nil || len(r.tasks)+len(r.sent)+len(v.Unread)+len(v.Problems) > 0 || v.Away {
		t.Errorf("the tasks are %+v, the reports %+v, and the verdict %+v", r.tasks, r.sent, v)
	}
}

func TestWhatANodeKeeps(t *testing.T) {
	all := blocks(1, trimmed)
	for name, c := range map[string]struct {
		happen                   func(r *rig)
		withRoom, pressed, doubt []ledger.Height
	}{
		"the log has damage in one store": {func(r *rig) { r.damage("main", blocks(5, 9)) }, []ledger.Height{5, 9}, []ledger.Height{5, 9}, nil},
		"the node has found damage":       {func(r *rig) { r.find("second", blocks(5, 9)) }, []ledger.Height{5, 9}, []ledger.Height{5, 9}, nil},
		"both lack some blocks": {
			func(r *rig) { r.damage("main", blocks(5, 9)); r.find("second", blocks(9, 12)) }, []ledger.Height{5, 12}, []ledger.Height{5, 12}, []ledger.Height{9, 9},
		},
		"the damage was found in another place": {func(r *rig) { r.give(Found{Store: "main", Marker: ledger.Hash{9}, Missing: all}) }, nil, nil, nil},
		"a store is away":                       {func(r *rig) { r.look(Looked{Store: "main", Err: errAway}) }, []ledger.Height{1, trimmed}, nil, nil},
		"both are away": {
			func(r *rig) {
				r.look(Looked{Store: "main", Err: errAway})
				r.look(Looked{Store: "second", Err: errAway})
			}, []ledger.Height{1, trimmed}, nil, nil,
		},
		"the node was paused": {func(r *rig) { r.clock += 2 * lookLasts }, []ledger.Height{1, trimmed}, nil, nil},
		"a store is empty, and then away": {
			func(r *rig) { r.look(Looked{Store: "main"}); r.look(Looked{Store: "main", Err: errAway}) }, []ledger.Height{1, trimmed}, []ledger.Height{1, trimmed}, nil,
		},
		"both are other places": {
			func(r *rig) { r.look(Looked{Store: "main"}); r.look(Looked{Store: "second", Marker: ledger.Hash{9}}) },
			[]ledger.Height{1, trimmed}, []ledger.Height{1, trimmed}, []ledger.Height{1, trimmed},
		},
		"a store allows deletes": {
			func(r *rig) { r.look(Looked{Store: "main", Marker: markers["main"], Flaw: errDeletable}) }, []ledger.Height{1, trimmed}, []ledger.Height{1, trimmed}, nil,
		},
		"that is accepted": {
			func(r *rig) {
				r.config.Deletable = true
				r.look(Looked{Store: "main", Marker: markers["main"], Flaw: errDeletable})
			}, nil, nil, nil,
		},
		"the damage is expired, written off or from before the archive": {
			func(r *rig) {
				r.damage("main", blocks(1, 30))
				r.change(func(m *state.Membership) {
					m.ArchivedFrom, m.Custody.ExpiredBelow, m.Custody.Lost = 5, 10, blocks(20, 30)
				})
			}, []ledger.Height{10, 19}, []ledger.Height{10, 19}, nil,
		},
		"the node's own settings give the damage up": {
			func(r *rig) { r.give(Declared{Lost: all, ExpiredBelow: trimmed}); r.damage("main", blocks(5, 9)) }, []ledger.Height{5, 9}, []ledger.Height{5, 9}, nil,
		},
		"one copy is enough": {
			func(r *rig) { r.damage("main", blocks(5, 9)); r.change(func(m *state.Membership) { m.Copies = 1 }) }, nil, nil, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 5, "main", "second")
			c.happen(r)
			r.want("kept while there is room", r.kept(false), blocks(c.withRoom...))
			r.want("kept under pressure", r.kept(true), blocks(c.pressed...))
			r.want("doubted", r.verdict().Doubted, blocks(c.doubt...))
			if err := r.verdict().MayRelease(); (err != nil) != (len(c.doubt) > 0) {
				t.Errorf("a release: %v", err)
			}
		})
	}
}

func TestATrimRestsOnEnoughReliableStores(t *testing.T) {
	r := newRig(t, 1, "main", "second", "third")
	r.setHas("main", blocks(1, trimmed+30))
	r.wantDispensable("with one copy", trimmed+1)
	r.setHas("second", blocks(1, trimmed+20))
	r.setHas("third", blocks(1, trimmed+10))
	r.wantDispensable("with two", trimmed+21)
	r.find("main", blocks(trimmed+15, trimmed+15))
	r.wantDispensable("with damage that only this node knows of", trimmed+15)
	r.look(Looked{Store: "second", Err: errAway})
	r.wantDispensable("with one store away", trimmed+11)
	if r.verdict().Away {
		t.Error("two stores answer, and the node calls the archive away")
	}
	r.look(Looked{Store: "third", Marker: markers["third"], Flaw: errDeletable})
	r.wantDispensable("with another that allows deletes", 0)
	r.look(Looked{Store: "second", Marker: markers["second"]})
	r.wantDispensable("once the first is back", trimmed+15)
	r.change(func(m *state.Membership) { m.Store("second").LeavingSince = 99 })
	r.wantDispensable("once that is leaving", 0)
}

func TestTheFirstTrimOfANewLogWaitsForItsListOfStores(t *testing.T) {
	r := startRig(t, Config{Self: key(1), Stores: []string{"main", "second"}}, members(5, 1))
	r.give(Attested{Store: "main", Marker: markers["main"], Blocks: blocks(1, 10)})
	r.wantDispensable("at version 9", 0)
	want := state.Finding{Fact: state.Configured, Settings: state.NewStoreSettings([]string{"main", "second"}, 0)}
	if !r.verdict().Findings.Cover(want) {
		t.Errorf("the findings are %+v", r.verdict().Findings)
	}
	r.change(func(m *state.Membership) { m.Protocol = ledger.Protocol8 })
	r.wantDispensable("at version 8", 11)
	r.look(Looked{Store: "main", Marker: ledger.Hash{9}})
	r.wantDispensable("with signatures for another place", 1)
}

func TestAStoreThatComesBackIsListedBeforeATrimRestsOnIt(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.setHas("main", blocks(1, trimmed+10))
	r.setHas("second", blocks(1, trimmed+10))
	r.look(Looked{Store: "main", Err: errAway})
	r.keepLists = true
	r.look(Looked{Store: "main", Marker: markers["main"]})
	r.wantDispensable("before the listing", trimmed+1)

	// It was put back from an old backup, so the gap goes on below what was listed.
	first := r.task(List)
	r.finish(first, Done{Missing: setOf(first.Blocks)})
	r.tick()
	r.finish(r.task(List), Done{Missing: blocks(500, first.Blocks.Low-1)})
	r.want("found wanting", r.witnessed(state.Wanting), blocks(500, trimmed+10))
	r.wantDispensable("after the listing", trimmed+1)
}

func TestWhatAStoreTookWhileItAllowedDeletesIsReadAgain(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.look(Looked{Store: "main", Marker: markers["main"], Flaw: errDeletable})
	r.setHas("main", blocks(1, trimmed+3000))
	r.setHas("second", blocks(1, trimmed+3000))
	r.look(Looked{Store: "main", Marker: markers["main"]})
	r.wantDispensable("once it is protected", trimmed+1)
	r.readAll(blocks(trimmed+2500, trimmed+2500))
	r.wantDispensable("after the reading", trimmed+2500)
}

func TestHeadersAreLeftOnlyToEnoughProtectedStores(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.want("sealed", r.witnessed(state.Sealed), blocks(1, 2*sealBlocks-1))
	r.find("main", blocks(9000, 9000))
	r.want("with damage", r.witnessed(state.Sealed), blocks(1, sealBlocks-1))

	r.give(Holding{Proven: blocks(1, trimmed)})
	r.damage("main", blocks(9000, 9000))
	r.damage("second", blocks(9000, 9000))
	r.change(func(m *state.Membership) { m.Custody.Lost = blocks(9000, 9000) })
	r.want("with a header that is written off, and is still here", r.witnessed(state.Sealed), blocks(1, sealBlocks-1))
	for _, name := range r.config.Stores {
		r.look(Looked{Store: name, Marker: markers[name], Evidenced: blocks(9000, 9000)})
	}
	r.want("once the stores have that", r.witnessed(state.Sealed), blocks(1, 2*sealBlocks-1))

	r.config.Deletable = true
	r.look(Looked{Store: "main", Marker: markers["main"], Flaw: errDeletable})
	r.want("where a liar could erase them", r.witnessed(state.Sealed), nil)
	r.give(Holding{})
	r.config.Trusted = func(string) bool { return true }
	r.want("in a trial's folder, with a header that no one has", r.witnessed(state.Sealed), blocks(1, 2*sealBlocks-1))
	r.config.Discard = true
	r.want("with discard", r.witnessed(state.Sealed), nil)
}

func TestGapsAreWitnessedByTheNodesOwnSettings(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.give(Declared{Lost: blocks(10, 20, trimmed, trimmed+50), ExpiredBelow: 100})
	r.tick()
	r.want("lost", r.witnessed(state.Lost), blocks(10, 20, trimmed, trimmed))
	r.give(Declared{ExpiredBelow: 200})
	r.tick()
	if found := r.verdict().Findings; !slices.Contains(found, state.Finding{Fact: state.Expired, Blocks: below(100)}) || !found.Cover(state.Finding{Fact: state.Expired, Blocks: below(200)}) {
		t.Errorf("a leader whose clock is fast would offer only %+v", found)
	}
	r.give(Declared{})
	r.want("expired, once the clock is set back", r.witnessed(state.Expired), nil)
	r.config.Discard = true
	r.tick()
	r.want("expired, with discard", r.witnessed(state.Expired), blocks(1, trimmed))

	replica := newRig(t, 5, "main", "second")
	replica.give(Declared{Lost: blocks(10, 20)})
	if found := replica.verdict().Findings; len(found) > 0 {
		t.Errorf("a replica would witness %+v", found)
	}
}

func TestTheStatusSaysWhatIsWrongAndWhatToDo(t *testing.T) {
	for want, happen := range map[string]func(r *rig){
		"": func(*rig) {},
		"store second is failing, so no disk can be freed: no answer": func(r *rig) { r.look(Looked{Store: "second", Err: errAway}) },
		"store second has no marker: mount it":                        func(r *rig) { r.look(Looked{Store: "second"}) },
		"store second is not this log's":                              func(r *rig) { r.look(Looked{Store: "second", Marker: ledger.Hash{9}}) },
		"store second has the marker of the store main":               func(r *rig) { r.look(Looked{Store: "second", Marker: markers["main"]}) },
		"store main: it allows deletes, so no disk is freed":          func(r *rig) { r.look(Looked{Store: "main", Marker: markers["main"], Flaw: errDeletable}) },
		"has lost blocks 5 to 9 (gaps in all: 1); it is being filled": func(r *rig) { r.damage("main", blocks(5, 9)) },
		"has lost blocks 9 to 9 (gaps in all: 1); nodes keep":         func(r *rig) { r.find("main", blocks(5, 9)); r.find("second", blocks(9, 9)) },
		"blocks 5 to 9 is withheld, not lost (runs in all: 1): no answer": func(r *rig) {
			r.give(Found{Store: "main", Marker: markers["main"], Missing: blocks(5, 9), Withheld: errAway})
		},
		"100 blocks are in fewer than 2 stores": func(r *rig) { r.setHas("second", blocks(101, trimmed)) },
		"a store named third: give its address": func(r *rig) {
			r.change(func(m *state.Membership) { m.Stores = append(m.Stores, state.Store{Name: "third"}) })
		},
	} {
		r := newRig(t, 0, "main", "second")
		happen(r)
		r.wantSaid(r.verdict().Problems, want)
	}
}
