package rehearsal

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/stage"
)

// A Breakdown says where the time went, from the end of the warm-up. Times are in ms.
type Breakdown struct {
	Sampled  int `json:"sampled"`
	Followed int `json:"followed"` // those of the sampled appends that have all their marks

	MedianMS      float64 `json:"median_ms"`
	P99MS         float64 `json:"p99_ms"`
	AnyProtocolMS float64 `json:"limit_any_protocol_ms"` // medians: see [way.limits]
	TheseHopsMS   float64 `json:"limit_these_hops_ms"`
	SyncMS        float64 `json:"quickest_sync_ms"`

	Legs     []Leg     `json:"legs"`
	Slowest  []Blame   `json:"slowest"` // the slowest hundredth of the appends
	Phases   []Phase   `json:"phases"`
	Machines []Sharing `json:"machines"`
}

// A Leg is the mean time of one part of the way: for the tenth of the appends around the median, and for the slowest hundredth.
type Leg struct {
	Name      string  `json:"name"`
	TypicalMS float64 `json:"typical_ms"`
	SlowestMS float64 `json:"slowest_ms"`
}

// A Blame is a share of the slowest appends: the leg in which they lost most, the machine at its busier end, and that machine's state then.
type Blame struct {
	Leg   string  `json:"leg"`
	Role  string  `json:"role"`
	Cause string  `json:"cause"`
	Share float64 `json:"share"`
}

// A Phase is a step of a replacement, timed from the operator's request. Its times are medians over the replacements, but for the worst.
type Phase struct {
	Name     string  `json:"name"`
	Machines int     `json:"machines"`
	HalfMS   float64 `json:"half_ms"`
	MostMS   float64 `json:"nine_tenths_ms"`
	LastMS   float64 `json:"last_ms"`
	WorstMS  float64 `json:"worst_last_ms"`

	Last map[string]int `json:"last"` // how often the last machine had each role and cause
}

// A Sharing is how a role's machines spent their time, on average.
type Sharing struct {
	Role     string `json:"role"`
	Machines int    `json:"machines"`

	// These are shares of all the machine's processors, and add up to 1.
	Node    float64 `json:"node"`
	Lab     float64 `json:"lab"`     // the load with its client, or the bucket
	Network float64 `json:"network"` // all other work, which is mostly the kernel's and any tunnels'
	Stolen  float64 `json:"stolen"`
	Idle    float64 `json:"idle"`

	// These are shares of the time, in which some task waited.
	ForProcessor float64 `json:"for_processor"`
	ForDisk      float64 `json:"for_disk"`

	InMBPerS  float64 `json:"in_mb_per_s"`
	OutMBPerS float64 `json:"out_mb_per_s"`
}

func ms(micros int64) float64 { return thousandths(float64(micros) / 1000) }

func (p *Plan) breakDown(found *results) *Breakdown {
	t := newTimeline(hostOf(p.Seats[0]), found.records)
	fromS := int(p.WarmUp.Seconds())
	b := &Breakdown{Machines: shareOut(found.records, fromS)}
	var ways []way
	var waits []int64
	for _, samples := range found.samples {
		for _, s := range samples.Appends {
			if hospital := t.machines[samples.Host]; hospital != nil && s.Due >= p.WarmUp.Microseconds() {
				waits = append(waits, s.Acked-s.Due)
				if w, ok := t.follow(hospital, s); ok {
					ways = append(ways, w)
				}
			}
		}
	}
	b.Sampled, b.Followed = len(waits), len(ways)
	b.MedianMS, b.P99MS = ms(quantile(waits, 0.5)), ms(quantile(waits, 0.99))
	if len(ways) > 0 {
		b.addWays(ways, t.quickestSync())
	}
	b.addPhases(p, t, found)
	return b
}

func (b *Breakdown) addWays(ways []way, sync int64) {
	slices.SortFunc(ways, func(a, b way) int { return cmp.Compare(a.wait(), b.wait()) })
	typical, slowest := ways[len(ways)*45/100:len(ways)*55/100+1], ways[len(ways)*99/100:]
	for i, name := range legNames {
		b.Legs = append(b.Legs, Leg{name, meanLeg(typical, i), meanLeg(slowest, i)})
	}
	anyProtocol, theseHops := make([]int64, len(ways)), make([]int64, len(ways))
	for i := range ways {
		anyProtocol[i], theseHops[i] = ways[i].limits(sync)
	}
	b.AnyProtocolMS, b.TheseHopsMS, b.SyncMS = ms(quantile(anyProtocol, 0.5)), ms(quantile(theseHops, 0.5)), ms(sync)

	counts := map[Blame]int{}
	for _, w := range slowest {
		worst := 0
		for i := range b.Legs {
			if ms(w.leg(i))-b.Legs[i].TypicalMS > ms(w.leg(worst))-b.Legs[worst].TypicalMS {
				worst = i
			}
		}
		counts[w.blame(worst)]++
	}
	for blame, count := range counts {
		blame.Share = thousandths(float64(count) / float64(len(slowest)))
		b.Slowest = append(b.Slowest, blame)
	}
	slices.SortFunc(b.Slowest, func(x, y Blame) int {
		return cmp.Or(cmp.Compare(y.Share, x.Share), strings.Compare(x.Leg+x.Role+x.Cause, y.Leg+y.Role+y.Cause))
	})
}

func meanLeg(ways []way, leg int) float64 {
	var sum int64
	for i := range ways {
		sum += ways[i].leg(leg)
	}
	return ms(sum / int64(len(ways)))
}

// blame names the machine at whichever end of a leg had less processor to spare.
func (w *way) blame(leg int) Blame {
	from, through := w.instants[leg].second(), w.instants[leg+1].second()
	used := func(r *Record) float64 {
		return (r.most("busy", from, through) + r.most("stolen", from, through)) / float64(r.Cores)
	}
	machine := w.instants[leg+1].machine
	if sender := w.instants[leg].machine; used(sender) > used(machine) {
		machine = sender
	}
	return Blame{Leg: legNames[leg], Role: machine.Role, Cause: machine.cause(from, through)}
}

// most returns the most of something that the machine spent in any of some seconds.
func (r *Record) most(name string, from, through int) (value float64) {
	for second := from; second <= through; second++ {
		value = max(value, r.Spent.at(name, second))
	}
	return value
}

// cause names the state of the machine in some seconds: the first of these that holds in any of them.
func (r *Record) cause(from, through int) string {
	switch cores := float64(r.Cores); {
	case r.most("stolen", from, through) > 0.1*cores:
		return "slower machine"
	case r.most("for_disk", from, through) > 0.5:
		return "disk"
	case r.most("busy", from, through) > 0.75*cores || r.most("for_processor", from, through) > 0.5:
		return "more work"
	default:
		return "waiting for others"
	}
}

// addPhases times each machine's first mark of a kind after each request, within that request's slot.
func (b *Breakdown) addPhases(p *Plan, t *timeline, found *results) {
	desk := t.machines[hostOf(p.Desk)]
	if desk == nil {
		return
	}
	var asked, rounds, receipts []instant
	for leavers, marks := range t.marks[stage.Leavers] {
		if leavers > 0 {
			asked = append(asked, marks...)
		}
	}
	for marks := range maps.Values(t.marks[stage.Round]) {
		rounds = append(rounds, marks...)
	}
	for _, samples := range found.samples {
		for _, at := range samples.Rounds {
			if hospital := t.machines[samples.Host]; hospital != nil {
				receipts = append(receipts, t.instant(hospital, at))
			}
		}
	}
	var requests []int64
	for _, r := range found.desk.Replacements {
		if r.Failure == "" {
			requests = append(requests, t.instant(desk, int64(r.AtS*1e6)).at)
		}
	}
	seated := slices.DeleteFunc(slices.Clone(rounds), func(i instant) bool { return i.machine.Role != seatRole })
	within := (p.ReplaceEvery - requestAfter).Microseconds()
	b.Phases = []Phase{
		timePhase("nodes know of the request", asked, requests, within),
		timePhase("seats are in the new round", seated, requests, within),
		timePhase("hospitals have a receipt from it", receipts, requests, within),
		timePhase("nodes have followed into it", rounds, requests, within),
		timePhase("nodes know of both releases", t.marks[stage.Leavers][0], requests, within),
	}
}

func timePhase(name string, marks []instant, requests []int64, within int64) Phase {
	phase := Phase{Name: name, Last: map[string]int{}}
	slices.SortFunc(marks, byTime)
	var half, most, last []int64
	for _, request := range requests {
		seen := map[*Record]bool{}
		var times []int64
		var latest instant
		for _, mark := range marks {
			if mark.at >= request && mark.at < request+within && !seen[mark.machine] {
				seen[mark.machine], latest = true, mark
				times = append(times, mark.at-request)
			}
		}
		if len(times) > 0 {
			phase.Machines = max(phase.Machines, len(times))
			half, most, last = append(half, quantile(times, 0.5)), append(most, quantile(times, 0.9)), append(last, quantile(times, 1))
			phase.Last[latest.machine.Role+", "+latest.machine.cause(int(request/1e6), latest.second())]++
		}
	}
	phase.HalfMS, phase.MostMS, phase.LastMS = ms(quantile(half, 0.5)), ms(quantile(most, 0.5)), ms(quantile(last, 0.5))
	phase.WorstMS = ms(quantile(last, 1))
	return phase
}

// shareOut returns the means of each role's machines, from a second on.
func shareOut(records []*Record, fromS int) (roles []Sharing) {
	byRole := map[string][]*Record{}
	for _, r := range records {
		if r.Cores > 0 {
			byRole[r.Role] = append(byRole[r.Role], r)
		}
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		mean := func(name string, perCore bool) (sum float64) {
			for _, r := range byRole[role] {
				seconds := r.Spent[name][min(fromS, len(r.Spent[name])):]
				divisor := float64(len(seconds) * len(byRole[role]))
				if perCore {
					divisor *= float64(r.Cores)
				}
				for _, value := range seconds {
					sum += value / divisor
				}
			}
			return thousandths(sum)
		}
		s := Sharing{
			Role: role, Machines: len(byRole[role]), Node: mean("node", true), Lab: mean("lab", true), Stolen: mean("stolen", true),
			ForProcessor: mean("for_processor", false), ForDisk: mean("for_disk", false), InMBPerS: mean("in_mb", false), OutMBPerS: mean("out_mb", false),
		}
		s.Network = thousandths(max(0, mean("busy", true)-s.Node-s.Lab))
		s.Idle = thousandths(max(0, 1-s.Node-s.Lab-s.Network-s.Stolen))
		roles = append(roles, s)
	}
	return roles
}
