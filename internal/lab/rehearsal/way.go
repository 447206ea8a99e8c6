package rehearsal

import (
	"cmp"
	"slices"

	"example.com/kestrel/internal/stage"
)

const majority = acceptors/2 + 1

// legNames are the parts of an append's way, in order. Each ends where the next begins, so together they are its wait.
var legNames = [...]string{
	"waiting to be packed", "sent to holders", "holders' sync", "word to the leader", "listing",
	"sent to voters", "votes' sync", "certificate", "proof", "client's check",
}

// An instant is a moment on the common clock, in µs from the load's start, and the machine at which something happened then.
type instant struct {
	at      int64
	machine *Record
}

func (i instant) second() int { return int(i.at / 1e6) }

func byTime(a, b instant) int { return cmp.Compare(a.at, b.at) }

// A way is one sampled append's. Its first instant is when it was due, and each other ends a leg.
// Of the holders and the voters, it follows the one that completed the majority.
type way struct {
	instants [len(legNames) + 1]instant
	voters   []*Record
}

func (w *way) wait() int64     { return w.instants[len(legNames)].at - w.instants[0].at }
func (w *way) leg(i int) int64 { return w.instants[i+1].at - w.instants[i].at }

// A timeline is all machines' marks, on the clock of the first seat.
type timeline struct {
	reference string
	machines  map[string]*Record
	marks     map[stage.Point]map[uint64][]instant // each in order of time
}

func newTimeline(reference string, records []*Record) *timeline {
	t := &timeline{reference, map[string]*Record{}, map[stage.Point]map[uint64][]instant{}}
	for _, r := range records {
		t.machines[r.Host] = r
		for point, column := range r.Marks {
			if t.marks[point] == nil {
				t.marks[point] = map[uint64][]instant{}
			}
			for i, id := range column.IDs {
				t.marks[point][id] = append(t.marks[point][id], t.instant(r, column.Micros[i]))
			}
		}
	}
	for _, byID := range t.marks {
		for _, instants := range byID {
			slices.SortFunc(instants, byTime)
		}
	}
	return t
}

// instant corrects a machine's time by the latest echo that it had from the reference.
func (t *timeline) instant(r *Record, micros int64) instant {
	var ahead int64
	for i, e := range r.Seats[t.reference] {
		if e.RoundTrip > 0 && (i == 0 || int64(i)*echoSeconds*1e6 <= micros) {
			ahead = e.Ahead
		}
	}
	return instant{micros + ahead, r}
}

// nth returns the mark that was the n-th of its kind, from 1. Its machine is nil if there were too few.
func (t *timeline) nth(n int, p stage.Point, id uint64) instant {
	if marks := t.marks[p][id]; len(marks) >= n {
		return marks[n-1]
	}
	return instant{}
}

// at returns a machine's first mark of a kind.
func (t *timeline) at(r *Record, p stage.Point, id uint64) instant {
	if i := slices.IndexFunc(t.marks[p][id], func(i instant) bool { return i.machine == r }); i >= 0 {
		return t.marks[p][id][i]
	}
	return instant{}
}

// follow joins the marks of a sampled append. It fails if one is missing, as when the pack rode in its block, or its block had no majority of votes of its own.
func (t *timeline) follow(hospital *Record, s Sample) (w way, ok bool) {
	last := max(1, len(t.marks[stage.Listed][s.Pack])) // an earlier leader's block was lost
	held, voted := t.nth(majority, stage.Synced, s.Pack), t.nth(majority, stage.Voted, s.Height)
	w.instants = [...]instant{
		t.instant(hospital, s.Due), t.at(hospital, stage.Signed, s.Pack),
		t.at(held.machine, stage.Taken, s.Pack), held,
		t.nth(last, stage.Available, s.Pack), t.nth(last, stage.Listed, s.Pack),
		t.at(voted.machine, stage.Voting, s.Height), voted, t.nth(1, stage.Committed, s.Height),
		t.at(hospital, stage.Proved, s.Pack), t.instant(hospital, s.Acked),
	}
	for _, vote := range t.marks[stage.Voted][s.Height] {
		w.voters = append(w.voters, vote.machine)
	}
	return w, !slices.ContainsFunc(w.instants[:], func(i instant) bool { return i.machine == nil })
}

// quickestSync returns the time, in µs, within which the quickest hundredth of the votes were synced.
func (t *timeline) quickestSync() int64 {
	var syncs []int64
	for height, votes := range t.marks[stage.Voted] {
		if began := t.at(votes[0].machine, stage.Voting, height); began.machine != nil {
			syncs = append(syncs, votes[0].at-began.at)
		}
	}
	return quantile(syncs, 0.01)
}

// hop returns half of the least round trip that a machine has measured to a seat's.
func hop(from, seat *Record) (least int64) {
	for _, e := range from.Seats[seat.Host] {
		if e.RoundTrip > 0 && (least == 0 || e.RoundTrip < least) {
			least = e.RoundTrip
		}
	}
	return least / 2
}

// limits returns the least waits that the measured links and disks allow an append, with no queue, timer or computing.
// Any protocol must reach a majority, sync there, and hear back. Kestrel goes by way of a majority of holders to the leader, and then of voters.
func (w *way) limits(sync int64) (anyProtocol, theseHops int64) {
	const listed = 5
	hospital, leader := w.instants[0].machine, w.instants[listed].machine
	var direct, byLeader []int64
	for _, seat := range w.voters {
		direct = append(direct, 2*hop(hospital, seat)+sync)
		byLeader = append(byLeader, hop(hospital, seat)+sync+hop(leader, seat))
	}
	slices.Sort(direct)
	slices.Sort(byLeader)
	return direct[majority-1], 2 * byLeader[majority-1]
}

// quantile sorts the values, and returns the least that is not below that share of them, or 0 if there are none.
func quantile(values []int64, share float64) int64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[min(int(share*float64(len(values))), len(values)-1)]
}
