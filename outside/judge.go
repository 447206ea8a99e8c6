package main

import (
	"cmp"
	"fmt"
	"slices"
)

// A history is all that the checker is given.
type history struct {
	Scenario *scenario
	report
	observations
	Planned []item
	StopAt  int64
	Log     []uint64 // as long as the final log; 0 where no reader has been
	Beyond  []uint64 // what readers saw after that
}

// observations are the operator's side of the record.
type observations struct {
	Excused       []span // a quorum was not sure to be up
	Standstills   []span // there was none
	Faults        []*span
	Outages       []*outage
	Changes       []*change
	Patches       []*patch
	Recoveries    []*recovery
	Statuses      []status
	Calls         []call
	Appended      []*item // by the command
	Archived      []item  // whose entry the archive has at a position
	Wholes        []wholeRead
	Holdings      []holding
	IsLight       []lightness
	Disclosures   map[uint16][]disclosure // by patient
	Exits, Leaks  []string
	Done          map[string]int // how often each kind of event took place
	Healed, Ended int64          // when the last fault did, and the clients
	Length        int64          // of the log, or -1 if no node would say
}

type span struct{ From, To int64 }

func (s span) covers(from, to int64) bool { return s.From <= from && to <= s.To }

// An outage is a time in which a node was dead or paused, or the archive away.
type outage struct {
	Node string
	span
}

const theArchive = "the archive"

// A change is one of the members, from the request to its end.
type change struct {
	What string
	span
	Finished bool
	Waived   bool // it was cancelled, or may be refused
	leavers  []*member
	giveUp   func()
}

// A recovery is a wait for health.
type recovery struct {
	span
	Healthy  bool
	Problems []string
}

// A status is what an operator was told.
type status struct {
	Began, Ended        int64
	Node, Leader, Round string
	Fresh, Healthy      bool
	Tolerates           int
	Spares              []string
	Acceptors, Problems []string
	Members             []struct{ Name string }
	SilentReplicas      []string `json:"silent_replicas"`
}

// A judgement is the promises broken, by their numbers in docs/reference/promises.md, and how often each was put to the test.
type judgement struct {
	*history
	found     report
	tried     map[int]int
	items     []item   // every append of any kind
	owner     []uint32 // the item at each position, plus one
	at        map[uint64]int64
	byPatient map[uint16][]int64 // positions
	earliest  []int64            // the first acknowledgement of any position from each one on
}

func (j *judgement) breach(promise int, format string, args ...any) {
	j.found.breach(promise, format, args...)
}

func (h *history) judge() *judgement {
	j := &judgement{history: h, found: newReport(), tried: map[int]int{}, items: slices.Clone(h.Planned)}
	j.found.add(&report{Broken: h.Broken})
	for _, k := range h.Claims {
		j.items = append(j.items, k.Item)
	}
	for _, v := range h.Versions {
		j.items = append(j.items, v.Item)
	}
	for _, l := range h.Letters {
		j.items = append(j.items, l.Item)
	}
	for _, w := range h.FHIRWrites {
		j.items = append(j.items, w.Item)
	}
	for _, it := range h.Appended {
		j.items = append(j.items, *it)
	}
	j.judgePositions()
	j.judgeOrder()
	j.judgeConditions()
	j.judgeResends()
	j.judgeLetters()
	j.judgeConsumer()
	j.judgeFHIR()
	j.judgeScopes()
	j.judgeLight()
	j.judgeAccess()
	j.judgeProgress()
	j.judgeReaders()
	j.judgeLastReads()
	j.judgeOperations()
	j.judgePatches()
	j.judgeStatuses()
	return j
}

// due is how long a quorum was sure to be up between two times.
func (h *history) due(from, to int64) int64 {
	total := to - from
	for _, s := range h.Excused {
		total -= max(0, min(to, s.To)-max(from, s.From))
	}
	return total
}

func (j *judgement) judgePositions() {
	j.owner, j.at = make([]uint32, len(j.Log)), make(map[uint64]int64, len(j.Log))
	for p, d := range j.Log {
		if first, twice := j.at[d]; twice && d != 0 {
			j.breach(13, "one entry is at %d and at %d", first, p)
		}
		j.at[d] = int64(p)
	}
	for i := range j.items {
		it := &j.items[i]
		p, placed := j.at[it.Digest]
		switch placed = placed && it.Digest != 0; {
		case it.Acked == 0:
			if placed && it.Refused {
				j.breach(11, "an append that was refused for good is at %d", p)
			}
			if placed && j.owner[p] == 0 {
				j.owner[p] = uint32(i + 1)
			}
		case it.Position < 0 || it.Position >= int64(len(j.Log)):
			j.breach(1, "an append was acknowledged at %d, and the log ends at %d", it.Position, len(j.Log))
		case j.Log[it.Position] != 0 && j.Log[it.Position] != it.Digest:
			j.breach(1, "position %d holds another entry than the one acknowledged there", it.Position)
		case j.owner[it.Position] != 0:
			j.breach(1, "two appends were acknowledged at %d", it.Position)
		default:
			if j.owner[it.Position] = uint32(i + 1); j.Log[it.Position] != 0 {
				j.tried[1]++
			}
		}
	}
	for p, d := range j.Log {
		if d != 0 && j.owner[p] == 0 && !j.Records[int64(p)] && j.KeyNotes[int64(p)] == "" {
			j.breach(5, "position %d holds an entry that no writer sent, or that was acknowledged elsewhere", p)
		}
	}
	if claims := len(j.KeyNotes) - len(j.Claimants); max(claims, len(j.Claimants)) > j.KeyedTries {
		j.breach(5, "the log has %d claims of keys and %d claimants' notes, for %d requests with a key", claims, len(j.Claimants), j.KeyedTries)
	}
	if i := slices.IndexFunc(j.Beyond, func(d uint64) bool { return d != 0 }); i >= 0 {
		j.breach(5, "a reader saw position %d, and the final log ends at %d", len(j.Log)+i, len(j.Log))
	}
	for _, a := range j.Archived {
		if a.Position >= int64(len(j.Log)) {
			j.breach(35, "the archive has position %d, and the log ends at %d", a.Position, len(j.Log))
		} else if o := j.owner[a.Position]; o != 0 && (j.items[o-1].Writer != a.Writer || j.items[o-1].Number != a.Number) {
			j.breach(35, "the archive has another entry at %d than the log", a.Position)
		}
	}
}

func (j *judgement) judgeOrder() {
	j.earliest = make([]int64, len(j.Log)+1)
	j.earliest[len(j.Log)] = never
	following := map[uint32]uint32{} // each writer's number that comes next in the log
	for p := len(j.Log) - 1; p >= 0; p-- {
		if j.earliest[p] = j.earliest[p+1]; j.owner[p] == 0 {
			continue
		}
		it := &j.items[j.owner[p]-1]
		if j.earliest[p] < it.Sent {
			j.breach(12, "position %d was first sent after a later one had been acknowledged", p)
		}
		if next := following[it.Writer]; next != 0 && next <= it.Number {
			j.breach(12, "writer %d has its append %d at %d, before its append %d", it.Writer, it.Number, p, next)
		}
		if following[it.Writer] = it.Number; it.Acked != 0 {
			j.earliest[p] = min(j.earliest[p], it.Acked)
		}
	}
	for _, r := range j.Reads {
		if !r.Fresh || !r.OK {
			continue
		}
		if j.tried[6]++; j.acknowledgedFrom(r.End) < r.Began {
			j.breach(6, "a fresh read by %s began at %.3f s and ended before position %d, though that or a later one was acknowledged at %.3f s",
				r.Group, seconds(r.Began), r.End, seconds(j.earliest[r.End]))
		}
	}
}

// acknowledgedFrom is when any position from p on was first acknowledged.
func (j *judgement) acknowledgedFrom(p int64) int64 { return j.earliest[min(p, int64(len(j.Log)))] }

// judgeConditions takes each position's key from what its writer sent, and not from any index.
func (j *judgement) judgeConditions() {
	positions := map[uint16][]int64{}
	for p, o := range j.owner {
		if o != 0 {
			positions[j.items[o-1].Patient] = append(positions[j.items[o-1].Patient], int64(p))
		}
	}
	j.byPatient = positions
	between := func(patient uint16, from, to int64) []int64 {
		first, _ := slices.BinarySearch(positions[patient], from)
		last, _ := slices.BinarySearch(positions[patient], max(from, to))
		return positions[patient][first:last]
	}
	for _, k := range j.Claims {
		it := &k.Item
		name := fmt.Sprintf("append %d of %s, on %s from mark %d,", it.Number, k.Writer, keyOf(it.Patient), k.Mark)
		p, placed := j.at[it.Digest]
		if earlier := between(it.Patient, k.Mark, p); placed && len(earlier) > 0 {
			j.breach(25, "%s took position %d, though the key has an entry at %d", name, p, earlier[0])
		}
		if it.Refused && k.Answers[0].Position >= 0 && it.Sent < j.acknowledgedFrom(k.Answers[0].Position) { // it was a true race
			j.tried[25]++
		}
		for _, v := range k.Answers {
			if v.Refused {
				j.tried[26]++
			}
			switch first := k.Answers[0]; {
			case v.Foreign:
				j.breach(26, "%s got a proof about another entry", name)
			case !v.Refused && !first.Refused && v.Position != first.Position:
				j.breach(1, "%s was acknowledged at %d and at %d", name, first.Position, v.Position)
			case v.Refused != first.Refused || v.Position != first.Position:
				j.breach(26, "%s was answered %+v and then %+v", name, first, v)
			case v.Refused && placed:
				j.breach(26, "%s was refused, and is at position %d", name, p)
			case v.Refused && v.Position >= 0 && (v.Position < k.Mark || len(between(it.Patient, v.Position, v.Position+1)) == 0):
				j.breach(26, "%s was refused for position %d, which does not fail it", name, v.Position)
			}
		}
	}
	for _, l := range j.Lookups {
		if !l.OK {
			continue
		}
		name := fmt.Sprintf("%s of %s at %v, begun at %.3f s,", l.Group, keyOf(l.Patient), l.Sources, seconds(l.Began))
		if l.Filtered {
			all := between(l.Patient, l.Asked, never)
			if j.tried[54]++; len(l.Positions) > len(all) || !slices.Equal(l.Positions, all[:len(l.Positions)]) ||
				len(l.Positions) < len(all) && j.acknowledgedFrom(all[len(l.Positions)]) < l.Began {
				j.breach(54, "the filtered read by %s has %v, and the log has %v", name, l.Positions, all)
			}
			continue
		}
		if j.tried[27]++; l.AsOf > int64(len(j.Log)) {
			j.breach(27, "the lookup by %s is as of %d, and the log ends at %d", name, l.AsOf, len(j.Log))
		} else if j.earliest[l.AsOf] < l.Began {
			j.breach(27, "the lookup by %s is as of %d, though that position or a later one was acknowledged at %.3f s", name, l.AsOf, seconds(j.earliest[l.AsOf]))
		}
		from := l.Asked // the index's limit is far off, so only discarding excuses a later start
		if j.Scenario.discards() {
			from = max(from, l.CompleteFrom)
		}
		if due := between(l.Patient, from, l.AsOf); !slices.Equal(due, l.Positions) || l.CompleteFrom > from {
			j.breach(27, "the lookup by %s has %d entries from %d (complete from %d) to %d, and the log has %d",
				name, len(l.Positions), l.Asked, l.CompleteFrom, l.AsOf, len(due))
		}
	}
}

// judgeResends is about the writers that use their numbers again.
func (j *judgement) judgeResends() {
	type slot struct {
		writer string
		number uint32
	}
	taken := map[slot]*version{}
	for i := range j.Versions {
		v := &j.Versions[i]
		if _, placed := j.at[v.Item.Digest]; placed {
			taken[slot{v.Writer, v.Item.Number}] = v
		}
	}
	for _, v := range j.Versions {
		name := fmt.Sprintf("entry %d of writer %s, at hospital %d,", v.Item.Number, v.Writer, v.Item.Hospital+1)
		p, placed := j.at[v.Item.Digest]
		before := taken[slot{v.Writer, v.Item.Number - 1}]
		if v.Parent != 0 && len(v.Tries) > 0 {
			j.tried[44]++
		}
		if placed && v.Parent != 0 && (before == nil || before.Item.Digest != v.Parent) {
			j.breach(44, "%s took position %d, though the entry that was sent before it is not in the log", name, p)
		}
		rival := taken[slot{v.Writer, v.Item.Number}] != nil && !placed
		for i, t := range v.Tries {
			if t.Due && (i > 0 || rival) {
				j.tried[30]++
			}
			switch t.Kind {
			case receipt:
				if !placed || t.Position != p {
					j.breach(30, "%s got a receipt for position %d, where those bytes are not", name, t.Position)
				}
			case conflict:
				if j.tried[52]++; placed {
					j.breach(52, "%s was told that its number has other bytes, and is at %d", name, p)
				}
			case untraceable:
				if !j.Scenario.discards() {
					j.breach(30, "%s was told that it cannot be traced, though nothing is discarded", name)
				}
			case permanent:
				if t.Due && !rival {
					j.breach(30, "%s got a permanent error, and no other entry has its number", name)
				}
			}
			if waited := j.due(t.Sent, t.Ended); t.Due && waited > patience {
				j.breach(30, "%s sent at %.1f s, had no answer for %.0f s", name, seconds(t.Sent), seconds(waited))
			}
		}
	}
	byWriter := map[string][]*item{}
	for i := range j.Versions {
		byWriter[j.Versions[i].Writer] = append(byWriter[j.Versions[i].Writer], &j.Versions[i].Item)
	}
	for _, l := range j.Lasts {
		j.tried[52]++
		if slices.ContainsFunc(byWriter[l.Writer], func(it *item) bool { return it.Acked != 0 && it.Acked < l.Began && uint64(it.Number) > l.Number }) ||
			l.Number > 0 && taken[slot{l.Writer, uint32(l.Number)}] == nil {
			j.breach(52, "the last number of writer %s was said to be %d, and was not", l.Writer, l.Number)
		}
	}
}

// judgeLetters is about JSON, HL7 and Python. The other rules apply to their appends too.
func (j *judgement) judgeLetters() {
	copies, messages := map[uint64]int{}, map[uint64]bool{}
	for _, l := range j.Letters {
		copies[l.Item.Digest], messages[l.Item.Digest] = 0, l.Promise == 55
	}
	var due []uint64
	for _, d := range j.Log {
		if n, ours := copies[d]; ours {
			if copies[d] = n + 1; messages[d] {
				due = append(due, d)
			}
		}
	}
	for _, l := range j.Letters {
		it := &l.Item
		if j.tried[l.Promise]++; j.due(it.Scheduled, cmp.Or(it.Acked, j.Ended)) > patience {
			j.breach(l.Promise, "append %d, sent at %.1f s, had no answer in time", it.Number, seconds(it.Sent))
		}
		if it.Acked != 0 && (copies[it.Digest] != 1 || j.at[it.Digest] != it.Position || l.Again != 0 && l.Again-1 != it.Position) {
			j.breach(l.Promise, "append %d was acknowledged at %d, its resend at %d, and the log has it %d times", it.Number, it.Position, l.Again-1, copies[it.Digest])
		}
	}
	for _, delivered := range j.Delivered {
		if j.tried[56] += len(delivered); !slices.Equal(slices.Compact(slices.Clone(delivered)), due) { // only the last one may be repeated
			j.breach(56, "the listener got %d messages, which are not the log's %d in order", len(delivered), len(due))
		}
	}
}

// judgeProgress demands an answer to every append, of every writer.
func (j *judgement) judgeProgress() {
	late, open, worst := 0, 0, item{}
	var longest int64
	var acks []int64
	wait := func(it *item, answered int64) {
		j.tried[43]++
		if waited := j.due(it.Scheduled, cmp.Or(answered, j.Ended)); waited > patience {
			if late++; waited > longest {
				longest, worst = waited, *it
			}
		}
		if answered == 0 && j.due(max(it.Scheduled, j.Healed), j.Ended) > patience {
			open++
		}
	}
	for i := range j.Planned {
		wait(&j.Planned[i], j.Planned[i].Acked)
		acks = append(acks, cmp.Or(j.Planned[i].Acked, j.Ended))
	}
	for _, k := range j.Claims {
		if len(k.Answers) > 0 {
			wait(&k.Item, k.Answers[0].At)
		} else {
			wait(&k.Item, 0)
		}
	}
	if late > 0 {
		j.breach(43, "%d of %d appends waited over %.0f s with a quorum up; hospital %d's, due at %.1f s, waited %.0f s",
			late, j.tried[43], seconds(patience), worst.Hospital+1, seconds(worst.Scheduled), seconds(longest))
	}
	if open > 0 {
		j.breach(11, "%d appends had no answer %.0f s after the last fault, though their writers kept resending", open, seconds(patience))
	}
	for _, s := range j.Standstills {
		for _, it := range j.items {
			if !s.covers(it.Sent, it.Sent) {
				continue
			}
			if j.tried[10]++; it.Acked != 0 && it.Acked < s.To {
				j.breach(10, "position %d was sent and acknowledged with no majority up", it.Position)
			}
		}
	}
	slices.Sort(acks)
	for _, ch := range j.Changes {
		if !ch.Finished && !ch.Waived || j.due(ch.From, ch.To) > int64(healing) {
			j.breach(7, "%s, asked for at %.1f s, did not end within %v", ch.What, seconds(ch.From), healing)
			j.breach(33, "%s, asked for at %.1f s, did not end within %v", ch.What, seconds(ch.From), healing)
		}
		j.tried[7]++
		first, _ := slices.BinarySearch(acks, ch.From)
		for i, from := first, ch.From; i < len(acks) && from < min(ch.To, j.StopAt); i, from = i+1, acks[i] {
			if acks[i]-from > pause && !slices.ContainsFunc(j.Faults, func(f *span) bool { return f.From < acks[i] && from < f.To }) {
				j.breach(7, "nothing was acknowledged for %.1f s during %s, with no other fault", seconds(acks[i]-from), ch.What)
			}
		}
	}
}

// judgeReaders demands that no long read is stuck, and that each group that may choose its node gets fresh reads.
func (j *judgement) judgeReaders() {
	for _, f := range j.Follows {
		j.tried[45]++
		for i := 1; i < len(f.Marks); i++ {
			m := f.Marks[i]
			if since := max(f.Marks[i-1].T, j.acknowledgedFrom(m.P)); since < m.T && j.due(since, m.T) > patience {
				j.breach(45, "%s waited at position %d from %.1f s to %.1f s, and had %d errors in all", f.Name, m.P, seconds(since), seconds(m.T), f.Errors)
			}
		}
	}
	reads := slices.SortedFunc(slices.Values(j.Reads), func(a, b read) int { return cmp.Compare(a.Ended, b.Ended) })
	failing := map[string]int64{} // since when, by group
	for _, r := range reads {
		if !r.Fresh || r.Pinned {
			continue
		}
		if since, ok := failing[r.Group]; r.OK {
			delete(failing, r.Group)
		} else if !ok {
			failing[r.Group] = r.Ended
		} else if j.due(since, r.Ended) > patience {
			j.breach(45, "no fresh read by %s succeeded from %.1f s to %.1f s", r.Group, seconds(since), seconds(r.Ended))
		}
	}
}

func truth(b bool) int {
	if b {
		return 1
	}
	return 0
}

// judgeLastReads demands the whole log: of the cluster, and then of each node.
func (j *judgement) judgeLastReads() {
	lost := func(format string, args ...any) {
		for _, promise := range j.Scenario.LossBreaks {
			j.breach(promise, format, args...)
		}
	}
	if j.Length < 0 {
		lost("no node would say where the log ends")
	}
	for _, promise := range []int{1, 2} {
		if found := j.found.Broken[promise]; len(found) > 0 {
			lost("%s", found[0])
		}
	}
	for _, w := range j.Wholes {
		if w.First > 0 {
			j.tried[50]++
		}
		what := fmt.Sprintf("could be read only from %d to %d, of %d entries: %s", w.First, w.Reached, j.Length, w.Error)
		switch whole := w.Reached >= j.Length && (w.First == 0 || j.Scenario.discards()); {
		case w.Node != "":
			if j.tried[46]++; !whole {
				j.breach(46, "at %s, the log %s", w.Node, what)
			}
			if j.tried[34] += truth(w.Node[0] == 'r'); !whole && w.Node[0] == 'r' {
				j.breach(34, "at %s, the log %s", w.Node, what)
			}
		case !whole:
			lost("the log %s", what)
		}
	}
}

func (j *judgement) judgeOperations() {
	for _, r := range j.Recoveries {
		if j.tried[33]++; !r.Healthy || r.To-r.From > int64(healing) {
			j.breach(33, "it was not healthy %v after the faults that ended at %.1f s: %.300q", healing, seconds(r.From), r.Problems)
		}
	}
	for _, k := range j.Calls {
		if j.tried[k.Promise]++; k.Late {
			j.breach(k.Promise, "kestrel %s ran far past its timeout", k.What)
		} else if k.Code != k.Want {
			j.breach(k.Promise, "kestrel %s exited with %d, and not %d: %s", k.What, k.Code, k.Want, k.Said)
		}
	}
	for _, exit := range j.Exits {
		j.breach(32, "%s", exit)
	}
	for _, file := range j.Leaks {
		j.breach(41, "%s quotes a payload", file)
	}
}

// judgeStatuses holds what operators were told against what had been done to the cluster.
func (j *judgement) judgeStatuses() {
	for _, s := range j.Statuses {
		var down []string
		for _, o := range j.Outages {
			if slices.Contains(s.Acceptors, o.Node) && o.covers(s.Began-noticing, s.Ended) {
				down = append(down, o.Node)
			} else if o.Node == theArchive && o.covers(s.Began-patience, s.Ended) {
				if j.tried[48]++; s.Healthy {
					j.breach(48, "at %.1f s %s said healthy, and the archive had been away for %.0f s", seconds(s.Began), s.Node, seconds(s.Began-o.From))
				}
			}
		}
		if len(down) > 0 {
			if j.tried[48]++; s.Healthy || s.Fresh && s.Tolerates > max(0, (len(s.Acceptors)-1)/2-len(down)) {
				j.breach(48, "at %.1f s %s said healthy %v and tolerates %d, and %v had long been down", seconds(s.Began), s.Node, s.Healthy, s.Tolerates, down)
			}
		}
		if slices.ContainsFunc(j.Standstills, func(none span) bool { return none.covers(s.Began, s.Ended) }) {
			if j.tried[48]++; s.Fresh {
				j.breach(48, "at %.1f s %s said that it had reached a quorum, and there was none", seconds(s.Began), s.Node)
			}
		}
	}
}
