package hl7

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"unicode"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// Fields of the ORC segment that name a person.
const orcEnteredBy, orcOrderingProvider = 10, 12

// lookUpCondition returns the patient's entries that an order's condition covers, at least as far as one that fails it.
// A scoped mark fails on any entry that the hospital is not owed, so the bridge need not be shown such an entry.
func (s *server) lookUpCondition(ctx context.Context, index keyIndex, o order) (*history, error) {
	options := o.since.lookup()
	options.OwedOnly = o.since.scoped
	if !o.since.scoped {
		options.User = recordable(o.user())
		options.Purpose = recordable("to judge the condition of HL7 message " + o.header(mshControlID))
	}
	covered, err := s.resume(ctx, index, o.key, options, options.From)
	if err == nil && o.since.delivered && covered.links.Changed > 0 && !covered.links.Linked() { // only the entries show which were of its links
		options.Briefs = 0
		covered, err = s.resume(ctx, index, o.key, options, options.From)
	}
	if outside, ok := errors.AsType[*client.ScopeError](err); ok && o.since.scoped {
		return &history{entries: []earlier{{position: outside.Position, isUnowed: true}}}, nil
	}
	return covered, err
}

// user names the sending system, and the person who entered or gave the order, if the message says.
func (m message) user() string {
	system := "HL7 sender " + m.header(mshSendingApplication) + " at " + m.header(mshSendingFacility)
	for _, orc := range m.segments("ORC") {
		if id := piece(cmp.Or(piece(orc, "|", orcEnteredBy), piece(orc, "|", orcOrderingProvider)), "^", 0); id != "" {
			return id + ", by " + system
		}
	}
	return system
}

// recordable makes a message's text fit for the record of access, whatever its length and character set.
func recordable(text string) string {
	text = strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, unmask(text))
	return strings.ToValidUTF8(text[:min(len(text), ledger.MaxStringBytes)], "")
}
