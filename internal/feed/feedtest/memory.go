// Package feedtest has a plain model of the feeds, for tests.
package feedtest

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"

	"example.com/kestrel/internal/feed"
	"example.com/kestrel/ledger"
)

// Memory is a [feed.Source] that is told what each block owes, keeps all of it, and signs with the keys that it is given.
type Memory struct {
	After ledger.Height // the block before the first that it is given

	log  ledger.Hash
	keys []ed25519.PrivateKey

	mu      sync.Mutex
	owed    map[string][]feed.Owed
	tallies map[string]ledger.FeedTally
	ticks   map[ledger.Height]*feed.Tick
	newest  *feed.Tick
	moved   chan struct{}
}

// NewMemory returns feeds with no blocks.
func NewMemory(log ledger.Hash, signers ...ed25519.PrivateKey) *Memory {
	return &Memory{log: log, keys: signers, owed: map[string][]feed.Owed{}, tallies: map[string]ledger.FeedTally{},
		ticks: map[ledger.Height]*feed.Tick{}, moved: make(chan struct{})}
}

// Add takes the next block, with the positions that it owes each hospital, and makes it a witnessed tick.
func (m *Memory) Add(header *ledger.Header, owed map[string][]ledger.Position) *feed.Tick {
	m.mu.Lock()
	defer m.mu.Unlock()
	if header.Height%ledger.FeedEpoch == 1 {
		clear(m.tallies)
	}
	for hospital, positions := range owed {
		if len(positions) > 0 {
			m.owed[hospital] = append(m.owed[hospital], feed.Owed{Height: header.Height, Positions: positions})
			m.tallies[hospital] = m.tallies[hospital].Add(positions)
		}
	}
	var tallies []feed.Tally
	for _, hospital := range slices.Sorted(maps.Keys(m.tallies)) {
		tallies = append(tallies, feed.Tally{Hospital: hospital, FeedTally: m.tallies[hospital]})
	}
	tick := feed.NewTick(header, ledger.FeedRoot{After: max(m.After, feed.EpochEnd(header.Height)-ledger.FeedEpoch)}, tallies)
	for _, key := range m.keys {
		node := ledger.Key(key[ed25519.SeedSize:])
		tick.Signatures = append(tick.Signatures, ledger.FeedSignature{Node: node, Signature: tick.Root.Sign(m.log, key)})
	}
	m.ticks[header.Height], m.newest = tick, tick
	close(m.moved)
	m.moved = make(chan struct{})
	return tick
}

// Newest is that of [feed.Source].
func (m *Memory) Newest() (*feed.Tick, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.newest, m.moved
}

// Next is that of [feed.Source].
func (m *Memory) Next(ctx context.Context, after ledger.Height) (*feed.Tick, error) {
	for {
		newest, moved := m.Newest()
		if newest != nil && newest.Header.Height > after {
			m.mu.Lock()
			defer m.mu.Unlock()
			return m.ticks[min(newest.Header.Height, feed.EpochEnd(after+1))], nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Owed is that of [feed.Source].
func (m *Memory) Owed(hospital string, after, through ledger.Height) ([]feed.Owed, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.owed[hospital]), func(o feed.Owed) bool { return o.Height <= after || o.Height > through }), nil
}

// Shared is that of [feed.Source].
func (m *Memory) Shared(height ledger.Height, chosen func(hospital string) bool) []ledger.Position {
	m.mu.Lock()
	defer m.mu.Unlock()
	var all, wanted []ledger.Position
	for hospital, blocks := range m.owed {
		if i := slices.IndexFunc(blocks, func(o feed.Owed) bool { return o.Height == height }); i >= 0 {
			all = append(all, blocks[i].Positions...)
			if chosen(hospital) {
				wanted = append(wanted, blocks[i].Positions...)
			}
		}
	}
	return slices.DeleteFunc(feed.Repeated(all), func(p ledger.Position) bool { return !slices.Contains(wanted, p) })
}

// Milestone is that of [feed.Source].
func (m *Memory) Milestone(ledger.Height) *feed.Tick { return nil }

// Awake is that of [feed.Source].
func (m *Memory) Awake() bool { return true }

// Own is that of [feed.Source].
func (m *Memory) Own(height ledger.Height) (ledger.FeedRoot, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if tick := m.ticks[height]; tick != nil {
		return tick.Root, true
	}
	return ledger.FeedRoot{}, false
}
