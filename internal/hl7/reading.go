package hl7

import (
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/orders"
)

// maxStatements bounds the orders of one message that are read.
const maxStatements = 1000

const orcControl, orcStatus, orcTiming = 1, 5, 7

// Read returns what an entry's message says of the orders of the patient with the key.
// If it may say more than that, unread says why, and reads on from "the entry". The payload is one for [IsMessage].
func Read(key string, payload []byte) (statements []orders.Statement, unread string) {
	m := messageIn(payload)
	statements, unread = m.read(payload)
	if len(statements) > 0 && !slices.Contains(m.keys(), key) {
		return nil, "does not have its own key in each PID-3"
	}
	return statements, unread
}

func (m message) read(payload []byte) (statements []orders.Statement, unread string) {
	switch {
	case !slices.Contains(inboundTypes, m.code()):
		return nil, "is an HL7 message of another type than " + strings.Join(inboundTypes, ", ")
	case m.training():
		return nil, "is a training or test message"
	case m.fragment(payload), hidesHeader(payload), hidesMessage(payload):
		return nil, "may be part of a message, or hold a second one"
	}
	groups := m.groups()
	if len(groups) == 0 {
		return nil, "names no order"
	} else if len(groups) > maxStatements {
		return nil, "names too many orders"
	}
	for _, g := range groups {
		s, known := g.statement()
		if !known {
			unread = "has an order control code (ORC-1) that says nothing sure of its order"
			continue
		} else if g.hasSecondDrug() {
			unread = "names several drugs under one ORC segment"
		}
		statements = append(statements, s)
	}
	return statements, unread
}

// keys returns the identifiers that each PID-3 has. A bridge appends a message under one of them, but any writer can append it under another.
func (m message) keys() []string {
	pids := slices.DeleteFunc(m.segments("PID"), func(pid string) bool { return pid == "PID" })
	var common map[string]bool
	for _, pid := range pids {
		found := map[string]bool{}
		for id := range strings.SplitSeq(piece(pid, "|", 3), "~") {
			if key := piece(id, "^", 0); common == nil || common[key] {
				found[key] = true
			}
		}
		common = found
	}
	return slices.Sorted(maps.Keys(common))
}

// A group is an ORC segment, if there is one, and the segments that describe its order.
type group struct {
	code     string // of the message's type
	text     textReader
	segments message
}

var describingSegments = []string{"RXO", "RXE", "RXD", "RXG", "RXA", "RXC", "RXR", "TQ1", "OBR"}

// groups gives any segments before the first ORC to that one.
func (m message) groups() (groups []group) {
	code, text, hasORC := m.code(), m.textReader(), false
	for _, segment := range m {
		name, _, hasFields := strings.Cut(segment, "|")
		if !hasFields || name != "ORC" && !slices.Contains(describingSegments, name) {
			continue
		}
		if len(groups) == 0 || name == "ORC" && hasORC {
			groups = append(groups, group{code: code, text: text})
		}
		hasORC = hasORC || name == "ORC"
		last := &groups[len(groups)-1]
		last.segments = append(last.segments, segment)
	}
	return groups
}

// field returns a field of the first segment with the name, or "".
func (g group) field(name string, field int) string {
	for _, segment := range g.segments {
		if strings.HasPrefix(segment, name) {
			return piece(segment, "|", field)
		}
	}
	return ""
}

// meaning takes what a message says of one dispense or dose for no word on its order.
func (g group) meaning() (_ orders.Effect, _ orders.Status, known bool) {
	effect, status, known := orders.Meaning(component(g.field("ORC", orcControl), 0), component(g.field("ORC", orcStatus), 0))
	switch {
	case g.code == "RDS" && status.State() == orders.Ended && status != orders.Completed:
		return orders.Dispenses, status, true
	case g.code == "RDS":
		return orders.Dispenses, orders.Completed, true
	case g.code == "RGV", g.code == "RAS":
		return orders.Doses, "", true
	case !g.segments.has("ORC", nil):
		return orders.Places, "", true
	}
	return effect, status, known
}

// numberField returns the placer's or the filler's number. The standard lets the OBR give it.
func (g group) numberField(field int) string {
	if number := g.field("ORC", field); component(number, 0) != "" {
		return number
	}
	return g.field("OBR", field)
}

func (g group) control() control {
	return control{
		placer: orderNumber{}.or(g.numberField(placerNumber)), filler: orderNumber{}.or(g.numberField(fillerNumber)),
		child: isChild(component(g.field("ORC", orcControl), 0), g.field("ORC", orcParent)),
	}
}

func (g group) statement() (s orders.Statement, known bool) {
	s.Effect, s.Status, known = g.meaning()
	c := g.control()
	s.Kind, s.Numbers, s.IsChild = uint64(tagOf(g.code)), c.numbers(), c.child
	for _, field := range []int{placerNumber, fillerNumber} {
		if number := g.numberField(field); component(number, 0) != "" {
			s.Identifiers = append(s.Identifiers, orders.Code{System: g.text.assigner(number), Value: g.text.component(number, 0)})
		}
	}
	s.Drug, s.Dosage = g.drugAndDosage()
	return s, known
}
