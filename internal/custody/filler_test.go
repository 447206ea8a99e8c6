package custody

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// In a rig's ring of six hospitals, neighbours check the store main, and those that are two apart check the store second.

func TestAnAcceptorBelievesOnlyAPairOfTheStoreWithAReaderInIt(t *testing.T) {
	type word struct {
		from  int
		job   Job
		wrote bool
	}
	copied, read := job(Copy, "main", 100, 200, 50), job(Read, "main", 150, 300, 50)
	elsewhere := read
	elsewhere.Marker = ledger.Hash{9}
	for name, c := range map[string]struct {
		words []word
		want  ranges.Ranges
	}{
		"a copier and a reader":          {[]word{{2, copied, true}, {3, read, false}}, blocks(150, 200)},
		"one node twice":                 {[]word{{2, copied, true}, {2, read, false}}, nil},
		"two copiers":                    {[]word{{2, copied, true}, {3, copied, true}}, nil},
		"a pair of the other store":      {[]word{{2, copied, true}, {4, read, false}}, nil},
		"a stranger":                     {[]word{{2, copied, true}, {77, read, false}}, nil},
		"a reading of another place":     {[]word{{2, copied, true}, {3, elsewhere, false}}, nil},
		"a word from before the damage":  {[]word{{2, job(Copy, "main", 100, 200, 49), true}, {3, read, false}}, nil},
		"a date that is yet to come":     {[]word{{2, copied, true}, {3, job(Read, "main", 100, 200, 3*trimmed), false}}, nil},
		"a word on more than one lot":    {[]word{{2, copied, true}, {3, job(Read, "main", 100, 2000, 50), false}}, nil},
		"a word on stocking, and blocks": {[]word{{2, job(Stock, "main", 0, 0, 50), true}, {3, read, false}}, nil},
	} {
		r := newRig(t, 1, "main", "second")
		r.damage("main", blocks(100, 300))
		for _, w := range c.words {
			r.vouch(w.from, w.job, w.wrote)
		}
		r.want(name, r.witnessed(state.Stored), c.want)
	}
}

func TestAnAcceptorForgetsAPairsWord(t *testing.T) {
	for name, happen := range map[string]func(r *rig){
		"in time":                    func(r *rig) { r.wait(voucherLasts + time.Second) },
		"when the store is away":     func(r *rig) { r.look(Looked{Store: "main", Err: errAway}) },
		"when it finds them missing": func(r *rig) { r.find("main", blocks(100, 200)) },
		"when the reader has left": func(r *rig) {
			r.change(func(m *state.Membership) { m.Members[3].Standing, m.Members[3].Acceptor = state.Released, false })
		},
	} {
		r := newRig(t, 1, "main", "second")
		r.damage("main", blocks(100, 200))
		r.vouch(2, job(Copy, "main", 100, 200, 50), true)
		r.vouch(3, job(Read, "main", 100, 200, 50), false)
		r.want("at first", r.witnessed(state.Stored), blocks(100, 200))
		happen(r)
		r.want(name, r.witnessed(state.Stored), nil)
	}
}

func TestOneArchiverCannotFloodAnAcceptorsTable(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.setHas("main", nil)
	r.vouch(2, job(Copy, "main", 100, 200, 0), true)
	for h := range ledger.Height(5000) {
		r.vouch(5, job(Read, "main", h+2000, h+2000, 0), false)
	}
	r.vouch(3, job(Read, "main", 100, 200, 0), false)
	r.want("stored", r.witnessed(state.Stored), blocks(100, 200))
	if rows := len(r.store("main").vouchers.rows); rows != maxVouchers+2 {
		t.Errorf("the table has %d rows", rows)
	}
}

func TestAnUploadsSignaturesEndNoDamage(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	r.setHas("main", blocks(1, trimmed+10))
	r.damage("main", blocks(trimmed+5, trimmed+10))
	r.give(Attested{Store: "main", Marker: markers["main"], Blocks: blocks(trimmed+1, trimmed+20)})
	r.give(Attested{Store: "second", Marker: ledger.Hash{9}, Blocks: blocks(trimmed+30, trimmed+40)})
	r.want("stored", r.witnessed(state.Stored), blocks(trimmed+11, trimmed+20))
}

func TestAWorkerObeysOnlyTheLeaderAndOnlyWhileItAsks(t *testing.T) {
	r := newRig(t, 5, "main", "second")
	r.damage("main", blocks(100, 200))
	ask := Report{Kind: Asked, Job: job(Copy, "main", 100, 200, 50)}
	r.give(Heard{key(1), ask})
	r.give(Heard{key(0), Report{Kind: Asked, Job: job(Copy, "main", 100, 200, 3*trimmed)}})
	r.give(Heard{key(0), Report{Kind: Asked, Job: job(Mark, "main", 100, 200, 50)}})
	if len(r.tasks) > 0 {
		t.Fatalf("it has begun %+v", r.tasks)
	}
	r.give(Heard{key(0), ask})
	if task := r.task(Copy); !slices.Equal(task.Sources, []string{"second"}) || task.Check || len(r.take(Working)) != 1 {
		t.Errorf("the task is %+v", task)
	}
	if r.wait(askLasts + time.Second); len(r.tasks) > 0 {
		t.Fatal("it goes on unasked")
	}

	r.give(Heard{key(0), ask})
	r.finish(r.task(Copy), Done{Sound: blocks(90, 150), Missing: blocks(151, 200), Wrote: true})
	r.give(Heard{key(0), ask})
	answers := r.take(Finished)
	if len(answers) != 2 || len(r.tasks) > 0 || len(answers[1].To) != 5 || !answers[1].Report.Wrote {
		t.Fatalf("asked twice, it has answered %+v", answers)
	}
	r.want("its word", answers[1].Report.Blocks, blocks(100, 150))

	r.look(Looked{Store: "main", Err: errAway})
	if r.give(Heard{key(0), ask}); len(r.take(Unable)) != 1 {
		t.Error("it stands by its answer while the store is away")
	}
}

func TestALeaderCannotMakeOneWorkerDoEverything(t *testing.T) {
	r := newRig(t, 5, "main", "second")
	for h := range ledger.Height(1000) {
		r.give(Heard{key(0), Report{Kind: Asked, Job: job(Read, "main", h+1, h+1, 0)}})
	}
	if len(r.tasks) != maxRunningJobs {
		t.Errorf("it has begun %d tasks", len(r.tasks))
	}
}

// asked returns the blocks that the leader has asked other nodes to copy.
func (r *rig) asked() (set ranges.Ranges) {
	for _, e := range r.take(Asked) {
		set = set.With(e.Report.Job.Blocks)
	}
	return set
}

func TestWhatNodesWaitToDropIsFilledFirstAndThenTheNewest(t *testing.T) {
	r := newRig(t, 0, "main", "second")
	r.give(Heard{key(5), Report{Kind: Waiting, Blocks: blocks(1, 1500)}})
	r.setHas("second", blocks(trimmed, trimmed))
	r.want("asked for at first", r.asked(), blocks(1, lotBlocks, 19*lotBlocks+1, trimmed-1))
	r.store("second").filler.window.resize(16, 16)
	r.wait(askEvery + time.Second/10)
	r.want("with a wide window", r.asked(), blocks(1, 2*lotBlocks, 6*lotBlocks+1, trimmed-1))

	waiter := newRig(t, 5, "main", "second")
	waiter.give(Holding{Due: blocks(1, 1500)})
	waiter.setHas("second", blocks(1000, trimmed))
	waiter.wait(tellEvery)
	if told := waiter.take(Waiting); len(told) == 0 || told[0].To[0] != key(0) || !slices.Equal(told[0].Report.Blocks, blocks(1, 999)) {
		t.Errorf("a node that waits says %+v", told)
	}
}

func TestALeavingStoreIsMendedOnlyWhereNoOtherHasTheBlocks(t *testing.T) {
	r := newRig(t, 0, "main", "second")
	r.change(func(m *state.Membership) {
		m.Copies, m.Store("main").LeavingSince, m.Store("second").StockedAt = 1, 40, 40
	})
	r.setHas("second", blocks(151, trimmed))
	r.damage("main", blocks(100, 200))
	r.answer(time.Second, func(_ ledger.Key, job Job) ReportKind {
		if job.Store == "main" {
			return Finished
		}
		return Working
	})
	r.want("read back", r.witnessed(state.Stored), blocks(100, 150))
}

func TestTheUploadersAreLeftWhatKeepFromHasJustPassed(t *testing.T) {
	r := newRig(t, 0, "main", "second", "third")
	r.change(func(m *state.Membership) {
		m.KeepFrom += 100
		m.Stores[0].Has, m.Stores[1].Has = blocks(1, trimmed+100), blocks(1, trimmed+100)
	})
	r.wait(uploadersKeep - 2*time.Second)
	r.want("asked for at first", r.asked(), nil)
	r.wait(4 * time.Second)
	r.want("asked for later", r.asked(), blocks(trimmed+1, trimmed+100))
}

// answer has each node that the leader asks reply as a function says, for a time. The zero kind is silence.
func (r *rig) answer(d time.Duration, reply func(worker ledger.Key, job Job) ReportKind) {
	for end := r.clock + d; r.clock < end; r.tick() {
		for _, e := range r.take(Asked) {
			report := Report{Kind: reply(e.To[0], e.Report.Job), Job: e.Report.Job, Blocks: setOf(e.Report.Job.Blocks).Without(ranges.Range{})}
			r.give(Heard{e.To[0], report})
		}
	}
}

func TestTheNextArchiverStandsInForOneThatGetsNowhere(t *testing.T) {
	for name, c := range map[string]struct {
		reply  ReportKind
		within time.Duration
	}{"silent": {0, silentAfter}, "unable": {Unable, 0}, "never done": {Working, leastAllowed}} {
		for _, stage := range []TaskKind{Copy, Read} {
			r := newRig(t, 0, "main", "second")
			r.damage("main", blocks(100, 200))
			var useless ledger.Key
			r.answer(c.within+time.Second, func(worker ledger.Key, job Job) ReportKind {
				if useless == (ledger.Key{}) && job.Kind == stage {
					useless = worker
				}
				if worker == useless {
					return c.reply
				}
				return Finished
			})
			r.want(name, r.witnessed(state.Stored), blocks(100, 200))
		}
	}
}

func TestACopierWhoseStockingFailsEveryCheckIsReplaced(t *testing.T) {
	r := newRig(t, 0, "main", "second")
	r.change(func(m *state.Membership) { m.Store("main").StockedAt = 0 })
	var copiers []ledger.Key
	r.answer(20*time.Second, func(worker ledger.Key, job Job) ReportKind {
		for _, own := range r.open(CheckStock) {
			r.finish(own, Done{Err: errAway})
		}
		if job.Kind == CheckStock {
			r.wait(retryAfter) // by when the last reader may be asked again
			return Unable
		} else if !slices.Contains(copiers, worker) {
			copiers = append(copiers, worker)
		}
		return Finished
	})
	if len(copiers) < 2 {
		t.Error("the first copier's work is checked for ever")
	}
}

func TestLotsThatNoOneHasHoldUpNoOthersAndEachHasItsTurn(t *testing.T) {
	r := newRig(t, 0, "main", "second")
	r.damage("second", blocks(lotBlocks+1, trimmed))
	r.damage("main", blocks(1, trimmed))
	var tried ranges.Ranges
	for range 100 {
		for _, e := range r.take(Asked) {
			if job := e.Report.Job; job.Store == "main" && job.Blocks.Low == 1 {
				r.vouch(int(e.To[0][0]-1), job, job.Kind == Copy)
			} else {
				tried = tried.With(job.Blocks)
				r.give(Heard{e.To[0], Report{Kind: Finished, Job: job}})
			}
		}
		r.tick()
	}
	r.want("stored", r.witnessed(state.Stored), blocks(1, lotBlocks))
	r.want("tried", tried, blocks(lotBlocks+1, trimmed))
}

func TestSignaturesThatOnlyTheLeaderHasOfTrimmedBlocksHoldUpNoTrim(t *testing.T) {
	r := newRig(t, 0, "main", "second")
	r.setHas("main", blocks(1, 100))
	r.give(Attested{Store: "main", Marker: markers["main"], Blocks: blocks(200, 200, 300, 300, 400, 400, trimmed-5, trimmed+20)})
	want := state.Finding{Fact: state.Stored, Blocks: ranges.Range{Low: trimmed + 1, High: trimmed + 20}, Store: "main", Marker: markers["main"]}
	if proposed := r.verdict().Findings; !slices.Contains(proposed, want) {
		t.Errorf("the leader proposes only %v", proposed)
	}
}

func TestAStoreLeavesOnlyWhileItsHeirIsPresentAndProtected(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(*rig)
		want   bool
	}{
		"protected":                     {func(*rig) {}, true},
		"loosened since it was stocked": {func(r *rig) { r.look(Looked{Store: "second", Marker: markers["second"], Flaw: errDeletable}) }, false},
		"away":                          {func(r *rig) { r.look(Looked{Store: "second", Err: errAway}) }, false},
		"found to lack a block":         {func(r *rig) { r.find("second", blocks(7, 7)) }, false},
	} {
		r := newRig(t, 1, "main", "second")
		r.change(func(m *state.Membership) {
			m.Copies, m.Store("main").LeavingSince, m.Store("second").StockedAt, m.Store("second").GroupsAt = 1, 40, 40, 40
		})
		c.happen(r)
		leaves := state.Finding{Fact: state.Inherited, At: 40, Store: "main", Marker: markers["main"]}
		if witnessed := r.verdict().Findings.Cover(leaves); witnessed != c.want || !r.membership.IsNews(leaves) {
			t.Errorf("with an heir that is %s, the node lets the store go: %v", name, witnessed)
		}
	}
}

// The log knows nothing of probes, so only the witnesses can keep a store from leaving all that it has to a backup.
func TestAStoreThatAllowsDeletesIsNotFoundStockedWhileAnotherLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		leavingSince ledger.Height
		flaw         error
		want         bool
	}{"a protected heir": {40, nil, true}, "a backup": {0, errDeletable, true}, "a backup as the heir": {40, errDeletable, false}} {
		r := newRig(t, 0, "main", "second")
		r.look(Looked{Store: "second", Marker: markers["second"], Flaw: c.flaw})
		r.change(func(m *state.Membership) {
			m.Copies, m.Store("main").LeavingSince, m.Store("second").StockedAt = 1, c.leavingSince, 0
		})
		if asked := len(r.take(Asked))+len(r.open(Stock)) > 0; asked != c.want {
			t.Errorf("%s: the leader asks for its stocking: %v", name, asked)
		}
		r.vouch(2, job(Stock, "second", 0, 0, 40), false)
		r.vouch(4, job(CheckStock, "second", 0, 0, 40), false)
		if found := slices.ContainsFunc(r.verdict().Findings, func(f state.Finding) bool { return f.Fact == state.Stocked }); found != c.want {
			t.Errorf("%s: it is found stocked: %v", name, found)
		}
	}
}

func TestTheLotsUnderWayGrowOnlyWhileTheStoresKeepUp(t *testing.T) {
	var w window
	var now time.Duration
	after := func(d time.Duration, full, behind bool, want int) {
		t.Helper()
		for end := now + d; now < end; {
			now += time.Second / 10
			w.review(now, full, behind, largestWindow)
		}
		if w.size() != want {
			t.Errorf("at %v the window is %d, want %d", now, w.size(), want)
		}
	}
	after(time.Minute, false, false, firstWindow)
	after(time.Minute, true, true, firstWindow)
	after(resizeEvery, true, false, firstWindow+1)
	after(time.Minute, true, false, largestWindow)
	after(time.Second, true, true, largestWindow/2)
	after(time.Minute, true, true, firstWindow)
}
