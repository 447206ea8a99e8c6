package sim

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

func TestExploreImages(t *testing.T) {
	slowtest.Mark(t)
	total := explore(t, ExploreImages)
	for _, what := range []string{"put", "later round found", "outage", "one store away", "every store away", "one store wiped", "one store wiped and one away"} {
		if total[what] == 0 && *seeds >= 100 {
			t.Errorf("no history had a case of %q", what)
		}
	}
}

func TestTheImagesCatchPlantedBugs(t *testing.T) {
	for _, bug := range []struct{ name, file, old, new, test string }{
		{"only the candidate reads", "consensus/paxos/recall.go", "seat == v.seat || v.mayRecall()", "seat == v.seat || v.mayRecall() || candidate != v.seat.Node",
			"TestImagesDoNotSeatALeaderThatWasPaused"},
		{"a release waits for one store of two", "consensus/state/stores_groups.go", "len(r.StoresHoldingReleases(charter)) > 0", "len(r.StoresHoldingReleases(charter)) > 1",
			"TestImagesMeetTheStoreThatWasAwayForAReplacement"},
		{"silence clears a disk", "custody/recall.go", "case !r.log.Membership.HasWitness():", "default:", "TestExploreImages"},
		{"a store with no round witnesses", "custody/recall.go", " && (found.Found || !owesRound)", "", "TestExploreImages"},
		{"a first start reads no store", "custody/recall.go", "some(func(q *inquiry) bool { return q.answered }) && heardAll(strangerGrace)", "true", "TestExploreImages"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			edits := []plant.Edit{{File: "internal/" + bug.file, Old: bug.old, New: bug.new}}
			if err := plant.Applies(t.Context(), edits); err != nil {
				t.Fatal(err)
			}
			slowtest.Mark(t)
			err := plant.Go(t.Context(), edits, "test", "-vet=off", "-run", bug.test+"$", plant.Module+"/internal/lab/sim", "-seeds", "30")
			if err == nil {
				t.Fatal("no seed caught it")
			} else if !regexp.MustCompile(`fork: the images`).MatchString(err.Error()) {
				t.Fatalf("the runs failed in another way: %v", err)
			}
		})
	}
}

// tellWithStores begins a story of a log whose two stores have its round, as every disk knows.
func tellWithStores(t *testing.T, acceptors int) story {
	s := tell(t, Options{Acceptors: acceptors, Stores: 2})
	s.await("witnessed", s.witnessed)
	s.Run(time.Second)
	return s
}

// waive has operators of two hospitals waive a store.
func (s story) waive(store *Store) {
	s.t.Helper()
	command := ledger.WaivingStore(store.Name)
	s.Command(command)
	key := s.newKey()
	operator := ledger.Enrolment{Role: ledger.OperatorUntil(math.MaxUint64), Name: "other", Hospital: "hope", Key: ledger.KeyOf(key)}.Sign(s.root)
	request := ledger.AdminRequest{Operator: operator, Seen: ledger.Height(len(s.log)), Command: command}.Sign(s.lineage.ID(), key)
	s.await("waived", func() bool { s.hand(request); return s.membership.Store(store.Name).Waived() })
}

func (s story) replaceAll() {
	s.t.Helper()
	old := s.Members()
	s.Replace(old...)
	s.await("released", func() bool { return !slices.ContainsFunc(old, func(m *Machine) bool { return !s.Released(m) }) })
}

func (s story) wantNoRound() {
	s.t.Helper()
	if s.Await(timeout, func() bool { return s.Seated() != nil }) {
		s.t.Fatalf("fork: the images have opened a round\n%s", s.describe())
	}
}

func (s story) wantSaid(words string) {
	s.t.Helper()
	s.await("some node says "+words, func() bool { return strings.Contains(s.describe(), words) })
}

func TestImagesAreToldThatTheyAreOldAndTakeNoVouch(t *testing.T) {
	s := tellWithStores(t, 3)
	image, founders := s.TakeImage(), s.Members()
	s.replaceAll()
	s.StartImage(image)
	s.every(200*time.Millisecond, func() { s.Vouch(founders...) })
	s.wantNoRound()
	s.wantSaid("is old: a store of the archive has the later round")
}

// The images start at the moment of a release, beside only the store that was the last to be given the new round.
func TestImagesMeetTheStoreThatWasAwayForAReplacement(t *testing.T) {
	s := tellWithStores(t, 3)
	image, leaver := s.TakeImage(), s.followers()[0]
	slow, quick := s.stores[0], s.stores[1]
	released := func() bool { return s.Released(leaver) }
	slow.Away = true
	s.Replace(leaver)
	s.Await(20*time.Second, released)
	slow.Away = false
	s.await("released", released)
	quick.Away = true
	s.StartImage(image)
	s.wantNoRound()
}

// The leader still has its seat, and needs no election to give the images theirs.
func TestImagesDoNotSeatALeaderThatWasPaused(t *testing.T) {
	s := tellWithStores(t, 3)
	leader, others, round := s.Leader(), s.followers(), s.charter.Round
	backups := []int{others[0].Backup(), others[1].Backup()}
	leader.Pause(time.Minute)
	for _, m := range s.machines {
		s.Cut(m, leader)
	}
	s.Intercept = func(_, to *Machine, _ paxos.Message) bool { return to != leader }
	s.await("another leads", func() bool { return s.charter.Round != round && s.Leader() != nil })
	s.replaceAll()
	s.forked, s.Intercept = true, nil
	for _, m := range s.Members() {
		m.PowerOff()
	}
	for i, m := range others {
		m.Restore(backups[i])
		m.Start()
	}
	s.Heal()
	if s.Await(2*time.Minute, func() bool { return others[0].Status().Charter.Acceptors.Has(others[0].Status().Seat) }) {
		t.Error("fork: the images have been seated")
	}
}

func TestAColdStartWaitsForOneStoreOrAVouch(t *testing.T) {
	for name, end := range map[string]func(story){
		"a store": func(s story) { s.stores[1].Away = false; s.append() },
		"a vouch": func(s story) { s.appendOnVouches(s.Members()...) },
		"a vouch for a bare majority": func(s story) {
			all := s.Members()
			all[0].PowerOff()
			s.appendOnVouches(all[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := tellWithStores(t, 3)
			s.stores[0].Away, s.stores[1].Away = true, true
			s.restart(s.Members()...)
			if s.Append(timeout) {
				t.Fatal("the log went on with no store and no vouch")
			}
			s.wantSaid("no store of the archive has borne out their disks")
			end(s)
		})
	}
}

func TestNoSeatAndNoAppendWaitsForAStore(t *testing.T) {
	s := tellWithStores(t, 5)
	s.stores[0].Away, s.stores[1].Away = true, true
	for _, m := range s.Members() {
		s.restart(m)
		s.awaitHealth()
		s.append()
	}
	heir := s.Replace(s.Leader())[0]
	s.await("seated", func() bool { return s.charter.Acceptors.Has(heir.Status().Seat) })
	s.append()
}

// The power fails when a store has a round that only its leader knows to be certified, and that leader's disk is lost.
func TestARoundThatOnlyAStoreKnowsToBeCertifiedStopsNoStart(t *testing.T) {
	s := tellWithStores(t, 3)
	old, puts := s.charter.Round, s.Counts["put"]
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		switch m := m.(type) {
		case *paxos.Vote:
			return m.Tip.Round == old || to.Key() == m.Tip.Round.Leader.Node
		case *paxos.Certify, *paxos.Blocks, *paxos.Heartbeat:
			return from == to || from.Status() == nil || from.Status().Committed.Round == old
		}
		return true
	}
	s.Leader().Pause(time.Second)
	s.await("put", func() bool { return s.Counts["put"] > puts })
	leader := s.byKey[s.charter.Round.Leader.Node]
	leader.Destroy()
	rest := slices.DeleteFunc(s.Members(), func(m *Machine) bool { return m == leader })
	s.Intercept = nil
	s.restart(rest...)
	for _, m := range rest {
		if m.Status().Committed.Round != old {
			t.Fatalf("%s has heard of the certificate", m.Name)
		}
	}
	s.appendOnVouches(rest...)
}

func TestLeaversWaitForAStoreAndStopNothingUntilOneWaiver(t *testing.T) {
	slowtest.Mark(t)
	const swaps = 40
	s := tellWithStores(t, 5)
	away := s.stores[1]
	away.Away = true
	leavers := func() int { return len(s.membership.Keys((*state.Member).IsLeaver)) }
	for i := range swaps {
		oldest := s.Members()[0]
		heir := s.Replace(oldest)[0]
		s.await("seated", func() bool { return s.charter.Acceptors.Has(heir.Status().Seat) })
		s.append()
		if s.Run(2 * time.Second); i%4 != 0 {
			oldest.PowerOff()
		}
	}
	s.Run(10 * time.Second)
	s.wantSaid(fmt.Sprintf("the store second has the present groups (leavers that wait: %d)", swaps))
	s.wantSaid("kestrel archive waive second")
	down := s.followers()[0]
	down.PowerOff()
	s.wantSaid(down.Name + " is not answering")
	down.Start()

	s.waive(away)
	s.await("all are released", func() bool { return leavers() == 0 })
	s.replaceAll()

	away.Away = false
	s.await("the waiver has ended", func() bool { return !s.membership.Store(away.Name).Waived() })
	away.Away = true
	s.Replace(s.Members()[0])
	s.wantSaid("leavers that wait: 1")
}

func TestAStoreThatWasWaivedDoesNotBearImagesOut(t *testing.T) {
	for name, imagedFirst := range map[string]bool{"imaged before the waiver, beside the other store": true, "imaged after it, alone": false} {
		t.Run(name, func(t *testing.T) {
			s := tellWithStores(t, 3)
			image := s.TakeImage()
			s.stores[0].Away = true
			s.waive(s.stores[0])
			if s.Run(time.Second); !imagedFirst {
				image = s.TakeImage()
			}
			s.replaceAll()
			s.stores[0].Away, s.stores[1].Away = false, !imagedFirst
			s.StartImage(image)
			s.wantNoRound()
		})
	}
}

func TestAWipedStoreIsGivenThePresentRound(t *testing.T) {
	s := tellWithStores(t, 3)
	image := s.TakeImage()
	s.replaceAll()
	s.stores[0].Wipe(false)
	s.await("marked", func() bool {
		return len(s.stores[0].rounds) > 0 && s.membership.Store("main").Marker == s.stores[0].marker && s.witnessed()
	})
	s.Run(time.Second)
	s.stores[1].Away = true
	s.restart(s.Members()...)
	s.append()
	s.StartImage(image)
	s.wantNoRound()
}

// To the images, this is a power cut beside one store, after which promise 31 has the log go on.
func TestLimitAStaleStoreAloneBearsImagesOut(t *testing.T) {
	s := tellWithStores(t, 3)
	image := s.TakeImage()
	s.stores[0].Away = true
	s.waive(s.stores[0])
	s.replaceAll()
	s.stores[0].Away, s.stores[1].Away = false, true
	s.StartImage(image)
	var broken error
	if s.Await(timeout, func() bool { return s.Seated() != nil }) {
		broken = errors.New("the images have opened a round")
	}
	knownbug.Expect(t, broken, "opened a round")
}

func TestAProgramOfVersion8IsNotToldThatASeatIsWithheld(t *testing.T) {
	t.Parallel()
	s := story{New(Options{Acceptors: 3, Stores: 2, Protocol: ledger.Protocol8}), t}
	s.stores[0].Away, s.stores[1].Away = true, true
	asked := false
	s.Intercept = func(from, to *Machine, m paxos.Message) bool {
		switch m.(type) {
		case *paxos.Book:
			asked = asked || from != to
		case *paxos.Withheld, *paxos.Vouched:
			if from != to {
				t.Errorf("%s sends %s a %T", from.Name, to.Name, m)
			}
		}
		return true
	}
	if s.Run(5 * time.Second); !asked || s.Seated() != nil {
		t.Errorf("no seat was withheld:\n%s", s.describe())
	}
}
