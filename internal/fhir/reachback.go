package fhir

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	// firstReach is how many positions are read first. Each further step is twice as long.
	firstReach = 1024
	// maxReachingBack bounds the requests that read the log itself.
	maxReachingBack = 2
)

// reachBack extends the cached chart to before the index, as far as the resource that a change updates. An old order could not be cancelled otherwise.
// It keeps each step, so a request that runs out of time has not read in vain. A scoped key goes no further than an entry that it is not owed.
func (s *server) reachBack(ctx context.Context, ch *change, by reader) error {
	name := ch.chartName()
	enough := func(c *chart) bool {
		_, err := c.versionsOf(ch.kind, ch.id)
		return err == nil || c.completeFrom == 0
	}
	if cached := s.charts.get(name); ch.id == "" || cached != nil && enough(cached) {
		return nil
	}
	c, err := s.lookUp(ctx, name, by)
	if err != nil || enough(c) {
		return err
	}
	keys := []string{ch.key}
	if c.links.Linked() {
		keys = slices.Collect(maps.Values(c.keyNames()))
	}
	if len(keys) < len(c.links.Keys) { // a read needs each key's name
		return nil
	}
	if err := s.reachingBack.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.reachingBack.Release(1)
	var floor ledger.Position // what is just before it is discarded, or not owed
	for step := ledger.Position(firstReach); !enough(c) && floor < c.completeFrom; step = min(2*step, c.completeFrom) {
		earlier, err := s.readRange(ctx, keys, c.completeFrom-min(step, c.completeFrom-floor), ledger.Mark{Era: c.asOf.Era, Position: c.completeFrom})
		if gone, ok := errors.AsType[*client.GoneError](err); ok && gone.Next() > floor {
			floor = gone.Next()
			continue
		} else if outside, ok := errors.AsType[*client.ScopeError](err); ok && outside.Position >= floor {
			floor = outside.Position + 1
			continue
		} else if err != nil {
			return err
		}
		c = earlier.followedBy(c)
		if c.bytes > maxChartBytes {
			return errChartTooLarge
		}
		s.charts.put(name, c)
	}
	return nil
}

// readRange returns a chart to judge by, of some positions, from the log itself and not from its index.
func (s *server) readRange(ctx context.Context, keys []string, from ledger.Position, end ledger.Mark) (*chart, error) {
	c := &chart{completeFrom: from, asOf: end}
	for _, key := range keys {
		for found, err := range s.log.Read(ctx, client.Query{Key: key, From: from, Before: end.Position, Whole: true, Follow: true}) { // the node may be behind
			if err != nil {
				return nil, err
			}
			e := readEntry(&found).withoutText()
			e.era = end.Era
			c.entries = append(c.entries, e)
			c.bytes += e.size()
			if c.bytes > maxChartBytes {
				return nil, errChartTooLarge
			}
		}
	}
	slices.SortFunc(c.entries, func(a, b *entry) int { return cmp.Compare(a.position, b.position) })
	(&chart{completeFrom: from}).dropStale(c.entries)
	return c, ctx.Err()
}

// followedBy joins a chart with one that begins where it ends, whose versions are judged again by what came before.
func (c *chart) followedBy(later *chart) *chart {
	var added []*entry
	for _, e := range later.entries {
		again := *e
		if e.version != nil {
			again.version = new(*e.version)
		}
		added = append(added, &again)
	}
	c.dropStale(added)
	joined := c.with(later.asOf, added...)
	joined.links = later.links
	return joined
}
