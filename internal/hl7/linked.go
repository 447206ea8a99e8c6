package hl7

import (
	"context"
	"slices"
	"sync"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
)

// The keys of a chart are one patient. A lookup gives the entries of them all, so an order is judged by the whole chart.

// refusedWhileLinked cannot be AE: the note that it rests on may have come after the undo, and so after a copy.
var refusedWhileLinked = answer{
	status: "AR", code: codeLocked,
	text: "it was not tried, because it was refused while its patient was linked to another: if it still stands, give it a new control id",
}

// outlastUndo makes a refusal hold once the chart that it rests on is parted. A condition needs no such care, since the undo fails its mark.
func (s *server) outlastUndo(ctx context.Context, o order, history *history, a answer) (answer, error) {
	if a.status != "AE" || !history.links.Linked() || o.since != nil {
		return a, nil
	}
	final, err := s.notes.NoteRefusalWhileLinked(ctx, s.index, o.noteName(), o.key, history.asOf.Position, history.links.Changed)
	if err == nil && !final {
		err = errJudgeAgain
	}
	return a, err
}

// learnLinksFrom marks the entries that another history shows to be of links. A brief does not show that.
func (h *history) learnLinksFrom(other *history) {
	for _, link := range other.entries {
		if !link.isLink {
			continue
		}
		if i := slices.IndexFunc(h.entries, func(e earlier) bool { return e.position == link.position }); i >= 0 {
			h.entries[i].isLink = true
		}
	}
}

// namePatients gives one patient to those messages of a batch whose keys are in one chart, or that a merge of the batch names together.
func (s *server) namePatients(ctx context.Context, orders []order) error {
	groups := make([][]client.KeyHash, len(orders))
	charts := map[string]func() (*client.History, error){}
	for i, o := range orders {
		for _, key := range o.keys() {
			groups[i] = append(groups[i], client.HashKey(key))
			charts[key] = sync.OnceValues(func() (*client.History, error) {
				ctx, cancel := s.timed(ctx)
				defer cancel()
				return bridge.ChartOf(ctx, s.index, key, false)
			})
		}
	}
	if len(charts) > 1 {
		if err := s.learnEnd(ctx); err != nil {
			return err
		}
		err := forEachOrder(ctx, orders, func(i int, o order) error {
			for _, key := range o.keys() {
				found, err := charts[key]()
				if err != nil {
					return err
				}
				groups[i] = append(groups[i], found.Chart.Keys...)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for i, first := range firstsOfOverlapping(groups) {
		orders[i].patientNumber = first + 1
	}
	return nil
}

// learnEnd has the next lookups include every link that is acknowledged, at the cost of one commit for them all.
func (s *server) learnEnd(ctx context.Context) error {
	ctx, cancel := s.timed(ctx)
	defer cancel()
	_, err := s.index.End(ctx, true)
	return err
}

// keys returns the patients that a message names. An unfit one has none.
func (o order) keys() (keys []string) {
	switch {
	case o.merge != nil:
		for _, p := range o.merge.pairs {
			keys = append(keys, p.old, p.survivor)
		}
	case o.digest != nil:
		keys = append(keys, o.key)
	}
	return keys
}

// isOfPatient reports whether a key is the order's own, or that of another message of its batch with the same patient.
func (o order) isOfPatient(key string, batch []order) bool {
	return key == o.key || slices.ContainsFunc(batch, func(other order) bool {
		return other.patientNumber == o.patientNumber && slices.Contains(other.keys(), key)
	})
}

// firstsOfOverlapping returns, for each group, the first group that it shares a key with, directly or through others.
func firstsOfOverlapping[K comparable](groups [][]K) []int {
	firsts, holder := make([]int, len(groups)), map[K]int{}
	root := func(i int) int {
		for firsts[i] != i {
			i = firsts[i]
		}
		return i
	}
	for i, group := range groups {
		firsts[i] = i
		for _, key := range group {
			if other, held := holder[key]; held {
				a, b := root(i), root(other)
				firsts[max(a, b)] = min(a, b)
			} else {
				holder[key] = i
			}
		}
	}
	for i := range firsts {
		firsts[i] = root(i)
	}
	return firsts
}
