package packer

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A conditional append needs its key left alone for one lookup and one append, so a flood of plain appends on that key keeps it out for ever.
// Every node sees the refusals in the blocks. So the flooder's own node pauses it, until a conditional entry has had its turn.

const (
	// A system is starved once it has lost starvedAfter times, each with a mark beyond the entry that won the time before.
	starvedAfter = 3
	// A system floods a key once it has sent this many plain entries on it since the first of those losses.
	floodEntries = 16
	// A contest is forgotten when its loser has not tried for this long.
	contestLife = 2 * time.Second
	maxContests = 16 // for each loser's hospital

	// Another hospital can feign starvation. So a pause is short, and the same system is then left alone for pauseRest times as long.
	maxPause  = time.Second
	pauseRest = 9
)

// Turns knows the keys on which conditional appends keep losing. Its zero value is ready, and it is safe for concurrent use.
type Turns struct {
	active atomic.Bool // there is a contest

	mu       sync.Mutex
	contests map[pack.KeyHash]*contest
	open     map[string]int    // contests, by the loser's hospital
	pauses   map[string]*pause // the latest, by system
}

// A contest lasts from a conditional entry's loss on a key until one takes a position.
type contest struct {
	hospital, system string // the loser's
	losses           int
	winner           ledger.Position // of the last loss
	lostAt           time.Time
	plain            map[string]int // entries that each of this node's callers has sent meanwhile
	over             chan struct{}
	endedAt          time.Time
}

// A pause holds up all of one system's streams that send plain entries on a contested key.
type pause struct {
	*contest
	began time.Time
}

// restEnds returns when the system may be paused again.
func (p *pause) restEnds() time.Time {
	length := maxPause
	if !p.endedAt.IsZero() {
		length = min(length, p.endedAt.Sub(p.began))
	}
	return p.began.Add((1 + pauseRest) * length)
}

// Commit takes note of how the blocks' conditions were judged. It does not block.
func (t *Turns) Commit(blocks []*state.Block) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range blocks {
		if len(t.contests) > 0 || hasConflict(b) {
			t.note(b)
		}
	}
	for key, c := range t.contests {
		if time.Since(c.lostAt) > contestLife {
			t.end(key)
		}
	}
	maps.DeleteFunc(t.pauses, func(_ string, p *pause) bool { return time.Now().After(p.restEnds()) })
	t.active.Store(len(t.contests) > 0)
}

func hasConflict(b *state.Block) bool {
	for i := range b.Packs {
		for _, skip := range b.Packs[i].Skips {
			if skip.Reason == ledger.Conflict {
				return true
			}
		}
	}
	return false
}

func (t *Turns) note(b *state.Block) {
	var skips ledger.Skips // of the pack, from the entry on
	inPack := -1
	for run := range b.Runs() {
		if run.Pack != inPack {
			inPack, skips = run.Pack, b.Packs[run.Pack].Skips
		}
		keys := b.Summaries[run.Pack].Keys
		for i := run.Index; i < min(run.Index+run.Count, uint64(len(keys))); i++ {
			if keys[i].Kind != pack.Conditional && keys[i].Kind != pack.Lost {
				continue
			}
			for len(skips) > 0 && skips[0].Index+skips[0].Count <= i {
				skips = skips[1:]
			}
			if len(skips) == 0 || skips[0].Index > i {
				t.end(keys[i].Hash)
			} else if skips[0].Reason == ledger.Conflict {
				t.lose(run.Writer, &keys[i], ledger.Position(skips[0].Detail))
			}
		}
	}
}

func (t *Turns) lose(loser state.Writer, key *pack.Key, winner ledger.Position) {
	c := t.contests[key.Hash]
	switch {
	case c == nil && t.open[loser.Origin] < maxContests:
		if t.contests == nil {
			t.contests, t.open, t.pauses = map[pack.KeyHash]*contest{}, map[string]int{}, map[string]*pause{}
		}
		c = &contest{hospital: loser.Origin, system: loser.System, plain: map[string]int{}, over: make(chan struct{})}
		t.contests[key.Hash] = c
		t.open[c.hospital]++
	case c == nil, c.hospital != loser.Origin, c.system != loser.System, key.Mark.Position <= c.winner:
		return
	}
	c.losses++
	c.winner = winner
	c.lostAt = time.Now()
}

func (t *Turns) end(key pack.KeyHash) {
	if c := t.contests[key]; c != nil {
		delete(t.contests, key)
		t.open[c.hospital]--
		c.endedAt = time.Now()
		close(c.over)
	}
}

// Wait returns once a system may send these encoded entries. That is at once, unless they flood a key on which some system is starved.
func (t *Turns) Wait(ctx context.Context, system string, entries [][]byte) {
	if t == nil || !t.active.Load() {
		return
	}
	var keys []pack.KeyHash
	var e ledger.Entry
	for _, encoded := range entries {
		if e.Decode(encoded) == nil && e.Key != "" && e.Condition == nil {
			keys = append(keys, pack.HashKey(e.Key))
		}
	}
	if p := t.count(system, keys); p != nil {
		select {
		case <-p.over:
		case <-time.After(maxPause - time.Since(p.began)):
		case <-ctx.Done():
		}
	}
}

// count notes a system's plain entries, and returns the pause that applies to them, if any. It may be over.
func (t *Turns) count(system string, keys []pack.KeyHash) (p *pause) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		c := t.contests[key]
		if c == nil {
			continue
		}
		c.plain[system]++
		if c.losses >= starvedAfter && c.plain[system] > floodEntries {
			if t.pauses[system] == nil {
				t.pauses[system] = &pause{c, time.Now()}
			}
			p = t.pauses[system]
		}
	}
	return p
}
