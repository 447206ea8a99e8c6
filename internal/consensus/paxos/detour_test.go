package paxos

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// trafficOf has the first seven nodes vote, the first lead, and all the others carry.
func trafficOf(megabytes ...int) *traffic {
	t := &traffic{intake: map[ledger.Key]int{}}
	for i, n := range megabytes {
		node := ledger.Key{byte(i + 1)}
		t.nodes, t.intake[node] = append(t.nodes, node), n<<20
	}
	t.leader, t.acceptors, t.carriers = t.nodes[0], t.nodes[:7], t.nodes[1:]
	return t
}

func TestDetoursRelieveTheBusiestLink(t *testing.T) {
	for _, c := range []struct {
		intake []int
		most   int
	}{
		{[]int{11, 38, 23, 18, 15, 13, 12}, 152},       // from 228
		{[]int{11, 38, 23, 18, 15, 13, 12, 0, 0}, 152}, // from 304, with two newcomers
		{[]int{0, 120, 0, 0, 0, 0, 0}, 360},            // from 720
	} {
		traffic := trafficOf(c.intake...)
		traffic.plan(nil)
		if most := slices.Max(slices.Collect(maps.Values(traffic.load))) >> 20; most > c.most {
			t.Errorf("given %v, the busiest link carries %d MiB/s, want at most %d", c.intake, most, c.most)
		}
	}
	if detours := trafficOf(1, 10, 1, 1, 1, 1, 1).plan(nil); len(detours) > 0 {
		t.Errorf("a light load has %d detours", len(detours))
	}
}

func TestEveryPlanKeepsAMajorityDirectAndComesToRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var detours []Detour
	for range 2000 {
		intake := make([]int, 7+random.IntN(3))
		for i := range intake {
			intake[i] = random.IntN(1 + random.IntN(80))
		}
		detours = trafficOf(intake...).plan(detours)
		for round := 0; ; round++ {
			next := trafficOf(intake...).plan(detours)
			if slices.Equal(next, detours) {
				break
			} else if detours = next; round == 10 {
				t.Fatalf("given %v, the plan keeps changing", intake)
			}
		}
		checkPlan(t, trafficOf(intake...), detours)
	}
	if detours = trafficOf(0, 0, 0, 0, 0, 0, 0).plan(detours); len(detours) > 0 {
		t.Errorf("%d detours outlast the load", len(detours))
	}
}

func checkPlan(t *testing.T, traffic *traffic, detours []Detour) {
	t.Helper()
	for _, gateway := range traffic.nodes {
		direct := slices.Clone(traffic.nodes)
		for _, d := range detours {
			if d.Gateway == gateway {
				direct = slices.DeleteFunc(direct, func(node ledger.Key) bool { return node == d.To })
			}
		}
		voters := slices.DeleteFunc(slices.Clone(direct), func(node ledger.Key) bool { return !slices.Contains(traffic.acceptors, node) })
		if len(voters) < 4 || !slices.Contains(direct, traffic.leader) || !slices.Contains(direct, gateway) {
			t.Fatalf("%v sends directly only to %v", gateway, direct)
		}
		for _, d := range detours {
			if d.Gateway == gateway && (!slices.Contains(direct, d.Via) || d.Via == gateway || d.Via == traffic.leader) {
				t.Fatalf("%v has the wrong carrier", d)
			}
		}
	}
}

func TestTheLeaderWaitsForABatchThatWasOvertaken(t *testing.T) {
	var p mempool
	gateway := ledger.Seat{Node: ledger.Key{1}}
	come := func(number uint64, now time.Duration) {
		p.add(&Submit{ID: BatchID{gateway, number}}, now)
		p.queue(gateway.Node).disseminated = 9
	}
	want := func(now time.Duration, numbers ...uint64) {
		t.Helper()
		p.queue(gateway.Node).age(now)
		var ordered []uint64
		for b := p.next(now); b != nil; b = p.next(now) {
			ordered = append(ordered, b.ID.Number)
		}
		if !slices.Equal(ordered, numbers) {
			t.Fatalf("at %v it ordered %v, want %v", now, ordered, numbers)
		}
	}
	come(1, 0)
	come(3, 0)
	want(0, 1)
	come(2, overtakeFor)
	want(overtakeFor, 2, 3)

	come(5, time.Second)
	want(time.Second + overtakeFor)
	want(time.Second+2*overtakeFor, 5) // 4 is lost
}
