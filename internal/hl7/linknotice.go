package hl7

import (
	"fmt"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
)

// A link is delivered as one A24, and its undo as one A37. It is never a merge, which a listener could not undo.
// The message is made from the keys of the link's two entries, and from no payload.

func linkType(undo bool) string {
	if undo {
		return "ADT^A37^ADT_A37"
	}
	return "ADT^A24^ADT_A24"
}

// choosesLink reports whether the filters choose an entry that is half of a link.
func (out Outbound) choosesLink(e *client.Entry, half client.LinkHalf) bool {
	return out.choosesEntry(e) && out.chooses(message{"MSH" + delimiters + "|||||||" + linkType(half.Undo)})
}

// linkText returns the message that one half of a link is delivered as. The first half has it, unless the filters leave that key out.
func (d *delivery) linkText(e *client.Entry, link client.Link, choosesKey func(string) bool) (text string, wanted bool) {
	if e.Key != link.Old && choosesKey(link.Old) {
		return "", false
	} else if !isPatientKey(link.Old) || !isPatientKey(link.Survivor) {
		d.notHL7.Add(1)
		return "", false
	}
	kind, at := linkType(link.Undo), e.Time.UTC().Format(timeLayout)
	segments := []string{
		"MSH" + delimiters + "|KESTREL|" + escape(e.Origin) + "|||" + at + "||" + kind + "|" + deliveryID(e) + "|P|2.5||||||UNICODE UTF-8",
		"EVN|" + piece(kind, "^", 1) + "|" + at,
		"PID|1||" + d.identifier(link.Survivor),
		"PID|2||" + d.identifier(link.Old),
		"ZKL|REVIEW|" + escape(bridge.Review(link.Undo)),
	}
	if d.Annotate { // with no mark, since it is about two patients
		segments = append(segments, fmt.Sprintf("ZKR|%d||%s|", e.Position, escape(e.Origin)))
	}
	return strings.Join(segments, "\r") + "\r", true
}

// isPatientKey reports whether a bridge could have made a key. Any writer can give an entry one that would break a segment.
func isPatientKey(key string) bool {
	return bridge.CheckKey(key) == nil && !strings.ContainsAny(key, "|^~")
}
