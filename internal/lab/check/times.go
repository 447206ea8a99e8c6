package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// checkTimes requires that whatever was known to be in the log before an
// append or a fresh read began lies below that append, and within that read.
func (j *judge) checkTimes(h *history) {
	slices.SortFunc(h.lengths, func(a, b length) int { return cmp.Compare(a.time, b.time) })
	var steps []length // ascending in both time and length
	for _, l := range h.lengths {
		if len(steps) == 0 || l.next > steps[len(steps)-1].next {
			steps = append(steps, l)
		}
	}
	knownBefore := func(t int64) length {
		if i := sort.Search(len(steps), func(i int) bool { return steps[i].time >= t }); i > 0 {
			return steps[i-1]
		}
		return length{}
	}
	for _, s := range j.log {
		start, ours := j.began[s.entry]
		if known := knownBefore(start); ours && s.position < known.next {
			j.report.add(RealTime, "%s: %s began at %d and has position %d, but the log had %d entries at %d",
				h.name, j.describe(s.entry), start, s.position, known.next, known.time)
		}
	}
	for _, read := range h.reads {
		if !read.Fresh {
			continue
		}
		j.report.FreshReads++
		if known := knownBefore(read.Start); read.Next < known.next {
			j.report.add(Fresh, "%s: %s ended at position %d, but the log had %d entries at %d",
				h.name, read.call(), read.Next, known.next, known.time)
		}
	}
}

// checkSpells requires a new receipt and a fresh read from within each spell of
// progress, and neither from within a standstill.
func (j *judge) checkSpells(h *history) {
	for _, spell := range h.spells {
		j.report.Spells++
		within := func(start, end int64) bool { return spell.Start < start && end < spell.End }
		appended := slices.ContainsFunc(h.attempts, func(a attempt) bool {
			return a.err == "" && within(a.start, a.end) && within(j.began[a.entry], a.end)
		})
		read := slices.ContainsFunc(h.reads, func(read *Line) bool { return read.Fresh && within(read.Start, read.End) })
		lasted := (time.Duration(spell.End-spell.Start) * time.Microsecond).Round(time.Millisecond)
		const format = "%s: in the %v from %d (%s), an append was acknowledged: %t; a fresh read was answered: %t"
		switch {
		case spell.Op == "progress" && (!appended || !read):
			j.report.add(Progress, format, h.name, lasted, spell.Start, spell.Text, appended, read)
		case spell.Op == "standstill" && (appended || read):
			j.report.add(Standstill, format, h.name, lasted, spell.Start, spell.Text, appended, read)
		}
	}
}

func (l *Line) call() string {
	return fmt.Sprintf("the read at %s begun at %d", cmp.Or(l.Node, "any node"), l.Start)
}
