// Package historyfile writes down what clients sent and got back, as JSON lines,
// for package check to judge. docs/develop/bench.md specifies the format.
package historyfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// Format is what a history file's first line says that it is.
const Format = "kestrel-history-1"

// An Entry names an entry without its payload.
type Entry struct {
	Origin   string `json:"origin,omitempty"`
	Writer   string `json:"writer,omitempty"`
	Sequence uint64 `json:"sequence,omitempty"`
	Key      string `json:"key"`
	Hash     string `json:"hash,omitempty"`
}

// Name returns the name of an entry.
func Name(e *ledger.Entry) Entry {
	hash := sha256.Sum256(e.Payload)
	return Entry{Origin: e.Origin, Writer: e.Writer, Sequence: e.Sequence, Key: e.Key, Hash: hex.EncodeToString(hash[:8])}
}

// Word returns a history file's word for one of the client's errors, or "" for nil.
// A fork and an unknown outcome come first, because they may wrap any of the others.
func Word(err error) string {
	var gone *client.GoneError
	switch {
	case err == nil:
		return ""
	case errors.Is(err, client.ErrForked):
		return "forked"
	case errors.Is(err, client.ErrOutcomeUnknown):
		return "unknown"
	case errors.Is(err, client.ErrGap):
		return "gap"
	case errors.Is(err, client.ErrUnavailable):
		return "unavailable"
	case errors.Is(err, client.ErrClosed):
		return "closed"
	case errors.Is(err, client.ErrInvalid):
		return "invalid"
	case errors.Is(err, client.ErrConflict):
		return "conflict"
	case errors.Is(err, client.ErrUnlinked):
		return "unlinked"
	case errors.Is(err, client.ErrDenied):
		return "denied"
	case errors.Is(err, client.ErrConditionFailed):
		return "condition"
	case errors.Is(err, client.ErrExpired):
		return "expired"
	case errors.As(err, &gone):
		return "gone"
	}
	return "other"
}
