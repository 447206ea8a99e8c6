package custody

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// This file keeps each acceptor's wrap of the log keys in every store. No one can check another's wrap, so each acceptor stores its own.
//
// Invariant: this node witnesses that a store has blocks, is stocked or is an heir only while it has read back its own wrap there.
// Every majority has an honest acceptor, so the archive key opens all that the log records in any one store.

// recheckWrapEvery is how often a wrap is read again. It bounds how long a store that has lost only its wraps goes without.
const recheckWrapEvery = 10 * time.Minute

// A wrapKeeper sees to it that one store has this node's wrap.
type wrapKeeper struct {
	*store
	slot

	to        ledger.Hash   // the archive key of the wrap that was last read back
	ids       []ledger.Hash // of the keys in that wrap
	recheckAt time.Duration
	failure   error // of the last attempt
	heldAt    time.Duration
}

// has reports whether the store has this node's wrap of some keys, to the log's archive key.
func (w *wrapKeeper) has(ids ...ledger.Hash) bool {
	return w.to == w.log.Membership.Sealing.ArchiveKey() && !slices.ContainsFunc(ids, func(id ledger.Hash) bool { return !slices.Contains(w.ids, id) })
}

// tick is given the keys to keep there.
func (w *wrapKeeper) tick(k *keyring, owed []ledger.Hash) {
	self := w.log.Membership.Member(w.config.Self)
	wanted := len(owed) > 0 && k.sealing().IsSealed() && w.present() && w.log.Following && (w.log.Seated || self != nil && self.Acceptor)
	if !wanted || w.has(owed...) {
		w.heldAt = w.now
	}
	if !wanted || w.has(owed...) && w.now < w.recheckAt || w.running[w.task] != nil || w.now < w.restUntil {
		return
	}
	to := k.sealing().ArchiveKey()
	w.recheckAt = w.now + recheckWrapEvery
	w.task = w.start(Task{Kind: KeepWrap, Store: w.name, Marker: w.record.Marker, ArchiveKey: to, Keys: k.ring.Keys(owed)}, func(d Done) {
		w.to, w.ids, w.failure = to, owed, d.Err
		if d.Err != nil {
			w.ids, w.restUntil = nil, w.now+retryAfter
		}
	})
}

// forget takes back this node's word, since the store may not have come back as it was.
func (w *wrapKeeper) forget() {
	w.cancel(w.task)
	w.ids = nil
}

// doubt has the wrap read again, since the store has lost other objects.
func (w *wrapKeeper) doubt() { w.recheckAt = 0 }

// opens applies rule 8 to a store. A node that lacks an old key still counts the store, or a key that is lost for good would stop every trim.
func (m *Machine) opens(s *store) bool {
	present := m.keys.sealing().Present().ID
	return present == ledger.Hash{} || s.wraps.has(append(m.keys.owedIDs(), present)...)
}

func (w *wrapKeeper) problems() []string {
	if w.failure == nil || w.now < w.heldAt+standInAfter {
		return nil
	}
	return []string{fmt.Sprintf("the archive's store %s is failing to keep the wraps of the log keys, so nothing more counts as stored there: %v", w.name, w.failure)}
}
