package fhir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	maxChartBytes = 256 << 20
	// A lookup ends once it has this much, and the next goes on from there. So a request that runs out of time has not read in vain.
	lookupStepBytes = 4 << 20
	// maxLongReads bounds the requests that are past their first lookup, and so the memory that they hold.
	maxLongReads = 4
	cacheBytes   = 256 << 20
	// entryBytes is about what a looked-up entry takes besides its payload, and chartBytes a cached chart besides its entries.
	entryBytes, chartBytes = 1 << 10, 200
)

var errChartTooLarge = problemf(http.StatusInternalServerError, "too-costly", "the patient has over %d MiB of entries", maxChartBytes>>20)

// A chart is the entries of a patient's linked keys from completeFrom up to asOf. It never changes.
type chart struct {
	entries      []*entry
	completeFrom ledger.Position
	asOf         ledger.Mark  // with no flag
	links        client.Chart // whose keys the entries are of
	bytes        int
}

// mark returns the condition of an append that the chart has let in.
func (c *chart) mark() ledger.Mark {
	if c.links.Linked() {
		return c.asOf.With(ledger.WholeChart)
	}
	return c.asOf
}

// A reader is who reads a chart, and why.
type reader struct{ user, purpose string }

// A chartName says whose chart it is, and what it is for.
type chartName struct {
	key string
	// toJudge is for writes. Such a chart has no texts, so that many fit in the cache.
	// It takes the word of this hospital's node alone, which could anyway pass a write's condition.
	toJudge bool
	// onlyFor is set in a scoped key's reads, since a node must judge and record each entry that such a reader is given.
	onlyFor reader
}

// lookUp returns a chart that has every append which was acknowledged before the call.
func (s *server) lookUp(ctx context.Context, name chartName, by reader) (*chart, error) {
	c := cmp.Or(s.charts.get(name), new(chart))
	c, more, err := s.readOn(ctx, name, by, c, c.reread())
	if !more {
		return c, err
	}
	if err := s.longReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.longReads.Release(1)
	for more {
		if cached := s.charts.get(name); cached != nil && cached.asOf.Position > c.asOf.Position { // another request has got further
			c = cached
		}
		c, more, err = s.readOn(ctx, name, by, c, c.asOf.Position)
	}
	return c, err
}

// readOn extends a chart by one lookup.
func (s *server) readOn(ctx context.Context, name chartName, by reader, c *chart, from ledger.Position) (_ *chart, more bool, _ error) {
	bytes := 0
	found, err := s.ask(ctx, name, by, from, func(e client.Entry) bool {
		bytes += entryBytes + len(e.Payload)
		return bytes >= lookupStepBytes
	})
	if err != nil {
		return nil, false, err
	}
	if c.asOf.Position > 0 && found.Chart.Changed != c.links.Changed { // the entries so far may be of other keys
		s.charts.forget(name)
		return s.readOn(ctx, name, by, new(chart), 0)
	}
	if found.CompleteFrom > c.asOf.Position {
		c = &chart{completeFrom: found.CompleteFrom}
	}
	c = c.extended(found, name.toJudge)
	if c.bytes > maxChartBytes {
		return nil, false, errChartTooLarge
	}
	more = bytes >= lookupStepBytes
	if name.toJudge || !s.log.Scoped() || more {
		s.charts.put(name, c)
	} else { // a scoped key's read is kept only for its resend, until it has reached the end
		s.charts.forget(name)
	}
	return c, more, nil
}

// withText reads an entry of a chart again, whole.
func (s *server) withText(ctx context.Context, name chartName, by reader, e *entry) (*entry, error) {
	if e.translation != nil {
		return s.translationWithText(ctx, name.key, by, e)
	}
	found, err := s.ask(ctx, name, by, e.position, func(client.Entry) bool { return true })
	if err != nil {
		return nil, err
	} else if len(found.Entries) == 0 || found.Entries[0].Position != e.position {
		return nil, problemf(http.StatusServiceUnavailable, codeIncomplete, "the log no longer shows the resource at position %d", e.position)
	}
	whole := readEntry(&found.Entries[0])
	if whole.version != nil {
		whole.versionID = e.versionID // which dropStale may have lowered
	}
	return whole, nil
}

// ask makes one lookup for a reader. Nothing else in the bridge reads the log.
func (s *server) ask(ctx context.Context, name chartName, by reader, from ledger.Position, until func(client.Entry) bool) (*client.History, error) {
	options := by.lookupOptions()
	options.From = from
	options.Until = until
	options.OwnWord = name.toJudge
	return s.log.Lookup(ctx, name.key, options)
}

// lookupOptions returns the options that all of a reader's lookups have.
func (by reader) lookupOptions() client.LookupOptions {
	return client.LookupOptions{Fresh: true, AcrossLinks: true, User: by.user, Purpose: by.purpose}
}

// reread returns where the next request's lookup begins. It takes in the last entry again, so that
// a node is asked for this patient's data on behalf of each reader, though the chart has not changed.
func (c *chart) reread() ledger.Position {
	if len(c.entries) == 0 {
		return c.asOf.Position
	}
	return c.entries[len(c.entries)-1].position
}

// extended returns the chart with those of a lookup's entries that are new to it.
func (c *chart) extended(found *client.History, toJudge bool) *chart {
	var added []*entry
	for i := range found.Entries {
		if found.Entries[i].Position < c.asOf.Position {
			continue
		}
		e := readEntry(&found.Entries[i])
		e.era = found.AsOf.Plain().Era
		if toJudge {
			e = e.withoutText()
		}
		added = append(added, e)
	}
	if len(added) > 0 {
		c.dropStale(added)
	}
	next := c.with(found.AsOf.Plain(), added...)
	next.links = found.Chart
	return next
}

// maxVersionLead is how far a version's number may exceed its position. So whatever a writer appends, the next number is valid too.
// A version with a condition has more room, since a bridge may have acknowledged it after a jump to any number.
const maxVersionLead, maxConditionalLead = 1 << 62, 3 << 62

// dropStale takes an entry for no version unless its number is the highest yet. An old payload that
// someone appends again would otherwise undo a cancellation. If the chart lacks its start, the highest is known
// only from the first version that has a condition of its own era, as a bridge's has.
//
// A version that a restore lost can have a higher number than a cancellation in the new era, so it is stale if it would undo that.
func (c *chart) dropStale(added []*entry) {
	last, spent := map[resourceName]*entry{}, c.spentNumbers()
	for _, e := range added {
		if e.version != nil {
			last[e.name()] = nil
		}
	}
	for _, e := range c.entries {
		if e.version == nil {
			continue
		}
		if _, wanted := last[e.name()]; wanted {
			last[e.name()] = e
		}
	}
	for _, e := range added {
		if e.version == nil {
			continue
		}
		highest, highestStored, inDoubt := uint64(0), uint64(0), c.completeFrom > 0
		before := last[e.name()]
		if before != nil {
			highest, highestStored, inDoubt = before.versionID.number, before.highestStored, before.inDoubt
		}
		e.highestStored = max(highestStored, e.versionID.number)
		limit := uint64(e.position) + maxVersionLead
		if e.hasCondition {
			limit = uint64(e.position) + maxConditionalLead
			if e.versionID.number > highestStored { // it is no copy, so it counts, under a number that leaves room for the next
				e.versionID.number = min(e.versionID.number, limit)
			}
		}
		if number := e.versionID.number; number <= max(highest, spent[e.name()]) || number > limit {
			e.version, e.isStale = nil, true
			continue
		}
		e.endedIn = 0
		if !e.isOfItsEra && !inDoubt && before != nil && before.hasEnded() {
			e.endedIn = max(before.endedIn, before.versionID.era)
		}
		if !e.hasEnded() && e.versionID.era < e.endedIn {
			spent[e.name()] = e.versionID.number
			e.spent = &spentNumber{e.name(), e.versionID.number}
			e.version, e.isStale = nil, true
			continue
		}
		e.inDoubt = inDoubt && !e.isOfItsEra
		last[e.name()] = e
	}
}

// spentNumbers returns each resource's highest number among the payloads that are stale only for their era.
// A chart that begins later, and an earlier release, take such a payload for a version, so the next must go beyond it.
func (c *chart) spentNumbers() map[resourceName]uint64 {
	numbers := map[resourceName]uint64{}
	for _, e := range c.entries {
		if e.spent != nil {
			numbers[e.spent.of] = e.spent.number
		}
	}
	return numbers
}

func (c *chart) with(asOf ledger.Mark, added ...*entry) *chart {
	next := &chart{entries: append(slices.Clip(c.entries), added...), completeFrom: c.completeFrom, asOf: asOf, links: c.links, bytes: c.bytes}
	for _, e := range added {
		next.bytes += e.size()
	}
	return next
}

// versions returns the entries that are versions of resources of one type, and are wanted.
func (c *chart) versions(kind string, wanted func(*entry) bool) (found []*entry) {
	for _, e := range c.entries {
		if e.version != nil && e.kind == kind && wanted(e) {
			found = append(found, e)
		}
	}
	return found
}

// versionsOf returns at least one version, oldest first.
func (c *chart) versionsOf(kind, id string) ([]*entry, error) {
	found := c.versions(kind, func(e *entry) bool { return e.id == id })
	if len(found) == 0 {
		return nil, c.lacks("no " + kind + " has that id")
	} else if last := found[len(found)-1]; last.inDoubt {
		return nil, c.incomplete(fmt.Sprintf("no bridge appended the version at position %d, so it may be a copy of an old one", last.position))
	}
	return found, nil
}

// latest keeps the last of each resource's versions, in order.
func latest(versions []*entry) []*entry {
	last := make(map[string]*entry, len(versions))
	for _, e := range versions {
		last[e.id] = e
	}
	return slices.DeleteFunc(versions, func(e *entry) bool { return last[e.id] != e })
}

// lacks answers that something is not found, if the chart can show that.
func (c *chart) lacks(text string) error {
	if c.completeFrom > 0 {
		return c.incomplete("from there on " + text)
	}
	return problemf(http.StatusNotFound, "not-found", "%s", text)
}

// checkCovers fails unless the chart would have the first copy of any resend.
func (c *chart) checkCovers(resendWindow uint64) error {
	if c.completeFrom > 0 && uint64(c.asOf.Position-c.completeFrom) < resendWindow {
		return c.incomplete("that is less than the bridge's --resend-window, so a resend could not be recognised")
	}
	return nil
}

const codeIncomplete = "incomplete"

func (c *chart) incomplete(so string) error {
	return problemf(http.StatusServiceUnavailable, codeIncomplete, "the log shows the patient's entries only from position %d: %s", c.completeFrom, so)
}

// A chartCache spares a request the reading of a long history. No answer rests on it alone: a read brings its chart
// up to date, and an append is conditional on its chart's mark. When it is full, it forgets charts at random.
type chartCache struct {
	mu     sync.Mutex
	charts map[chartName]*chart
	bytes  int
}

func (cache *chartCache) get(name chartName) *chart {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.charts[name]
}

func (cache *chartCache) put(name chartName, c *chart) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.remove(name)
	cache.bytes += chartBytes + c.bytes
	for other := range cache.charts {
		if cache.bytes <= cacheBytes {
			break
		}
		cache.remove(other)
	}
	cache.charts[name] = c
}

// forgetIfIncomplete lets the next request try again for a whole chart, since a new index grows backwards.
func (cache *chartCache) forgetIfIncomplete(name chartName, err error) {
	if p, ok := errors.AsType[*problem](err); ok && p.code == codeIncomplete {
		cache.forget(name)
	}
}

func (cache *chartCache) forget(name chartName) {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.remove(name)
}

func (cache *chartCache) remove(name chartName) {
	if c := cache.charts[name]; c != nil {
		cache.bytes -= chartBytes + c.bytes
		delete(cache.charts, name)
	}
}
