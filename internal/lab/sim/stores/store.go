package stores

import (
	"encoding/binary"
	"slices"
	"time"

	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// uploadBlocks is the most that a store takes in a second: four times the log's rate.
const uploadBlocks = 1000

// A store is the place at one name's address.
type store struct {
	name string
	contents
	backup contents // as it was at some time

	awayUntil, exposedUntil time.Duration
	struck, unrecorded      ranges.Ranges // see [ghost]

	refusesWrapsUntil time.Duration
	everWrapped       map[ledger.Hash]bool
}

type contents struct {
	marker        ledger.Hash
	listed, sound ranges.Ranges // a block that has rotted is still listed
	groupsAt      ledger.Height // the highest block under groups/. The log has one round; package sim has the others
	objects       ranges.Ranges // those that are no segments, such as records of access, by the heights at which they were made
	sealedContents
}

func (s *store) put(blocks ranges.Ranges, key ledger.Hash) {
	s.seal(blocks, key)
	s.listed, s.sound, s.struck = s.listed.Union(blocks), s.sound.Union(blocks), s.struck.Minus(blocks)
}

func (w *World) store(name string) *store {
	return w.stores[slices.IndexFunc(w.stores, func(s *store) bool { return s.name == name })]
}

func (w *World) names(count int) (names []string) {
	for _, s := range w.stores[:count] {
		names = append(names, s.name)
	}
	return names
}

// used returns the stores that the log lists, or main if it lists none.
func (w *World) used() []*store {
	membership := w.log.membership
	return slices.DeleteFunc(slices.Clone(w.stores), func(s *store) bool {
		return membership.Store(s.name) == nil && (s != w.stores[0] || !membership.ReadsBack())
	})
}

// open reports whether a store takes writes for the log: it answers, has the log's marker and is not leaving.
func (w *World) open(s *store) bool {
	record := w.log.membership.Store(s.name)
	return w.now >= s.awayUntil && s.marker != ledger.Hash{} && (record == nil || record.Marker == s.marker && !record.Leaving())
}

func (w *World) newMarker() (marker ledger.Hash) {
	binary.BigEndian.PutUint64(marker[:], w.rand.Uint64()|1)
	return marker
}

// upload stands for package upload. An uploader and its checkers give each store the next blocks from KeepFrom up.
func (w *World) upload() {
	membership := w.log.membership
	open := slices.DeleteFunc(w.used(), func(s *store) bool { return !w.open(s) })
	for _, s := range open {
		blocks := span(membership.KeepFrom, w.log.lastEntry)
		if record := membership.Store(s.name); record != nil {
			blocks = blocks.Minus(record.Has).Minus(record.Damaged)
		}
		archivers := custody.NewArchivers(membership, w.log.leader.key, s.name)
		able := func(n *node) bool { return n.up() && n.reaches(s) }
		uploader := pick(w, w.nodes, able)
		if len(blocks) == 0 || uploader == nil || w.faulty && w.now < w.stalledUntil {
			continue
		}
		blocks = ranges.Ranges{blocks[0].Bottom(uploadBlocks)}
		key, hasKey := uploader.sealingKey()
		if !hasKey {
			continue
		}
		signers := []ledger.Key{uploader.key}
		for !archivers.Suffice(blocks[0], signers...) {
			checker := pick(w, w.nodes, func(n *node) bool { return able(n) && archivers.Adds(blocks[0], signers, n.key) })
			if checker == nil {
				break
			}
			signers = append(signers, checker.key)
		}
		if archivers.Suffice(blocks[0], signers...) {
			s.put(blocks, key)
			w.attest(s, blocks, signers...)
		}
	}
	if copies := membership.CopiesNeeded(); w.loaded && len(open) >= copies {
		for _, i := range w.rand.Perm(len(open))[:copies] {
			open[i].objects = open[i].objects.Union(span(w.ghost.objects+1, w.log.height))
		}
		w.ghost.objects = w.log.height
	}
}

func (w *World) attest(s *store, blocks ranges.Ranges, signers ...ledger.Key) {
	marker := s.marker
	for _, n := range w.nodes {
		if n.seated() && !(w.faulty && w.chance(w.Loss/4)) {
			w.after(w.latency(), func() { n.hearSignatures(s, marker, blocks, signers) })
		}
	}
}

// scrub has some node come upon a run that a store wrongly seems to have. It is rare while there are faults, so that rot lies long.
func (w *World) scrub() {
	for _, s := range w.used() {
		record := w.log.membership.Store(s.name)
		n := pick(w, w.nodes, func(n *node) bool { return n.up() && n.reaches(s) && !n.liar })
		if record == nil || n == nil || record.Marker != s.marker || w.faulty && w.chance(0.6) {
			continue
		}
		for _, run := range record.Has.Minus(s.sound).Minus(w.log.membership.Custody.Lost) {
			n.step(custody.Found{Store: s.name, Marker: s.marker, Missing: ranges.Ranges{run}})
			if w.faulty {
				break
			}
		}
	}
}

// perform stands for package verify. It reports false for a task that hangs.
func (n *node) perform(task custody.Task) (done custody.Done, ends bool) {
	if task.Kind == custody.DrawKey || task.Kind == custody.SaveKeys {
		return n.performOnKeys(task), true
	}
	key, hasKey := n.sealingKey()
	s, blocks := n.store(task.Store), ranges.Ranges{}.With(task.Blocks)
	switch {
	case n.liar && n.faulty && n.Liars == 1: // it does nothing, and says that all is well or never answers
		return custody.Done{Sound: blocks}, n.chance(0.7)
	case !n.reaches(s), task.Kind != custody.Mark && task.Marker != s.marker, n.faulty && n.chance(0.02):
		return custody.Done{Err: errAway}, n.chance(0.9)
	case task.Kind == custody.Copy && !hasKey, (task.Kind == custody.Copy || task.Kind == custody.Read) && !n.opens(task.Blocks):
		return custody.Done{Err: errAway}, true
	}
	switch task.Kind {
	case custody.KeepWrap:
		done = n.keepWrap(s, task)
	case custody.Mark:
		if s.marker == (ledger.Hash{}) {
			s.marker = n.newMarker()
			n.note("mark", "%s by %s", s.name, n.name)
		}
	case custody.KeepRound, custody.CheckRound:
		if task.Kind == custody.KeepRound && s.groupsAt < task.Blocks.Low {
			s.groupsAt = n.viewHeight
		}
		done.Groups.Found = s.groupsAt >= task.Blocks.Low
	case custody.List:
		done.Missing = blocks.Minus(s.listed)
	case custody.Stock, custody.CheckStock:
		done = n.stock(s, task)
	case custody.Copy:
		if found := n.fetch(blocks.Minus(s.sound), task.Sources); len(found) > 0 {
			s.put(found, key)
			done.Wrote = true
			n.note("copy", "%v to %s by %s", found, s.name, n.name)
		}
		fallthrough
	case custody.Read:
		done.Sound, done.Missing = blocks.Common(s.sound), blocks.Minus(s.sound)
		n.read = n.read.Union(done.Sound)
		if gap, ok := span(1, n.log.membership.KeepFrom-1).Minus(s.sound).Around(task.Blocks.High); ok { // it ends where the next segment begins
			done.Missing = done.Missing.With(ranges.Range{Low: task.Blocks.High, High: min(gap.High, task.Blocks.High+100)})
		}
	}
	return done, true
}

// source returns another store, if this node finds it with the log's marker.
func (n *node) source(name string) *store {
	if s, record := n.store(name), n.log.membership.Store(name); record != nil && n.reaches(s) && record.Marker == s.marker {
		return s
	}
	return nil
}

// fetch returns those of some blocks that this node can get. Of other nodes it asks only the acceptors.
func (n *node) fetch(blocks ranges.Ranges, sources []string) ranges.Ranges {
	found := span(n.log.membership.KeepFrom, n.log.height).Union(n.held)
	for _, name := range sources {
		if s := n.source(name); s != nil {
			found = found.Union(s.sound)
		}
	}
	for _, other := range n.log.acceptors() {
		if !other.liar {
			found = found.Union(other.held)
		}
	}
	return blocks.Common(found)
}

// stock checks only the objects from before the store was marked, or another began to leave. Their writers put the later ones in enough stores.
func (n *node) stock(s *store, task custody.Task) (done custody.Done) {
	var due ledger.Height
	for _, record := range n.view.Stores {
		if due = max(due, record.LeavingSince); record.Name == s.name {
			due = max(due, record.MarkedAt)
		}
	}
	for _, name := range task.Sources {
		source := n.source(name)
		if source == nil {
			return custody.Done{Err: errAway, Wrote: done.Wrote}
		}
		if task.Kind == custody.Stock && n.now >= s.refusesWrapsUntil {
			s.addWraps(source.wrapped)
		}
		lacking := source.objects.Minus(s.objects)
		if task.Kind == custody.CheckStock && len(lacking) > 0 && lacking[0].Low <= due {
			return custody.Done{Err: errAway}
		} else if task.Kind == custody.Stock && len(lacking) > 0 {
			s.objects, done.Wrote = s.objects.Union(lacking), true
		}
	}
	return done
}
