package hl7

import (
	"context"
	"slices"
	"strings"

	"example.com/kestrel/internal/bridge"
)

// maxPossibleKeys bounds the lookups that one unfit message costs.
const maxPossibleKeys = 32

// answerUnfit gives a message's refusal, unless the message is in the log: a bridge of another release,
// or with other flags or rights, may have taken it.
func (s *server) answerUnfit(ctx context.Context, m message, payload []byte, refusal answer) answer {
	_, malformed := parse(payload)
	if malformed != nil || !slices.Contains(inboundTypes, m.code()) || m.header(mshControlID) == "" || m.has("MRG", payload) {
		return refusal // which every bridge gives
	}
	ctx, cancel := s.timed(ctx)
	defer cancel()
	o := order{message: m, digest: digestOf(m)}
	for _, o.key = range m.possibleKeys() {
		history, err := s.confirmedHistory(ctx, o)
		if err != nil {
			return s.answerError(err)
		}
		a, _, err := s.decide(o, history)
		if err != nil {
			return s.answerError(err)
		} else if a.status == "AA" {
			return a
		}
	}
	return refusal
}

// possibleKeys returns the identifiers in PID-3 that some flags could make the key.
func (m message) possibleKeys() []string {
	return m.keysBy(func(identifier string) (string, error) {
		key := piece(identifier, "^", 0)
		return key, bridge.CheckKey(key)
	})
}

// keysBy returns the key of each identifier in PID-3 that has one.
func (m message) keysBy(keyOf func(identifier string) (string, error)) (keys []string) {
	for _, pid := range m.segments("PID") {
		for identifier := range strings.SplitSeq(piece(pid, "|", 3), "~") {
			if key, err := keyOf(identifier); err == nil && len(keys) < maxPossibleKeys && !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}
