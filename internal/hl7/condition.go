package hl7

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A condition is what the sender of an order has seen of its patient.
type condition struct {
	ledger.Mark
	// delivered says that the mark came with a delivered message. So of the entries
	// before it, the sender has seen only the HL7 messages, and those only from shownFrom on.
	delivered bool
	shownFrom ledger.Position
	// scoped says that a scoped key delivered it. So the sender has not seen the entries that its hospital is not owed.
	scoped bool
	// documents is ZKC-2: the positions of the FHIR resources that the sender has read as documents, between repetition marks.
	// No mark says that, since a listener may file a document unread, or have had --without-fhir for a time.
	documents string
}

// String returns MARK, or if it is delivered HMARK or HMARK-FROM. A scoped one has S in place of H.
func (c condition) String() string {
	kind := "H"
	if c.scoped {
		kind = "S"
	}
	switch {
	case !c.delivered:
		return c.Mark.String()
	case c.shownFrom == 0:
		return fmt.Sprintf("%s%v", kind, c.Mark)
	}
	return fmt.Sprintf("%s%v-%d", kind, c.Mark, c.shownFrom)
}

// parseCondition reads exactly what String writes.
func parseCondition(text string) (_ condition, ok bool) {
	rest := strings.TrimLeft(text, "HS")
	// A part that does not parse fails the comparison below.
	mark, _ := ledger.ParseMark(piece(rest, "-", 0))
	shownFrom, _ := strconv.ParseUint(piece(rest, "-", 1), 10, 64)
	c := condition{Mark: mark, delivered: rest != text, shownFrom: ledger.Position(shownFrom), scoped: strings.HasPrefix(text, "S")}
	flags := mark.Flags()
	return c, c.String() == text && (flags == 0 || flags == ledger.WholeChart && !c.delivered)
}

// from returns the first position that may hold an entry which fails the condition.
func (c condition) from() ledger.Position {
	if c.delivered {
		return 0
	}
	return c.Position
}

// failedBy reports whether the sender has not seen an entry of the patient.
func (c condition) failedBy(e earlier) bool {
	return e.position >= c.Position || e.position < c.shownFrom || c.delivered && !e.isHL7 && !e.isLink && !c.hasRead(e)
}

func (c condition) hasRead(e earlier) bool {
	return !e.isUnowed && strings.Contains("~"+c.documents+"~", fmt.Sprintf("~%d~", e.position))
}

// lookup returns the options of a lookup that ends at an entry which fails the condition.
func (c condition) lookup() client.LookupOptions {
	options := client.LookupOptions{Fresh: true, From: c.from(), OwnWord: true, Briefs: client.BriefOrigins}
	if c.delivered {
		options.Briefs = client.BriefDigests
	}
	options.UntilBrief = func(b client.Brief) bool { return c.failedBy(earlier{position: b.Position, isHL7: len(b.Digest) > 0}) }
	options.Until = func(e client.Entry) bool {
		_, isHalf := e.LinkHalf()
		return c.failedBy(earlier{position: e.Position, isHL7: IsMessage(e.Payload), isLink: isHalf})
	}
	return options
}

// condition returns the mark in ZKC-1, or nil if there is no ZKC segment.
func (m message) condition() (*condition, error) {
	segments := slices.DeleteFunc(slices.Clone(m), func(segment string) bool { return !meantAsCondition(segment) })
	if len(segments) == 0 {
		return nil, nil
	}
	c, ok := parseCondition(piece(segments[0], "|", 1))
	if !ok || len(segments) > 1 || piece(segments[0], "|", 0) != "ZKC" {
		return nil, errors.New("there must be one ZKC segment, and ZKC-1 must be a mark: POSITION or ERA:POSITION, with the L that a lookup may give, or the whole of a delivered one")
	}
	if c.delivered {
		c.documents = piece(segments[0], "|", 2)
	}
	return &c, nil
}

// meantAsCondition also finds a ZKC segment that is misspelt, which would otherwise leave its order with no condition.
func meantAsCondition(segment string) bool {
	const name = "ZKC"
	text := strings.TrimLeftFunc(segment, func(r rune) bool { return !unicode.IsLetter(r) })
	return len(text) >= len(name) && strings.EqualFold(text[:len(name)], name)
}
