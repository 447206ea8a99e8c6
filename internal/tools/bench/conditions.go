package bench

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// One conditional append in busyShare goes to one of these keys, whichever hospital sends it.
var busyKeys = []string{"busy-1", "busy-2", "busy-3", "busy-4"}

const busyShare = 10

// condition gives every other append a mark: the log's length, as far as any receipt shows.
func (l *Load) condition(random *rand.Rand, key string) (string, *ledger.Mark) {
	era := l.era.Load()
	if era == 0 || random.IntN(2) == 0 {
		return key, nil
	} else if random.IntN(busyShare) == 0 {
		key = busyKeys[random.IntN(len(busyKeys))]
	}
	return key, &ledger.Mark{Era: era - 1, Position: l.checker.acked.get()}
}

// lost reports a refusal that names a winner. Any other refusal is a failure, since every mark is recent.
func lost(err error) bool {
	refused, ok := errors.AsType[*client.ConditionError](err)
	return ok && refused.Refusal.Reason == ledger.Conflict
}

// lost forgets an append that was refused. If the reader sees it later, it counts as repeated.
func (c *checker) lost(t *track, sequence uint64) {
	if !t.aside {
		c.losers.Add(1)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.pending[sequence]; a.seen {
		c.fault(t, sequence, &a, "refused, and yet read at position %d", a.seenAt)
	}
	delete(t.pending, sequence)
}

// seeKey requires that the condition of the reader's next entry held.
func (c *checker) seeKey(e *client.Entry) {
	if c.keys == nil && e.Condition == nil {
		return
	} else if c.keys == nil {
		c.keys = map[uint64]ledger.Position{}
	}
	key := maphash.String(c.seed, e.Key)
	if end := c.keys[key]; e.Condition != nil && end > e.Condition.Position {
		c.find(&c.verdict.Wrong, "position %d holds an entry whose key was written at %d, after its mark %v", e.Position, end-1, e.Condition)
	}
	c.keys[key] = e.Position + 1
}
