package custody

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

func TestNoPairCountsForTwoStoresAndEveryMajorityHasAPairForEach(t *testing.T) {
	for _, stores := range [][]string{{"main", "second"}, {"main", "second", "third"}} {
		for hospitals := 2 * len(stores); hospitals <= 18; hospitals++ {
			m := members(3, hospitals-3, stores...)
			dealt := map[[2]int]int{}
			for _, store := range stores {
				a, partners := NewArchivers(m, key(0), store), make([]uint, hospitals)
				for i := range hospitals * hospitals {
					if x, y := i/hospitals, i%hospitals; a.Pairs(key(x), key(y)) {
						partners[x] |= 1 << y
						dealt[[2]int{x, y}]++
					}
				}
				for up := range uint(1) << hospitals {
					paired := bits.OnesCount(up) != hospitals/2+1
					for x := 0; !paired && x < hospitals; x++ {
						paired = up>>x&1 == 1 && partners[x]&up != 0
					}
					if !paired {
						t.Fatalf("of %d hospitals, the majority %b has no pair for %s of %v", hospitals, up, store, stores)
					}
				}
				if a.Caveat() != "" {
					t.Errorf("with %d hospitals: %s", hospitals, a.Caveat())
				}
			}
			for pair, count := range dealt {
				if count != 1 || len(dealt) != hospitals*(hospitals-1) {
					t.Fatalf("of %d hospitals, %v count for %d stores", hospitals, pair, count)
				}
			}
		}
	}
}

func TestAmongManyHospitalsNoChangeOfMembersMovesAPair(t *testing.T) {
	before, after := members(5, 20, "main", "second"), members(5, 20, "main", "second")
	after.Members[1].Enrolment.Hospital = "a newcomer"
	a, b := NewArchivers(before, key(0), "main"), NewArchivers(after, key(0), "main")
	for x := 2; x < 25; x++ {
		for y := 2; y < 25; y++ {
			if a.Pairs(key(x), key(y)) != b.Pairs(key(x), key(y)) {
				t.Fatalf("the pair %d and %d has moved", x, y)
			}
		}
	}
}

func TestSmallClustersUseAnyPairAndSaySo(t *testing.T) {
	for hospitals, want := range map[string]string{"abc": "could vouch for more than one store", "aab": "only two hospitals", "aaa": "every acceptor is of a", "a": "every acceptor is of a"} {
		m := members(len(hospitals), 0, "main", "second")
		for i := range m.Members {
			m.Members[i].Enrolment.Hospital = hospitals[i : i+1]
		}
		for _, store := range []string{"main", "second"} {
			a := NewArchivers(m, key(0), store)
			if !a.Pairs(key(0), key(len(hospitals)-1)) || !strings.Contains(a.Caveat(), want) || len(a.Order(0)) != len(hospitals) {
				t.Errorf("%s: the store %s has the rota %v, and the caveat %q", hospitals, store, a.Order(0), a.Caveat())
			}
			if hospitals == "aab" && a.Pairs(key(0), key(1)) || len(hospitals) > 1 && a.Pairs(key(1), key(1)) {
				t.Errorf("%s: one hospital's word is enough", hospitals)
			}
		}
	}
}

func TestADeadNodesShareIsSpreadOverTheRest(t *testing.T) {
	a := NewArchivers(members(3, 8, "main"), key(0), "main")
	standIns := map[ledger.Key]int{}
	for turn := range uint64(8 * 7) {
		if order := a.Order(turn); order[0] == key(3) {
			standIns[order[1]]++
		} else if !slices.Equal(order[8:], rotated([]ledger.Key{key(1), key(2), key(0)}, turn)) {
			t.Fatalf("the acceptors do not come last in %v", order)
		}
	}
	if len(standIns) != 7 {
		t.Errorf("its stand-ins are %v", standIns)
	}
}

func TestTwoHospitalsCannotVouchForBothStoresAcrossANewDeal(t *testing.T) {
	const dealtAt = trimmed - 4
	r := newRig(t, 1, "main", "second")
	vouchFor := func(store string, nodes ...int) ranges.Ranges {
		r.setHas(store, blocks(1, trimmed-10))
		for _, node := range nodes {
			r.vouch(node, job(Read, store, trimmed-9, trimmed, 0), false)
		}
		defer r.setHas(store, blocks(1, trimmed))
		return r.witnessed(state.Stored)
	}
	r.want("before the new deal, in main", vouchFor("main", 2, 3), blocks(trimmed-9, trimmed))
	r.want("and in second", vouchFor("second", 2, 3), nil)
	r.change(func(m *state.Membership) {
		m.LastDeal = m.Deal()
		m.LastDeal.From = trimmed - 7
		m.Members[4].Enrolment.Hospital, m.DealtAt = "h02a", dealtAt // it stands between the two in the ring
	})
	r.want("in main, for the blocks of the last deal", vouchFor("main", 2, 3), blocks(trimmed-7, dealtAt-1))
	r.want("under the new deal", vouchFor("second", 2, 3), blocks(dealtAt, trimmed))
	r.want("with a third hospital", vouchFor("second", 2, 3, 5), blocks(trimmed-9, trimmed))
}

func TestAWordOnBlocksThatAreYetToComeCountsForNothing(t *testing.T) {
	r := newRig(t, 1, "main", "second")
	for _, node := range []int{2, 3} {
		r.vouch(node, job(Read, "main", 2*trimmed, 2*trimmed+5, 0), false)
	}
	r.give(Observed{Membership: r.membership, Height: 3 * trimmed, Leader: key(0), Following: true, Seated: true})
	r.want("stored", r.witnessed(state.Stored), blocks(2*trimmed, 2*trimmed))
}

func TestWhatIsOlderThanTheDealIsReadBackTwice(t *testing.T) {
	for dealtAt, want := range map[ledger.Height]int{100: 1, 201: 2} {
		r := newRig(t, 0, "main", "second")
		r.change(func(m *state.Membership) { m.DealtAt, m.Store("main").StockedAt = dealtAt, 0 })
		r.damage("main", blocks(100, 200))
		readers := map[TaskKind][]ledger.Key{}
		r.answer(time.Second, func(worker ledger.Key, job Job) ReportKind {
			if !slices.Contains(readers[job.Kind], worker) {
				readers[job.Kind] = append(readers[job.Kind], worker)
			}
			return Finished
		})
		r.want("stored", r.witnessed(state.Stored), blocks(100, 200))
		stocked := slices.ContainsFunc(r.verdict().Findings, func(f state.Finding) bool { return f.Fact == state.Stocked })
		if len(readers[Read]) != want || len(readers[CheckStock]) != 2 || !stocked {
			t.Errorf("with a deal from block %d the workers are %v, and stocked is %v", dealtAt, readers, stocked)
		}
	}
}

func TestTheAcceptorsTakeWhatIsBeyondTheReplicasShare(t *testing.T) {
	const acceptors, replicas = 7, 5
	a := NewArchivers(members(acceptors, replicas, "main", "second"), key(0), "main")
	share := segmentsOfReplica * replicas / 2
	for earlier := range 2 * share {
		order := a.ForSegment(earlier).Order(uint64(earlier))
		first := slices.Index(a.All(), order[0])
		if first == 0 || first < acceptors != (earlier >= share) || len(order) != len(a.Order(0)) {
			t.Errorf("segment %d goes first to node %d, of %d", earlier, first, len(order))
		}
		if checkers := a.ForSegment(earlier).Checkers(uint64(earlier), blocks(1, 1)[0], order[0]); !a.Pairs(order[0], checkers[0]) {
			t.Errorf("the first check of segment %d would not count", earlier)
		}
	}
	if many := NewArchivers(members(acceptors, 10, "main", "second"), key(0), "main"); many.ForSegment(35) != many {
		t.Error("ten replicas are given help with the peak")
	}
}
