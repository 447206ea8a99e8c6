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
		k.sentence = fmt.Sprintf("%.90s is over its limit on %s; to stop it, run kestrel shut-out %x", who, limit, key[:])
		if n.Logger != nil {
			n.Logger.Warn("holding back a key that is over its limit", "who", who, "limit", limit, "key", fmt.Sprintf("%x", key[:]))
		}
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
