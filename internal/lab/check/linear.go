package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxLinearized bounds the appends, the fresh reads and the lookups that Porcupine is
	// given. Its memory grows with the square of their number.
	maxLinearized = 4000
	// linearizeTimeout ends a search, which then counts for nothing. The direct
	// rules do not depend on it.
	linearizeTimeout = 20 * time.Second
)

// inOrderOfAnswers sorts operations. An operation's input says whether it appends, and its output is the length
// of the log that it met. So the answers allow one order only, but for reads that met the same length.
// Those may as well be in the order of their calls. Without that, the search would try
// every subset of the many reads that wait out each fault together.
func inOrderOfAnswers(a, b porcupine.Operation) int {
	turn := func(op porcupine.Operation) int {
		if op.Input.(bool) {
			return 2*op.Output.(int) + 1
		}
		return 2 * op.Output.(int)
	}
	return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(a.Call, b.Call))
}

// logModel takes the operations in that order. Its state is how many it has taken, and an operation's output is its place.
var logModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, _, place any) (bool, any) { return place == state, state.(int) + 1 },
}

// checkLinearizable asks Porcupine for a second opinion on real-time order and
// freshness. Of a long history it takes an even sample, with the positions
// renumbered: every part of a linearizable log's history is linearizable.
func (j *judge) checkLinearizable(h *history) {
	acked := make(map[entry]int64)
	var ours []sighting
	for _, s := range j.log {
		if _, sent := j.began[s.entry]; sent {
			ours = append(ours, s)
		}
	}
	ours = sample(ours)
	for _, s := range ours {
		acked[s.entry] = math.MaxInt64 // an unknown outcome stays open
	}
	for _, a := range h.attempts {
		if end, sampled := acked[a.entry]; sampled && a.err == "" {
			acked[a.entry] = min(end, a.end)
		}
	}
	var operations []porcupine.Operation
	var positions []uint64
	for rank, s := range ours {
		operations = append(operations, porcupine.Operation{Input: true, Call: j.began[s.entry], Output: rank, Return: acked[s.entry]})
		positions = append(positions, s.position)
	}
	var reads, lookups []*Line
	for _, read := range h.reads {
		switch {
		case !read.Fresh:
		case read.Op == "lookup":
			lookups = append(lookups, read)
		default:
			reads = append(reads, read)
		}
	}
	for _, read := range slices.Concat(sample(reads), sample(lookups)) {
		rank, _ := slices.BinarySearch(positions, read.Next)
		operations = append(operations, porcupine.Operation{Input: false, Call: read.Start, Output: rank, Return: read.End})
	}
	slices.SortFunc(operations, inOrderOfAnswers)
	for place := range operations {
		operations[place].Output = place
	}
	switch porcupine.CheckOperationsTimeout(logModel, operations, linearizeTimeout) {
	case porcupine.Ok:
		j.report.Linearized += len(operations)
	case porcupine.Illegal:
		j.report.add(Linearizable, "%s: no order of %d appends and fresh reads fits their answers and their times", h.name, len(operations))
	}
}

func sample[T any](all []T) []T {
	if len(all) <= maxLinearized {
		return all
	}
	some := make([]T, maxLinearized)
	for i := range some {
		some[i] = all[i*len(all)/maxLinearized]
	}
	return some
}
