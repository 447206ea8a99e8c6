package stores

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// In a sealed world each block in a store is under some log key. The invariant is that no block's last sound copy becomes unopenable:
// the stores' wraps open it, and so do some honest node's keys. A liar's wraps and keys count for nothing.

var archiveKey = ledger.Hash{1}

// sealedContents is a store's, in maps that are never changed.
type sealedContents struct {
	under   map[ledger.Hash]ranges.Ranges // the blocks, by the key of their latest copy
	wrapped map[ledger.Hash]bool
}

// seal notes that some blocks are stored anew under a key, or in the clear if its id is zero.
func (s *store) seal(blocks ranges.Ranges, id ledger.Hash) {
	under := map[ledger.Hash]ranges.Ranges{id: blocks}
	for other, sealed := range s.under {
		under[other] = under[other].Union(sealed.Minus(blocks))
	}
	delete(under, ledger.Hash{})
	s.under = under
}

// issuedKey is the archive key of a world that is sealed from its start. An older log is sealed by command.
func (w *World) issuedKey() ledger.Hash {
	if w.Sealed && !w.Upgrades && w.Age == 0 {
		return archiveKey
	}
	return ledger.Hash{}
}

// sealingKey returns the id of the key under which this node would store blocks, and whether it can.
func (n *node) sealingKey() (ledger.Hash, bool) {
	if !n.Sealed {
		return ledger.Hash{}, true
	} else if n.view == nil {
		return ledger.Hash{}, false
	}
	id := n.view.Sealing.Present().ID
	return id, n.ring.Has(id) || !n.view.Sealing.IsSealed() && n.issuedKey() == ledger.Hash{}
}

// opens reports whether this node has the key of each of some blocks, in every store.
func (n *node) opens(blocks ranges.Range) bool {
	for _, s := range n.stores {
		for id, sealed := range s.under {
			if !n.ring.Has(id) && sealed.Overlaps(blocks) {
				return false
			}
		}
	}
	return true
}

// performOnKeys syncs keys to this node's disk.
func (n *node) performOnKeys(task custody.Task) custody.Done {
	if task.Kind == custody.DrawKey {
		task.Keys = make([]logkey.Key, 1)
		binary.BigEndian.PutUint64(task.Keys[0][:], n.rand.Uint64())
	}
	n.ring = n.ring.With(false, task.Keys...)
	return custody.Done{Keys: task.Keys}
}

func (n *node) keepWrap(s *store, task custody.Task) custody.Done {
	if n.now < s.refusesWrapsUntil {
		return custody.Done{Err: errAway}
	}
	wrapped := map[ledger.Hash]bool{}
	for _, key := range task.Keys {
		wrapped[key.ID()] = true
	}
	if !n.liar {
		s.addWraps(wrapped)
	}
	return custody.Done{}
}

func (s *store) addWraps(added map[ledger.Hash]bool) {
	wrapped := map[ledger.Hash]bool{}
	maps.Copy(wrapped, s.wrapped)
	maps.Copy(wrapped, added)
	s.wrapped = wrapped
	if s.everWrapped == nil {
		s.everWrapped = map[ledger.Hash]bool{}
	}
	maps.Copy(s.everWrapped, added)
}

// scheduleKeyFaults is scheduleFaults for a sealed world.
func (w *World) scheduleKeyFaults() {
	for _, fault := range []func(){w.rotate, w.passAMonth, w.loseKeys, w.refuseWraps} {
		period := []time.Duration{0, 6, 20, 40}[w.rand.IntN(4)] * time.Second
		for at := w.upTo(period + 1); period > 0 && at < faultsFor; at += w.upTo(2 * period) {
			w.after(at, fault)
		}
	}
	if w.issuedKey() == (ledger.Hash{}) {
		w.after(w.upTo(faultsFor/2), w.sealByCommand)
	}
}

func (w *World) sealByCommand() {
	l := w.log
	signed, err := ledger.SignArchiveKey(l.founded.ID, archiveKey, l.founded.Root)
	l.must(err)
	if !l.live() || l.membership.Protocol < ledger.Protocol9 || !l.command(ledger.SealingTo(signed), "x", "y") {
		w.after(time.Second, w.sealByCommand)
	}
}

func (w *World) rotate() {
	if l := w.log; l.live() && l.membership.Sealing.IsSealed() {
		l.command(ledger.DrawingLogKey(len(l.membership.Sealing.LogKeys)+1), "x", "y")
	}
}

func (w *World) passAMonth() {
	w.skipped += 31 * 24 * time.Hour
	w.note("month", "%v in all", w.skipped)
}

func (w *World) clock() time.Time { return time.Unix(0, 0).Add(w.now + w.skipped) }

// loseKeys deletes a node's file, unless the promise rests on it: no other honest node that stays has one of its keys.
func (w *World) loseKeys() {
	n := w.someNode()
	for _, id := range n.ring.IDs() {
		if !slices.ContainsFunc(w.nodes, func(o *node) bool { return o != n && !o.liar && !o.gone && o.seated() && o.ring.Has(id) }) {
			return
		}
	}
	n.ring = nil
	n.restart()
	w.note("loss of keys", "%s", n.name)
}

// refuseWraps gives a store a policy that takes every object but those under keys/.
func (w *World) refuseWraps() {
	s := w.someStore()
	s.refusesWrapsUntil = w.now + w.upTo(longestFault)
	w.note("refusal of wraps", "%s until %v", s.name, s.refusesWrapsUntil)
}

// judgeKeys checks the invariant.
func (w *World) judgeKeys() {
	membership := w.log.membership
	var sound, openable ranges.Ranges
	for _, s := range w.used() {
		opened := s.sound
		for id, sealed := range s.under {
			if !slices.ContainsFunc(w.used(), func(other *store) bool { return other.wrapped[id] }) {
				opened = opened.Minus(sealed)
			}
		}
		if record := membership.Store(s.name); record != nil {
			sound, openable = sound.Union(s.sound.Common(record.Has)), openable.Union(opened)
		}
	}
	if shut := membership.Trimmed().Common(sound).Minus(openable); len(shut) > 0 {
		w.fail("the last copy of %v is unopenable: no store has a wrap of its key", shut)
	}
	for _, key := range membership.Sealing.LogKeys {
		if !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.liar && !n.gone && n.ring.Has(key.ID) }) {
			w.fail("a last copy is unopenable: no honest node has the key %v", key.ID)
		}
	}
}

// judgeFinding checks what the log has just recorded against every wrap that the stores were ever given, since a later loss is a fault and no bug.
func (w *World) judgeFinding(f state.Finding) {
	if f.Fact == state.Keyed {
		having := slices.DeleteFunc(slices.Clone(w.stores), func(s *store) bool { return !s.everWrapped[f.Marker] })
		if len(having) < w.ghost.leastCopies {
			w.fail("a last copy is at risk: the key %v is recorded, and %d stores have had its wrap", f.Marker, len(having))
		}
	} else if f.Fact == state.Stored && w.store(f.Store).marker == f.Marker {
		for id, sealed := range w.store(f.Store).under {
			if sealed.Overlaps(f.Blocks) && !w.store(f.Store).everWrapped[id] {
				w.fail("a last copy is at risk: %s counts for %v, and has never had a wrap of their key", f.Store, f.Blocks)
			}
		}
	}
}

// unkeyed says what is yet to be put right of the keys, or is empty.
func (w *World) unkeyed() string {
	sealing := &w.log.membership.Sealing
	if age := w.clock().Sub(time.UnixMilli(int64(sealing.Present().Time))); !sealing.IsSealed() || sealing.IsDue() || age > 30*24*time.Hour { //nolint:gosec // a time
		return "a log key is due"
	}
	for _, key := range sealing.LogKeys {
		if slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.gone && !n.ring.Has(key.ID) }) {
			return "some node lacks a log key"
		} else if slices.ContainsFunc(w.used(), func(s *store) bool { return !s.wrapped[key.ID] }) {
			return "some store lacks a wrap"
		}
	}
	return ""
}
