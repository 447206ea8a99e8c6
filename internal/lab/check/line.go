// Package check judges a record of what clients sent and got back against the
// promises in docs/reference/promises.md. It knows nothing of how a node works: it was
// written from the documents, and imports none of the server.
//
// A record is one or more histories of one log, each a file of JSON lines.
// docs/develop/bench.md specifies the lines that `kestrel bench` writes, and
// docs/develop/chaos.md those that the lab adds. Positions are compared across
// histories, and times only within one.
package check

import (
	"crypto/sha256"
	"encoding/binary"

	"example.com/kestrel/internal/tools/historyfile"
)

// A Line is one line of a history. Op says which fields count.
type Line struct {
	Op string `json:"op"`

	Format string `json:"format,omitempty"`
	Log    string `json:"log,omitempty"`
	// Sole says that nobody else writes to the log, and that it discards nothing.
	Sole  bool `json:"sole,omitempty"`
	Whole bool `json:"whole,omitempty"`

	historyfile.Entry
	After    *historyfile.Entry `json:"after,omitempty"` // what the append's writer sent before it
	Position *uint64            `json:"position,omitempty"`
	Since    *uint64            `json:"since,omitempty"`  // a conditional append's mark
	Winner   *uint64            `json:"winner,omitempty"` // that its refusal named
	From     uint64             `json:"from,omitempty"`
	Next     uint64             `json:"next,omitempty"`
	Last     *historyfile.Entry `json:"last,omitempty"`
	Sum      uint64             `json:"sum,omitempty,string"` // of Term over a range
	Least    uint64             `json:"least,omitempty"`      // the range had to reach this far, or the lookup to start here
	Fresh    bool               `json:"fresh,omitempty"`      // the range had to reach the log's end

	// Times are Unix microseconds.
	Time  int64 `json:"time,omitempty"`
	Start int64 `json:"start,omitempty"`
	End   int64 `json:"end,omitempty"`

	Error string `json:"error,omitempty"`
	Node  string `json:"node,omitempty"` // the only one that the client used
	Rule  Rule   `json:"rule,omitempty"`
	Text  string `json:"text,omitempty"`
}

// Term returns what the entry adds to the sum of a range that has it at position.
// Sums let a long read take one line, and be checked in constant time.
func Term(e historyfile.Entry, position uint64) uint64 { return term(digestOf(e), position) }

func digestOf(e historyfile.Entry) uint64 {
	buf := binary.BigEndian.AppendUint64(make([]byte, 0, 256), e.Sequence)
	for _, field := range [...]string{e.Origin, e.Writer, e.Key, e.Hash} {
		buf = append(append(buf, byte(len(field))), field...)
	}
	hash := sha256.Sum256(buf)
	return binary.BigEndian.Uint64(hash[:])
}

func term(digest, position uint64) uint64 {
	var buf [16]byte
	binary.BigEndian.PutUint64(buf[:], digest)
	binary.BigEndian.PutUint64(buf[8:], position)
	hash := sha256.Sum256(buf[:])
	return binary.BigEndian.Uint64(hash[:])
}

// harmless reports whether a call may end in the error for no reason but faults.
func harmless(word string) bool {
	return word == "" || word == "unknown" || word == "unavailable" || word == "gap" || word == "closed"
}

// mayAdd reports whether an append that ended so may have put its entry in the log.
func mayAdd(word string) bool {
	switch word {
	case "unavailable", "gap", "closed", "invalid", "conflict", "unlinked", "denied":
		return false
	}
	return true
}
