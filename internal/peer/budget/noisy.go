package budget

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// WarnEvery is the time between log lines about one key, so that no key can fill the log.
	// A key is named as a problem for as long after it last went over a limit.
	WarnEvery = 30 * time.Second
	// maxNamed leaves room for a node's other problems.
	maxNamed = 2
)

// Noisy remembers the keys that have lately gone over a limit, so that the status and the log can name them.
// It is safe for concurrent use. The zero value is ready, and logs nothing.
type Noisy struct {
	Logger *slog.Logger
	Self   ledger.Key // is never named: a node may call itself, and cannot be shut out of itself
	// Seated, if it is set, reports whether a key is that of a node with a seat. No node shuts such a key out, so that is not advised.
	Seated func(ledger.Key) bool

	mu   sync.Mutex
	keys map[ledger.Key]*noise
}

type noise struct {
	sentence         string
	count            int
	lastAt, loggedAt time.Time
}

// Note records that a key has gone over its limit on something. Only the root key can add to the keys that there are.
func (n *Noisy) Note(key ledger.Key, who, limit string) {
	n.note(key, func() string {
		n.warn("holding back a key that is over its limit", key, who, limit)
		if n.Seated != nil && n.Seated(key) {
			return fmt.Sprintf("%.90s is over its limit on %s, and is slowed; it has a seat (key %x)", who, limit, key[:])
		}
		return fmt.Sprintf("%.90s is over its limit on %s; to stop it, run kestrel shut-out %x", who, limit, key[:])
	})
}

// NoteRefusal records that a key has found no room for a connection or a call. The key may only have
// many clients, and shutting it out would stop those that are served, so that is not advised.
func (n *Noisy) NoteRefusal(key ledger.Key, who string, refusal error) {
	n.note(key, func() string {
		n.warn("telling a key that the node is busy", key, who, refusal.Error())
		return fmt.Sprintf("%.90s has been told %q", who, refusal)
	})
}

func (n *Noisy) warn(message string, key ledger.Key, who, limit string) {
	if n.Logger != nil {
		n.Logger.Warn(message, "who", who, "limit", limit, "key", fmt.Sprintf("%x", key[:]))
	}
}

// note counts one more event for a key. Once in each WarnEvery it calls report, which returns the key's sentence.
func (n *Noisy) note(key ledger.Key, report func() string) {
	if key == n.Self {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.keys == nil {
		n.keys = map[ledger.Key]*noise{}
	}
	k := n.keys[key]
	if k == nil {
		k = new(noise)
		n.keys[key] = k
	}
	k.count++
	k.lastAt = time.Now()
	if k.lastAt.Sub(k.loggedAt) > WarnEvery {
		k.loggedAt = k.lastAt
		k.sentence = report()
	}
}

// Forget takes back what was noted of a key.
func (n *Noisy) Forget(key ledger.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.keys, key)
}

// Problems has a sentence for each of the noisiest keys.
func (n *Noisy) Problems() (sentences []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.keys, func(_ ledger.Key, k *noise) bool { return time.Since(k.lastAt) > WarnEvery })
	loudest := slices.SortedFunc(maps.Values(n.keys), func(a, b *noise) int { return cmp.Compare(b.count, a.count) })
	for _, k := range loudest[:min(len(loudest), maxNamed)] {
		sentences = append(sentences, k.sentence)
	}
	return sentences
}
