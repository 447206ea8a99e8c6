package check

import (
	"cmp"
	"slices"
	"sort"
)

// A judge holds the one log that the sightings add up to.
type judge struct {
	*Record
	log    []sighting        // ascending; the first word on each position that anyone saw
	sums   []uint64          // sums[i] is the sum of log[:i]
	index  map[slot]int      // into log
	keys   map[keyHash][]int // into log
	latest []uint64          // each writer's highest sequence number
	began  map[entry]int64   // of the history being judged: the first attempt that may have added each entry
}

// Judge checks every rule. It may be called once.
func (r *Record) Judge() *Report {
	j := &judge{Record: r}
	r.report.Errors = map[string]int{}
	j.merge()
	j.checkWriters()
	j.indexKeys()
	j.checkConditions()
	for _, h := range r.histories {
		j.checkAppends(h)
		j.checkSent(h)
		j.checkRanges(h)
		j.checkLookups(h)
		j.checkTimes(h)
		j.checkSpells(h)
		j.checkLinearizable(h)
	}
	return &r.report
}

// merge makes one log of all the sightings, which must agree.
func (j *judge) merge() {
	slices.SortStableFunc(j.sightings, func(a, b sighting) int { return cmp.Compare(a.position, b.position) })
	for _, s := range j.sightings {
		if len(j.log) == 0 || j.log[len(j.log)-1].position != s.position {
			j.log = append(j.log, s)
			continue
		}
		first := &j.log[len(j.log)-1]
		if first.entry != s.entry {
			j.report.add(OnePosition, "position %d was %s as %s, and %s as %s",
				s.position, first.how(), j.describe(first.entry), s.how(), j.describe(s.entry))
		}
		first.read = first.read || s.read
	}
	j.sightings = nil
	j.sums = make([]uint64, len(j.log)+1)
	for i, s := range j.log {
		j.sums[i+1] = j.sums[i] + term(s.digest, s.position)
	}
	j.report.Entries = len(j.log)
}

func (s sighting) how() string {
	if s.read {
		return "read"
	}
	return "acknowledged"
}

// find returns the index in the log of the first known position at or after the given one.
func (j *judge) find(position uint64) int {
	return sort.Search(len(j.log), func(i int) bool { return j.log[i].position >= position })
}

// checkWriters requires each writer's entries once each and in order. It may
// skip a number only where the record skips a position, or the entry had a condition.
func (j *judge) checkWriters() {
	j.index = make(map[slot]int, len(j.log))
	j.latest = make([]uint64, len(j.names))
	previous := make([]int, len(j.names)) // 1 + the index of each writer's last entry
	for i, s := range j.log {
		if earlier, repeated := j.index[s.slot]; repeated {
			j.report.add(Once, "%s is at positions %d and %d", j.describe(s.entry), j.log[earlier].position, s.position)
			continue
		}
		j.index[s.slot] = i
		unseen := s.position - uint64(i) // positions since the writer's last entry that nobody saw
		if p := previous[s.writer]; p > 0 {
			unseen -= j.log[p-1].position - uint64(p-1)
		}
		if last := j.latest[s.writer]; s.sequence <= last || s.sequence-last-1 > unseen+j.mayBeRefused(s.writer, last, s.sequence) {
			j.report.add(WriterOrder, "%s, at position %d, comes after #%d", j.describe(s.entry), s.position, last)
		}
		if other, found := j.otherPredecessor(s.entry); found {
			j.report.add(Predecessor, "%s, at position %d, was sent after %s, and is behind %s", j.describe(s.entry), s.position, j.describe(j.after[s.entry]), j.describe(other))
		}
		j.latest[s.writer], previous[s.writer] = max(j.latest[s.writer], s.sequence), i+1
	}
}

// otherPredecessor returns the entry that the log has in place of the one that was sent before e, if it has one.
func (j *judge) otherPredecessor(e entry) (_ entry, found bool) {
	sent, known := j.after[e]
	i, held := j.index[sent.slot]
	if !known || !held || j.log[i].entry == sent {
		return entry{}, false
	}
	return j.log[i].entry, true
}

// followsAnother reports whether the log has another entry in place of one that was sent before e. Those
// that were sent between the two cannot have been taken, so the log may end without their numbers.
func (j *judge) followsAnother(e entry) bool {
	for sent, known := j.after[e]; known; sent, known = j.after[sent] {
		if i, held := j.index[sent.slot]; held {
			return j.log[i].entry != sent
		}
	}
	return false
}

// checkAppends requires that what was acknowledged was read, and that each final error had its cause.
func (j *judge) checkAppends(h *history) {
	j.began = make(map[entry]int64, len(h.attempts))
	acked := make([]bool, len(j.log))
	j.report.Appends += len(h.attempts)
	for _, a := range h.attempts {
		if start, tried := j.began[a.entry]; mayAdd(a.err) && (!tried || a.start < start) {
			j.began[a.entry] = a.start
		}
		if a.err != "" {
			j.report.Errors[a.err]++
			if !j.explains(a) {
				j.report.add(Errors, "%s: %s got %q at %d", h.name, j.describe(a.entry), a.err, a.end)
			}
			continue
		}
		i := j.find(a.position)
		if acked[i] {
			j.report.Resends++
			continue
		}
		acked[i] = true
		j.report.Acked++
		switch {
		case h.whole && a.position >= h.next:
			j.report.add(Kept, "%s: %s was acknowledged at position %d, but the log ends at %d", h.name, j.describe(a.entry), a.position, h.next)
		case !j.log[i].read:
			j.report.Unchecked++
		}
	}
}

// explains reports whether the log gives cause for an attempt's error.
func (j *judge) explains(a attempt) bool {
	i, held := j.index[a.slot]
	switch a.err {
	case "conflict":
		return held && j.log[i].digest != a.digest
	case "unlinked":
		return j.followsAnother(a.entry)
	case "condition": // checkConditions looks for its cause
		return j.conditions[a.slot] != nil
	}
	return harmless(a.err)
}

// checkSent requires that the log holds nothing of this history's writers but what they sent.
func (j *judge) checkSent(h *history) {
	if !h.ended {
		return // appends in flight have no line
	}
	ours, tried := make([]bool, len(j.names)), make(map[entry]string)
	for _, a := range h.attempts {
		ours[a.writer] = true
		if !mayAdd(a.err) {
			tried[a.entry] = a.err
		}
	}
	for _, s := range j.log {
		if _, sent := j.began[s.entry]; sent || !ours[s.writer] && (!h.sole || s.position < h.from) {
			continue
		}
		if err, refused := tried[s.entry]; refused {
			j.report.add(Sent, "%s: %s is at position %d, though it was refused as %q", h.name, j.describe(s.entry), s.position, err)
		} else {
			j.report.add(Sent, "%s: %s is at position %d, and was never sent", h.name, j.describe(s.entry), s.position)
		}
	}
}

// checkRanges requires that every read was a piece of the log, and failed only for good cause.
func (j *judge) checkRanges(h *history) {
	for _, read := range h.reads {
		if !harmless(read.Error) && (read.Error != "gone" || h.sole) {
			j.report.add(Errors, "%s: %s got %q: %s", h.name, read.call(), read.Error, read.Text)
		}
		if read.Op != "range" {
			continue
		}
		j.report.Ranges++
		from, next := j.find(read.From), j.find(read.Next)
		switch known := uint64(next-from) == read.Next-read.From; {
		case read.Next < read.From || known && j.sums[next]-j.sums[from] != read.Sum:
			j.report.add(Prefix, "%s: %s got other entries at [%d, %d) than the log has", h.name, read.call(), read.From, read.Next)
		case h.whole && read.Next > max(h.next, read.From) && read.End < h.settled:
			j.report.add(Kept, "%s: %s reached %d, but the log ends at %d", h.name, read.call(), read.Next, h.next)
		case read.Error == "" && read.Next < read.Least:
			j.report.add(Prefix, "%s: %s stopped at %d, though its client knew of %d", h.name, read.call(), read.Next, read.Least)
		}
	}
}
