package packer

import (
	"context"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A Judge stands in for [Config.Advance] at a node that may have to ask others about an old mark.
// Only that entry's writer waits meanwhile.
type Judge interface {
	// IsOld reports whether the acceptors may be unable to judge a mark. It is cheap.
	IsOld(ledger.Mark) bool
	// Advance is a [pack.Advance] for one system's entry. It returns within seconds.
	Advance(ctx context.Context, system, key string, since ledger.Mark) (position ledger.Position, lost bool)
}

// An oldMark is an entry's condition, and what the [Judge] has made of it. The verdict holds however often the entry is signed.
type oldMark struct {
	key   string
	since ledger.Mark

	// These are guarded by the packer's lock, and do not change once judged is set.
	judged   bool
	position ledger.Position
	lost     bool
}

// oldMarkOf returns nil unless an entry must wait for the judge.
func (m *Packer) oldMarkOf(e *ledger.Entry) *oldMark {
	if m.config.Judge == nil || e.Condition == nil || !m.config.Judge.IsOld(*e.Condition) {
		return nil
	}
	return &oldMark{key: e.Key, since: *e.Condition}
}

// judge waits for the verdict on an entry's old mark, and then lets its writer go on.
func (m *Packer) judge(ctx context.Context, e *entry) {
	position, lost := m.config.Judge.Advance(ctx, e.stream.system, e.old.key, e.old.since)
	m.lock()
	defer m.unlock()
	e.old.judged, e.old.position, e.old.lost = true, position, lost
	m.reviewLookedUp([]*entry{e})
}

// awaitsVerdict reports whether the writer's next entry waits for the judge. The first of a pair also waits for the second.
func (w *writer) awaitsVerdict() bool {
	waits := func(e *entry) bool { return e.old != nil && !e.old.judged }
	first := w.waiting[0]
	for i := 1; first.opens && i < len(w.waiting) && w.waiting[i].sequence <= first.sequence+1; i++ {
		if w.waiting[i].stream == first.stream && waits(w.waiting[i]) {
			return true
		}
	}
	return waits(first)
}

// advanceFor returns what moves the marks of a pack's entries.
func (m *Packer) advanceFor(f *flight) pack.Advance {
	if !slices.ContainsFunc(f.entries, func(e *entry) bool { return e.old != nil }) {
		return m.config.Advance
	}
	type condition struct {
		key   pack.KeyHash
		since ledger.Mark
	}
	verdicts := map[condition]*oldMark{}
	for _, e := range f.entries {
		if e.old != nil {
			verdicts[condition{pack.HashKey(e.old.key), e.old.since}] = e.old
		}
	}
	return func(key pack.KeyHash, since ledger.Mark) (ledger.Position, bool) {
		if v := verdicts[condition{key, since}]; v != nil {
			return v.position, v.lost
		}
		return since.Position, false
	}
}
