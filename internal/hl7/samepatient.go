package hl7

import (
	"context"
	"slices"
	"strings"
	"unicode"

	"example.com/kestrel/internal/bridge"
)

// A looseID is an identifier in PID-3, without the spelling that may have kept it from being a key.
type looseID struct{ number, assigner string }

// looseIDs leaves out those that are still beyond ASCII, since they may be any number.
func (m message) looseIDs() (ids []looseID) {
	for _, pid := range m.segments("PID") {
		for identifier := range strings.SplitSeq(piece(pid, "|", 3), "~") {
			if number := loosely(piece(component(identifier, 0), "&", 0)); number != "" && isASCII(number) && len(ids) < maxPossibleKeys {
				ids = append(ids, looseID{number, loosely(component(identifier, 3) + component(identifier, 4))})
			}
		}
	}
	return ids
}

// loosely keeps only letters and digits, in one case.
func loosely(value string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToUpper(r)
		}
		return -1
	}, value)
}

// compareIDs reports whether two messages' identifiers show one patient, or else two. They may show neither.
func compareIDs(these, those []looseID) (same, different bool) {
	for _, a := range these {
		for _, b := range those {
			if a.number == b.number && (a.assigner == b.assigner || a.assigner == "") {
				return true, false
			}
			different = different || a.assigner == b.assigner && !strings.Contains(a.number, b.number) // the rest may be stray letters
		}
	}
	return false, different
}

// placesAnyOf reports whether the patient has an order that a message cancels.
func (h *history) placesAnyOf(cancellation *digest) bool {
	return slices.ContainsFunc(h.entries, func(e earlier) bool {
		return e.digest != nil && slices.ContainsFunc(e.digest.controls, func(c control) bool { return !c.cancels && cancellation.cancelsOrder(c) })
	})
}

// ownerOf returns the key of a patient whom a cancellation names, in its plain spelling, and who has an order that it cancels. There may be none.
func (s *server) ownerOf(ctx context.Context, m message, cancellation *digest) (string, error) {
	ctx, cancel := s.timed(ctx)
	defer cancel()
	plainKey := func(identifier string) (string, error) { return bridge.Key(component(identifier, 0)) }
	for _, key := range m.keysBy(plainKey) {
		history, err := s.lookup(ctx, s.index, order{key: key})
		if err != nil {
			return "", err
		} else if history.placesAnyOf(cancellation) {
			return key, nil
		}
	}
	return "", nil
}
