package state_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func (c clerk) find(f state.Finding) error {
	err := c.try(c.Witnessed(state.Deed{Kind: state.Attest, Finding: f}))
	c.restart()
	return err
}

func (c clerk) configure(copies int, names ...string) error {
	return c.find(state.Finding{Fact: state.Configured, Settings: state.NewStoreSettings(names, copies)})
}

func (c clerk) mark(store string, marker byte) error {
	return c.find(state.Finding{Fact: state.Marked, Store: store, Marker: ledger.Hash{marker}, At: c.Head().Height})
}

// finding is about a store as the log has it now.
func (c clerk) finding(fact state.Fact, store string, low, high ledger.Height) state.Finding {
	return state.Finding{Fact: fact, Store: store, Marker: c.membership().Store(store).Marker, Blocks: ranges.Range{Low: low, High: high}, At: c.Head().Height}
}

func (c clerk) store(name string, low, high ledger.Height) {
	c.t.Helper()
	check(c.t, c.find(c.finding(state.Stored, name, low, high)))
}

func (c clerk) stock(names ...string) {
	c.t.Helper()
	for _, name := range names {
		check(c.t, c.find(c.finding(state.Stocked, name, 0, 0)))
		c.charter(name)
	}
}

func (c clerk) agree(command ledger.Command) {
	c.t.Helper()
	c.say(c.operatorOf("x"), command)
	c.say(c.operatorOf("y"), command)
}

func (c clerk) wantBlocks(what string, got ranges.Ranges, want ...ledger.Height) {
	c.t.Helper()
	var ends []ledger.Height
	for _, run := range got {
		ends = append(ends, run.Low, run.High)
	}
	if !slices.Equal(ends, want) {
		c.t.Fatalf("%s: %v, want the runs %v", what, got, want)
	}
}

// wantStores first has the log take off the list each store that it will let go.
func (c clerk) wantStores(want ...string) {
	c.t.Helper()
	for _, s := range c.membership().Stores {
		if f := c.finding(state.Inherited, s.Name, 0, 0); c.membership().IsNews(f) {
			f.At = s.LeavingSince - 1
			c.wantRefused(c.find(f), "adds nothing")
			check(c.t, c.find(c.finding(state.Inherited, s.Name, 0, 0)))
		}
	}
	var names []string
	for _, s := range c.membership().Stores {
		names = append(names, s.Name)
	}
	if !slices.Equal(names, want) {
		c.t.Fatalf("the stores are %v, want %v", names, want)
	}
}

// twoStores returns a log that has left the blocks below 10 to the stores main and second.
func twoStores(t *testing.T) clerk {
	c := newClerk(t, 3, 0)
	check(t, c.configure(0, "second", "main"))
	check(t, c.mark("main", 1))
	check(t, c.mark("second", 2))
	c.archived()
	c.store("main", 1, 9)
	c.store("second", 1, 9)
	return c
}

func TestWhatATrimPassesIsShortUntilEnoughStoresHaveIt(t *testing.T) {
	c := twoStores(t)
	c.store("main", 10, 12)
	c.store("second", 10, 11)
	check(t, c.try(c.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: 14})))
	c.wantBlocks("short", c.membership().ShortOfCopies(), 12, 13)
	c.wantBlocks("in no store", c.membership().InNoStore(), 13, 13)
	c.agree(ledger.Copying(1))
	c.wantBlocks("short", c.membership().ShortOfCopies(), 13, 13)
}

func TestBlocksThatAStoreLacksAreShortUntilALaterReading(t *testing.T) {
	c := twoStores(t)
	stale := c.finding(state.Stored, "main", 4, 6)
	check(t, c.find(c.finding(state.Wanting, "main", 4, 6)))
	check(t, c.find(c.finding(state.Wanting, "second", 6, 7)))
	c.wantBlocks("short", c.membership().ShortOfCopies(), 4, 7)
	c.wantBlocks("in no store", c.membership().InNoStore(), 6, 6)

	c.wantRefused(c.find(stale), "adds nothing")
	c.store("main", 4, 5)
	check(t, c.attest(state.Lost, 6, 6, 0))
	c.wantBlocks("short", c.membership().ShortOfCopies(), 7, 7)
	c.wantBlocks("damaged", c.membership().Store("main").Damaged)
	c.wantBlocks("lacking", c.membership().Lacks(c.membership().Store("second")), 7, 7)
}

func TestAFindingMustNameAListedStoreItsMarkerAndCommittedBlocks(t *testing.T) {
	c := twoStores(t)
	for _, spoil := range []func(*state.Finding){
		func(f *state.Finding) { f.Store = "third" },
		func(f *state.Finding) { f.Marker = ledger.Hash{2} },
		func(f *state.Finding) { f.Blocks.High = c.Head().Height + 1 },
		func(f *state.Finding) { f.At = 0 },
		func(f *state.Finding) { f.Fact = state.Checked },
	} {
		f := c.finding(state.Stored, "main", 5, 11)
		spoil(&f)
		c.wantRefused(c.find(f), "adds nothing")
	}
	own := state.Findings{c.finding(state.Stored, "main", 5, 11)}
	if own.Cover(c.finding(state.Stored, "second", 5, 11)) || !own.Cover(c.finding(state.Stored, "main", 6, 11)) {
		t.Error("a finding of one store covers another's, or not its own")
	}
}

func TestAWipedStoreBeginsAfreshOnlyIfItHadNoOnlyCopy(t *testing.T) {
	c := twoStores(t)
	c.wantRefused(c.mark("main", 2), "adds nothing") // the other store's
	check(t, c.mark("main", 3))
	c.wantBlocks("short", c.membership().ShortOfCopies(), 1, 9)
	c.wantRefused(c.mark("second", 4), "adds nothing")
	c.store("main", 1, 9)
	check(t, c.mark("second", 4))
}

func TestAStoreIsDroppedOnlyOnceTheOthersHaveEverything(t *testing.T) {
	c := twoStores(t)
	c.wantRefused(c.do(string(ledger.DroppingStore("main"))), "too few stores")
	c.say(c.operatorOf("x"), ledger.AddingStore("third"), ledger.AddingStore("third"))
	c.wantStores("main", "second")
	if asks := c.membership().StoreAsks(); len(asks) != 1 || asks[0].Order.Verb != ledger.VerbAddStore || asks[0].Order.Store != "third" {
		t.Errorf("the open asks are %+v", asks)
	}
	c.say(c.operatorOf("y"), ledger.AddingStore("third"))
	check(t, c.mark("third", 3))
	c.stock("second", "third")

	c.agree(ledger.DroppingStore("main"))
	c.store("third", 1, 8)
	c.stock("third")
	c.wantStores("main", "second", "third")
	c.stock("second") // the earlier comparison was before main began to leave
	c.wantStores("main", "second", "third")
	c.store("third", 9, 9)
	c.wantStores("second", "third")
	c.wantBlocks("short", c.membership().ShortOfCopies())
}

// A store that withholds an object, as cold storage does, is found wanting like one that has lost it.
func TestALeavingStoreStaysWhileItWithholdsABlockThatNoOtherHas(t *testing.T) {
	for name, end := range map[string]func(clerk){
		"given at last": func(c clerk) {
			c.store("main", 4, 4)
			c.wantStores("main", "second")
			c.store("second", 4, 4)
		},
		"written off": func(c clerk) { check(c.t, c.attest(state.Lost, 4, 4, 0)) },
		"gone":        func(c clerk) { c.agree(ledger.WritingOffStore("main")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := twoStores(t)
			check(t, c.find(c.finding(state.Wanting, "second", 4, 4)))
			c.agree(ledger.Copying(1))
			c.agree(ledger.DroppingStore("main"))
			c.stock("second")
			check(t, c.find(c.finding(state.Wanting, "main", 4, 5)))
			c.wantStores("main", "second")
			end(c)
			c.wantStores("second")
		})
	}
}

func TestAStoreThatIsGoneIsWrittenOffUnlessItHadAnOnlyCopy(t *testing.T) {
	c := twoStores(t)
	c.agree(ledger.AddingStore("third"))
	check(t, c.find(c.finding(state.Wanting, "second", 3, 3)))
	c.wantRefused(c.do(string(ledger.WritingOffStore("main"))), "in no store but main")
	c.store("second", 3, 3)
	c.agree(ledger.WritingOffStore("main"))
	c.wantStores("second", "third")
	c.wantBlocks("short", c.membership().ShortOfCopies(), 1, 9)
}

func TestADealLastsUntilTheStoresOrTheHospitalsChange(t *testing.T) {
	c := twoStores(t)
	deals := func(what string, want bool, change func()) {
		t.Helper()
		before, deal := c.Head().Height, c.membership().Deal()
		change()
		if c.restart(); (c.membership().DealtAt > before) != want {
			t.Errorf("%s after block %d: the deal is from block %d", what, before, c.membership().DealtAt)
		} else if want && !reflect.DeepEqual(c.membership().LastDeal, deal) {
			t.Errorf("after %s the last deal is %+v, want %+v", what, c.membership().LastDeal, deal)
		}
	}
	admit := func(name, hospital string, replica bool) {
		m := c.Enrol(ledger.RoleNode, name)
		m.Enrolment.Hospital = hospital
		info := state.NodeInfo{Enrolment: m.Enrolment.Sign(c.Root), Replica: replica, HasArchive: true, Protocol: ledger.LatestProtocol}
		check(t, c.try(c.Admission(info, m.Private)))
	}
	if c.membership().DealtAt == 0 {
		t.Error("the first list of stores begins no deal")
	}
	deals("a finding", false, func() { c.store("main", 10, 11) })
	deals("a replacement within a hospital", false, func() {
		admit("heir", c.membership().Named("n1").Enrolment.Hospital, false)
		check(t, c.do(string(ledger.Replacing("n1=heir"))))
	})
	deals("another hospital's replica", true, func() { admit("replica", "elsewhere", true) })
	for i := range 8 {
		deals("one more, up to twelve", true, func() { admit(fmt.Sprint("replica", i), fmt.Sprint("hospital", i), true) })
	}
	deals("a thirteenth", false, func() { admit("last", "thirteenth", true) })
	deals("a new store", true, func() { c.agree(ledger.AddingStore("third")) })
}

func TestAHospitalsLastWordOnTheStoresCounts(t *testing.T) {
	c := twoStores(t)
	c.say(c.operatorOf("x"), ledger.AddingStore("third"), ledger.DroppingStore("third"))
	c.say(c.operatorOf("y"), ledger.AddingStore("third"))
	c.say(c.operatorOf("z"), ledger.AddingStore("fourth"))
	c.wantStores("main", "second")
	c.wantRefused(c.do(string(ledger.Copying(3))), "too few stores")
	for _, command := range []ledger.Command{ledger.Copying(0), ledger.AddingStore("Third"), ledger.AddingStore("a b")} {
		c.wantRefused(c.do(string(command)), "malformed")
	}
}

func TestTheArchiveOfAnUpgradedLogBecomesItsMainStore(t *testing.T) {
	c := clerk{ledgertest.NewAt(ledger.Protocol8, 1, 3, 0), t}.archived()
	check(t, c.attest(state.Damaged, 4, 4, c.Head().Height))
	c.wantBlocks("short", c.membership().ShortOfCopies(), 4, 4)
	c.wantRefused(c.configure(0, "main", "second"), "adds nothing")
	c.wantRefused(c.do(string(ledger.Copying(1))), "malformed") // as programs of version 8 refuse it

	c.install(ledger.Protocol9, "n1", "n2", "n3")
	c.agree(ledger.Upgrading(ledger.Protocol9))
	c.wantRefused(c.configure(0, "second", "third"), "adds nothing")
	c.wantRefused(c.configure(0, "main"), "adds nothing") // it would stop the drops
	check(t, c.configure(0, "main", "second"))
	c.wantRefused(c.configure(1, "main"), "adds nothing")
	c.wantBlocks("main has", c.membership().Store("main").Has, 1, 3, 5, 9)
	c.wantBlocks("short", c.membership().ShortOfCopies(), 1, 9)
	c.wantBlocks("in no store", c.membership().InNoStore(), 4, 4)
}
