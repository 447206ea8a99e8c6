package disclosure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
)

func TestAFullSeriesRefusesLookupsAndDropsNone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.must(w.record("n4", "dr-a"))
		var err error
		for round := 0; err == nil && round < 10; round++ {
			for i := range 1000 {
				w.node("n4").outOfScope.pending.add(lookup("bob", fmt.Sprintf("%0250d", i)))
			}
			err = w.record("n4", "dr-b")
		}
		if !errors.Is(err, errNoRoom) || len(w.node("n4").Problems()) != 1 {
			t.Errorf("the last lookup gets %v, and the node's problems are %q", err, w.node("n4").Problems())
		}
		w.must(w.record("n5", "dr-c"))
		w.node("n6").Note(lookup("ann", "dr-d"))
		for _, user := range []string{"dr-a", "dr-c", "dr-d"} {
			w.wantListed("n1", user)
		}
	})
}

func TestARunThatSavedNoBatchShows(t *testing.T) {
	inWorld(t, func(w *world) {
		files := w.node("n6").disk
		w.node("n6").stop()
		files.Intercept(func(what string) error {
			if strings.Contains(what, "routine") {
				return syscall.ENOSPC
			}
			return nil
		})
		w.start("n6", files)
		w.must(w.node("n6").Begin())
		w.node("n6").Note(lookup("ann", "dr-a"))
		w.must(w.node("n6").Sync(w.Context()))
		w.node("n6").stop()
		files.Intercept(nil)
		w.start("n6", files)
		w.want("n1", "n6 ehr dr-a", "n6 "+overflow)
	})
}

func TestAReadOfAnEarlierEraGaveNoEntryOfALaterOne(t *testing.T) {
	inWorld(t, func(w *world) {
		w.era = 1
		n, later := w.node("n6"), read("later", 40, 41)
		later.Era = 1
		n.Note(read("given-up", 40, 41))
		n.Note(read("kept", 30, 41))
		n.Note(later)
		w.want("n1", "n6 kept", "n6 later")
	})
}

func TestAReadWithNoEraIsJudgedByItsTime(t *testing.T) {
	const hour = dayMillis / 24
	p := &Patient{Entries: []Entry{{Position: 95, Time: 500 * hour, Era: 1}}}
	for signed, want := range map[uint64]bool{499 * hour: false, 500*hour - 1000: true, 501 * hour: true} {
		b := &batch{Time: signed, Events: []Event{read("ehr", 95, 96)}}
		if got := p.matcher()(b, &b.Events[0]); got != want {
			t.Errorf("that a batch of time %d gave the entry is %v", signed, got)
		}
	}
}

func TestAScopedReadIsListedThoughTheGainIsOlderThanTheIndex(t *testing.T) {
	for _, doubt := range []error{nil, scope.ErrIncomplete} {
		r := &Recorder{config: Config{Scopes: func(context.Context, pack.KeyHash) ([]scope.Scope, error) {
			return []scope.Scope{{Hospital: "north", First: 5, Began: 400 * dayMillis, Last: 400 * dayMillis}}, doubt
		}}}
		p := &Patient{CompleteFrom: 100, Membership: new(state.Membership), Entries: []Entry{
			{Position: 500, Height: 50, Time: 410 * dayMillis, Origin: "south"}, {Position: 600, Height: 60, Time: 800 * dayMillis, Origin: "south"},
		}}
		r.FindScopes(t.Context(), p)
		scoped := Request{Kind: Read, Hospital: "north", Scoped: true}
		gave := p.matcher()
		if !p.IsOf("north", 410*dayMillis) || !gave(new(batch), &Event{Request: scoped, From: 490, Next: 510}) {
			t.Errorf("with the doubt %v, north's read of its patient is not listed", doubt)
		} else if gave(new(batch), &Event{Request: scoped, From: 590, Next: 610}) {
			t.Error("north's read is listed after its scope has ended")
		}
	}
}

func TestAHolderIsNamedWhateverTheMembershipSaysLater(t *testing.T) {
	inWorld(t, func(w *world) {
		membership := w.log.State.Membership
		membership.Named("n5").GatewayOnly = true
		w.node("n6").stop()
		membership.Members = slices.DeleteFunc(membership.Members, func(m state.Member) bool { return m.Name() == "n6" })
		for _, name := range []string{"n5", "n6"} {
			if !slices.ContainsFunc(w.report("n1"), func(d *api.Disclosure) bool { return d.Kind == "holds" && d.Node == name }) {
				t.Errorf("%s is not named", name)
			}
		}
	})
}

func TestKeepersWithNoRoomForAReplicasLookupsStillTakeItsOtherRecords(t *testing.T) {
	inWorld(t, func(w *world) {
		n := w.node("n6")
		w.must(n.store.locked(func() error { n.store.maxBytes = 1 << 30; return nil }))
		for i := range 8000 {
			n.outOfScope.pending.add(lookup("bob", fmt.Sprintf("%0250d", i)))
		}
		if err := w.record("n6", "dr-a"); err == nil || !strings.Contains(err.Error(), "at every acceptor") {
			t.Errorf("the lookup gets %v", err)
		}
		n.Note(lookup("ann", "dr-b"))
		w.wantListed("n1", "dr-b")
	})
}
