package check

import (
	"hash/maphash"
	"slices"
)

// A keyHash stands for a key, so that a record of a million keys need not keep them.
type keyHash uint64

var keySeed = maphash.MakeSeed()

func hashKey(key string) keyHash { return keyHash(maphash.String(keySeed, key)) }

// A condition is what a conditional entry was sent with, and what became of it.
type condition struct {
	key     keyHash
	since   uint64
	winners []uint64 // that its refusals named
	causes  []string // of its refusals that named none
}

func (r *Record) addCondition(e entry, line *Line) {
	if r.conditions == nil {
		r.conditions = map[slot]*condition{}
	}
	c := r.conditions[e.slot]
	if c == nil {
		c = &condition{key: hashKey(line.Key), since: *line.Since}
		r.conditions[e.slot] = c
	}
	if line.Winner != nil {
		c.winners = append(c.winners, *line.Winner)
	} else if line.Error == "condition" {
		c.causes = append(c.causes, line.Text)
	}
}

// mayBeRefused counts the writer's sequence numbers between two others that a condition may have used up.
func (j *judge) mayBeRefused(writer writerID, after, before uint64) (n uint64) {
	for sequence := after + 1; sequence < before && j.conditions[slot{writer, sequence}] != nil; sequence++ {
		n++
	}
	return n
}

// indexKeys notes where the keys are that conditions and lookups name.
func (j *judge) indexKeys() {
	j.keys = map[keyHash][]int{}
	for _, c := range j.conditions {
		j.keys[c.key] = nil
	}
	for _, h := range j.histories {
		for _, read := range h.reads {
			if read.Op == "lookup" {
				j.keys[hashKey(read.Key)] = nil
			}
		}
	}
	for i, s := range j.log {
		if at, named := j.keys[s.key]; named {
			j.keys[s.key] = append(at, i)
		}
	}
}

// withKey returns the indexes in the log of the key's known entries in a range of positions.
func (j *judge) withKey(key keyHash, from, next uint64) []int {
	at := j.keys[key]
	low, _ := slices.BinarySearch(at, j.find(from))
	high, _ := slices.BinarySearch(at, j.find(next))
	return at[low:max(low, high)]
}

// checkConditions requires that each condition in the log held, and that each refusal was final and had its cause.
// Every mark in a record is one that a lookup gave, and the log is shorter than the acceptors' window or has an
// index. So the only cause is an entry with the key at or after the mark.
func (j *judge) checkConditions() {
	type race struct {
		key   keyHash
		since uint64
	}
	runners := map[race]int{}
	for s, c := range j.conditions {
		name := j.describe(entry{slot: s})
		if runners[race{c.key, c.since}]++; runners[race{c.key, c.since}] == 2 {
			j.report.Races++
		}
		i, held := j.index[s]
		if held {
			if earlier := j.withKey(c.key, c.since, j.log[i].position); len(earlier) > 0 {
				j.report.add(OneWinner, "%s has position %d, though its key was written at %d, after its mark %d",
					name, j.log[i].position, j.log[earlier[0]].position, c.since)
			}
		}
		if len(c.winners)+len(c.causes) == 0 {
			continue
		}
		j.report.Refused++
		switch {
		case held:
			j.report.add(Refusal, "%s was refused, and has position %d", name, j.log[i].position)
		case len(c.causes) > 0:
			j.report.add(Refusal, "%s was refused with no winner: %s", name, c.causes[0])
		case slices.Min(c.winners) != slices.Max(c.winners):
			j.report.add(Refusal, "%s was told of different winners: %v", name, c.winners)
		default:
			at := j.find(c.winners[0])
			if known := at < len(j.log) && j.log[at].position == c.winners[0]; !known || j.log[at].key != c.key || c.winners[0] < c.since {
				j.report.add(Refusal, "%s lost to position %d, which was not seen to have its key, or is before its mark %d", name, c.winners[0], c.since)
			}
		}
	}
}

// checkLookups requires that each lookup had all of its key's entries in the range that it stated, and no others.
func (j *judge) checkLookups(h *history) {
	for _, read := range h.reads {
		if read.Op != "lookup" || read.Error != "" {
			continue
		}
		j.report.Lookups++
		var sum uint64
		at := j.withKey(hashKey(read.Key), read.From, read.Next)
		for _, i := range at {
			sum += term(j.log[i].digest, j.log[i].position)
		}
		switch known := uint64(j.find(read.Next)-j.find(read.From)) == read.Next-read.From; {
		case known && sum != read.Sum:
			j.report.add(Lookup, "%s: %s did not get the %d entries of %q at [%d, %d)", h.name, read.call(), len(at), read.Key, read.From, read.Next)
		case h.sole && read.From > read.Least:
			j.report.add(Lookup, "%s: %s was complete only from %d, though nothing is discarded", h.name, read.call(), read.From)
		}
	}
}
