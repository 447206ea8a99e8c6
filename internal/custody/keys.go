package custody

import (
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

// This file draws the log keys of a sealed archive and passes them between nodes. wraps.go keeps them in the stores.
//
// Invariant: a key goes only to a full, unrevoked member that has the archive. It goes to the acceptors as a candidate, and to others only once the log records it.

const (
	// rotateAfter is how long a log key seals new objects. A witness allows clockSlack for the leader's clock.
	rotateAfter = 30 * 24 * time.Hour
	clockSlack  = 24 * time.Hour

	// offerEvery is how often the leader repeats its candidate, and wantEvery how often a node asks one more peer for the keys that it lacks.
	offerEvery = 250 * time.Millisecond
	wantEvery  = 500 * time.Millisecond
	// candidateLasts is how long an acceptor takes no other candidate from the same leader. Each stays in its file for good.
	candidateLasts = 5 * time.Second
	// reclaimFor is how long a new era's key waits for those of the recovery to be recorded.
	reclaimFor = 10 * time.Second
	// keysOverdue is how long a key may be lacking, or due, before that is a problem.
	keysOverdue = 10 * time.Second

	maxReportKeys = 64
)

// A keyring is this node's log keys.
type keyring struct {
	*node
	saving slot
	ring   logkey.Ring // as it is on the disk

	candidate candidate
	offerAt   time.Duration
	failure   error // of the last save

	lacking      []ledger.Hash // recorded, and not in the ring
	asks         int
	askAt        time.Duration
	wholeAt      time.Duration // when none was last lacking
	currentUntil time.Duration // when no new key was last due
	sealedAt     time.Duration // when the log last had an archive key, or could not be asked
}

// A candidate is a key that the leader has drawn, that this node has synced, and that the log has yet to record.
type candidate struct {
	id     ledger.Hash
	leader ledger.Key
	drawn  ledger.Height // the leader had committed this block before it drew the key
	since  time.Duration
}

func (k *keyring) sealing() *state.Sealing { return &k.log.Membership.Sealing }

// isDue reports whether the present key is to be replaced, by this node's clock and some slack.
func (k *keyring) isDue(slack time.Duration) bool {
	s := k.sealing()
	age := k.log.Clock.Sub(time.UnixMilli(int64(s.Present().Time))) //nolint:gosec // a time
	outworn := age > rotateAfter-slack || age < -2*clockSlack+slack // a leader may have dated the key ahead
	return s.IsSealed() && len(s.LogKeys) < state.MaxLogKeys && (s.IsDue() || s.Present().Era < k.log.Era || outworn)
}

// isEntitled reports whether a member may know the keys. The network also keeps them from any node whose certificate is scoped.
func (k *keyring) isEntitled(m *state.Member) bool {
	membership := k.log.Membership
	full := m.HasArchive && !m.Scoped && !m.GatewayOnly
	return full && m.Standing != state.Released && !membership.IsRevoked(m.Key()) && !membership.BeingRevoked(m.Key())
}

// tick is told whether enough stores are present to take a new key's wraps.
func (k *keyring) tick(storesReady bool) {
	s := k.sealing()
	if s.IsSealed() || !k.log.Following {
		k.sealedAt = k.now
	}
	k.lacking = k.lacking[:0]
	for _, recorded := range slices.Backward(s.LogKeys) {
		if !k.ring.Has(recorded.ID) {
			k.lacking = append(k.lacking, recorded.ID)
		}
	}
	if len(k.lacking) == 0 || !k.log.Following {
		k.wholeAt, k.asks, k.askAt = k.now, 0, 0
	} else if k.now >= k.askAt {
		k.ask()
	}
	if k.candidate.drawn < s.DrawFrom() || k.candidate.leader != k.log.Leader {
		k.candidate = candidate{}
	}
	if !k.leads() || !k.isDue(0) {
		k.currentUntil = k.now
	} else if storesReady && (len(k.unrecorded()) == 0 || k.now > k.currentUntil+reclaimFor) {
		k.propose()
	}
}

// ask turns to the leader first, and then to each other member.
func (k *keyring) ask() {
	peers := without(k.log.Membership.Keys(k.isEntitled), k.config.Self)
	slices.SortStableFunc(peers, func(a, b ledger.Key) int { return k.rank(a) - k.rank(b) })
	if len(peers) > 0 {
		k.send(Report{Kind: KeysWanted, KeyIDs: slices.Clone(k.lacking[:min(len(k.lacking), maxReportKeys)])}, peers[k.asks%len(peers)])
	}
	k.asks++
	k.askAt = k.now + wantEvery
}

func (k *keyring) rank(peer ledger.Key) int {
	return slices.Index([]bool{peer == k.log.Leader, k.log.Membership.Member(peer).Acceptor, true}, true)
}

// propose draws a candidate, and then offers it to all who may have a seat.
func (k *keyring) propose() {
	if k.candidate == (candidate{}) {
		k.save(Task{Kind: DrawKey}, candidate{leader: k.config.Self, drawn: k.log.Height})
	} else if k.now >= k.offerAt {
		k.offerAt = k.now + offerEvery
		seats := k.log.Membership.Keys(func(m *state.Member) bool { return k.isEntitled(m) && (m.Acceptor || m.IsLeaver()) })
		k.send(Report{Kind: KeyOffered, Job: Job{At: k.candidate.drawn}, Keys: []logkey.Key{k.ring[k.candidate.id].Key}}, without(seats, k.config.Self)...)
	}
}

// save has some keys synced, unless others are being. If the candidate has a leader, the one key is that candidate.
func (k *keyring) save(task Task, c candidate) {
	if k.running[k.saving.task] != nil || k.now < k.saving.restUntil {
		return
	}
	k.saving.task = k.start(task, func(d Done) {
		k.failure = d.Err
		if d.Err != nil {
			k.saving.restUntil = k.now + retryAfter
			return
		}
		k.ring, k.askAt = k.ring.With(false, d.Keys...), 0
		if c.leader != (ledger.Key{}) {
			c.id, c.since = d.Keys[0].ID(), k.now
			k.candidate, k.offerAt = c, 0
		}
	})
}

// hear takes a report on keys from a member that is not revoked.
func (k *keyring) hear(from ledger.Key, r Report) {
	s := k.sealing()
	switch {
	case r.Kind == KeysWanted && k.isEntitled(k.log.Membership.Member(from)):
		if keys := k.ring.Keys(slices.DeleteFunc(slices.Clone(r.KeyIDs), func(id ledger.Hash) bool { return !s.Records(id) })); len(keys) > 0 {
			k.send(Report{Kind: KeysGiven, Keys: keys}, from)
		}
	case r.Kind == KeysGiven:
		if keys := slices.DeleteFunc(slices.Clone(r.Keys), func(key logkey.Key) bool { return k.ring.Has(key.ID()) || !s.Records(key.ID()) }); len(keys) > 0 {
			k.save(Task{Kind: SaveKeys, Keys: keys}, candidate{})
		}
	case r.Kind != KeyOffered || from != k.log.Leader || len(r.Keys) != 1 || r.Job.At < s.DrawFrom() || !k.isDue(clockSlack):
	case k.candidate == candidate{}, k.candidate.id != r.Keys[0].ID() && k.now > k.candidate.since+candidateLasts:
		k.save(Task{Kind: SaveKeys, Keys: r.Keys}, candidate{leader: from, drawn: r.Job.At})
	}
}

// unrecorded returns the keys that came with a recovery, and that the log could record.
func (k *keyring) unrecorded() (found state.Findings) {
	for _, id := range k.ring.IDs() {
		if f := (state.Finding{Fact: state.Reclaimed, Marker: id, At: k.sealing().DueAt}); k.ring[id].Recovered && k.log.Membership.IsNews(f) {
			found = append(found, f)
		}
	}
	return found
}

// owedIDs returns those of the keys that this node is to keep wrapped: all that it has and that may seal an object.
func (k *keyring) owedIDs() []ledger.Hash {
	return slices.DeleteFunc(k.ring.IDs(), func(id ledger.Hash) bool {
		return id != k.candidate.id && !k.ring[id].Recovered && !k.sealing().Records(id)
	})
}

// wrapsNeeded returns how many stores must have a key's wraps, and those that may count. A log whose one store is only a backup needs that one.
func (m *Machine) wrapsNeeded(listed []*store) (needed int, present []*store) {
	staying := slices.DeleteFunc(slices.Clone(listed), func(s *store) bool { return s.record.Leaving() })
	needed = max(1, min(m.log.Membership.CopiesNeeded(), len(staying)))
	if m.log.Membership.ReadsBack() {
		return needed, nil
	}
	return needed, slices.DeleteFunc(staying, func(s *store) bool { return !s.present() })
}

// keyFindings applies rule 7.
func (m *Machine) keyFindings(listed []*store) state.Findings {
	k := m.keys
	if !k.sealing().IsSealed() {
		if m.config.ArchiveKey == (ledger.Hash{}) {
			return nil
		}
		return state.Findings{{Fact: state.Escrowed, Marker: m.config.ArchiveKey}}
	}
	found := k.unrecorded()
	needed, present := m.wrapsNeeded(listed)
	having := slices.DeleteFunc(present, func(s *store) bool { return !s.wraps.has(k.candidate.id) })
	if k.candidate != (candidate{}) && len(having) >= needed {
		found = append(found, state.Finding{Fact: state.Keyed, Marker: k.candidate.id, At: k.candidate.drawn})
	}
	return found
}

func (k *keyring) problems() (sentences []string) {
	if k.failure != nil {
		sentences = append(sentences, fmt.Sprintf("a log key of the archive cannot be saved: %v", k.failure))
	}
	if (k.config.MustSeal || k.sealing().InDoubt) && k.now > k.sealedAt+keysOverdue {
		sentences = append(sentences, "the archive must be sealed, and waits for its key: after a restore, run kestrel archive seal again; "+
			"in a new consortium, give each acceptor its "+logkey.PublicFile)
	}
	if len(k.lacking) > 0 && k.now > k.wholeAt+keysOverdue {
		sentences = append(sentences, fmt.Sprintf("no peer has given this node the archive's log key %v (lacking in all: %d), so it cannot open what that seals: "+
			"start a node that has it, or stop this one and run kestrel archive unlock into its data folder", k.lacking[0], len(k.lacking)))
	}
	if k.now > k.currentUntil+reclaimFor+keysOverdue && !k.log.Membership.ReadsBack() {
		sentences = append(sentences, "the archive is due a new log key, which waits until most acceptors can write to enough of its stores")
	}
	return sentences
}
