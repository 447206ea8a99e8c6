package hl7

import (
	"slices"
	"strings"
	"unicode"
)

// Fields of the PID segment.
const pidIdentifiers, pidName = 3, 5

// A likeness is what a message says of its patient, without the spelling that may have kept it from having a key.
type likeness struct {
	numbers []string
	name    string
}

func likenessOf(m message) (l likeness) {
	for _, pid := range m.segments("PID") {
		for identifier := range strings.SplitSeq(piece(pid, "|", pidIdentifiers), "~") {
			if number := loosely(piece(component(identifier, 0), "&", 0)); number != "" && len(l.numbers) < maxPossibleKeys {
				l.numbers = append(l.numbers, number)
			}
		}
		name := piece(pid, "|", pidName)
		if l.name == "" {
			l.name = loosely(component(name, 0) + component(name, 1))
		}
	}
	return l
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

// matches reports whether the two share a number or a name.
func (l likeness) matches(other likeness) bool {
	return l.name != "" && l.name == other.name || slices.ContainsFunc(l.numbers, func(n string) bool { return slices.Contains(other.numbers, n) })
}

// placesAnyOf reports whether the patient has an order that a message cancels.
func (h *history) placesAnyOf(cancellation *digest) bool {
	return slices.ContainsFunc(h.entries, func(e earlier) bool {
		return e.digest != nil && slices.ContainsFunc(e.digest.controls, func(c control) bool { return !c.cancels && cancellation.cancelsOrder(c) })
	})
}
