package check

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// maxLinearized bounds the appends, and the fresh reads, that Porcupine is
	// given. Its memory grows with the square of their number.
	maxLinearized = 4000
	// linearizeTimeout ends a search, which then counts for nothing. The direct
	// rules do not depend on it.
	linearizeTimeout = 20 * time.Second
)

// logModel is a log whose state is its length. An operation's input says
// whether it appends, and its output is the length that it met.
var logModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, appends, met any) (bool, any) {
		if appends.(bool) {
			return met == state, state.(int) + 1
		}
		return met == state, state
	},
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
	// Lookups are left to the direct rule. Many wait out each fault together, and the search would try every subset of them.
	for _, read := range sample(slices.DeleteFunc(slices.Clone(h.reads), func(read *Line) bool { return !read.Fresh || read.Op == "lookup" })) {
		rank, _ := slices.BinarySearch(positions, read.Next)
		operations = append(operations, porcupine.Operation{Input: false, Call: read.Start, Output: rank, Return: read.End})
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
