package api

import (
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// These bound one call of Entries.
const (
	MaxEntriesBlocks    = 1 << 10
	MaxEntriesPositions = 1 << 16
)

// Add appends entries to the message.
func (m *ProvedEntries) Add(proved ...pack.Proved) {
	for _, p := range proved {
		m.Entries = append(m.Entries, &ProvedEntry{Position: uint64(p.Position), Entry: p.Entry, Path: JoinPath(p.Path)})
	}
}

// Proved returns the message's entries, unchecked: see [pack.CheckProved]. The message may be nil.
func (m *ProvedEntries) Proved() []pack.Proved {
	proved := make([]pack.Proved, len(m.GetEntries()))
	for i, e := range m.GetEntries() {
		proved[i] = pack.Proved{Position: ledger.Position(e.GetPosition()), Entry: e.GetEntry(), Path: hashesOf(e.GetPath())}
	}
	return proved
}

// JoinPath runs a Merkle path's hashes together.
func JoinPath(path []ledger.Hash) []byte {
	joined := make([]byte, 0, len(path)*len(ledger.Hash{}))
	for i := range path {
		joined = append(joined, path[i][:]...)
	}
	return joined
}
