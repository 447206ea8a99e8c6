package hl7

import (
	"cmp"
	"slices"
	"strings"

	"example.com/kestrel/internal/orders"
)

// The fields here follow HL7's maps of RXO, RXR and TQ1 to FHIR. It has none for RXE and RXD, whose like fields are read alike.

// drugSystems has the URIs of those names in HL7's table 0396 that code drugs.
var drugSystems = map[string]string{
	"NDC": "http://hl7.org/fhir/sid/ndc", "RXNORM": "http://www.nlm.nih.gov/research/umls/rxnorm",
	"SCT": "http://snomed.info/sct", "WC": "http://www.whocc.no/atc", "CVX": "http://hl7.org/fhir/sid/cvx",
}

// A layout has the fields of a segment that names a drug. It is 0 for those that the segment lacks.
type layout struct {
	name                             string
	drug, least, most, unit, per     int
	timing, instructions, rate, form int // the rate's unit follows it
}

var (
	requested    = layout{name: "RXO", drug: 1, least: 2, most: 3, unit: 4, form: 5, instructions: 7, per: 17, rate: 21}
	encoded      = layout{name: "RXE", timing: 1, drug: 2, least: 3, most: 4, unit: 5, form: 6, instructions: 7, per: 22, rate: 23}
	dispensed    = layout{name: "RXD", drug: 2, least: 4, unit: 5, form: 6}
	scheduled    = layout{name: "RXG", drug: 4}
	administered = layout{name: "RXA", drug: 5}

	// layouts has the segments of each type of message, the best first. The pharmacy's encoding overrules the request.
	layouts = map[string][]layout{"RDS": {dispensed}, "RGV": {scheduled}, "RAS": {administered}}
)

func (g group) layouts() []layout {
	return slices.Concat(layouts[g.code], []layout{encoded, requested})
}

func (g group) hasSecondDrug() bool {
	return slices.ContainsFunc(g.layouts(), func(l layout) bool {
		return slices.ContainsFunc(g.segments.segments(l.name), func(segment string) bool { return piece(segment, "|", l.drug) != g.field(l.name, l.drug) })
	})
}

const obrService = 4

func (g group) drugAndDosage() (drug orders.Drug, _ orders.Dosage) {
	var shown []layout
	for _, l := range g.layouts() {
		if g.segments.has(l.name, nil) {
			shown = append(shown, l)
		}
		if drug.Text == "" {
			drug = g.drugIn(g.field(l.name, l.drug))
		}
	}
	if len(shown) == 0 {
		shown = []layout{requested}
	}
	described := g.describedBy(shown[0])
	parts, codes := described.components()
	drug.Text, drug.Parts = join(" with ", drug.Text, parts), codes
	if service := g.text.concept(g.field("OBR", obrService)); drug.Text == "" && service != "" {
		return drug, orders.Dosage{Text: "the service " + service}
	}
	if g.code == "RDS" && shown[0] != dispensed {
		return drug, orders.Dosage{}
	}
	return drug, described.dosage(shown[0])
}

// describedBy leaves out the routes, timings and components that belong to the group's other drug segments.
// The group's first timings serve if the segment has none.
func (g group) describedBy(l layout) group {
	own, owner := group{code: g.code, text: g.text}, ""
	var firstTimings message
	for _, segment := range g.segments {
		name := piece(segment, "|", 0)
		if slices.Contains([]string{"RXO", "RXE", "RXD", "RXG", "RXA"}, name) {
			owner = name
		}
		if owner == l.name || name == "ORC" {
			own.segments = append(own.segments, segment)
		} else if owner == "" && name == "TQ1" {
			firstTimings = append(firstTimings, segment)
		}
	}
	if !own.segments.has("TQ1", nil) && (l.timing == 0 || own.field(l.name, l.timing) == "") {
		own.segments = append(own.segments, firstTimings...)
	}
	return own
}

func (g group) drugIn(field string) orders.Drug {
	drug := orders.Drug{Text: g.text.concept(field)}
	for _, first := range []int{0, 3} { // the code, and the alternate one
		if code := g.text.component(field, first); code != "" {
			drug.Codes = append(drug.Codes, orders.Code{System: drugSystems[strings.ToUpper(component(field, first+2))], Value: code})
		}
	}
	return drug
}

// components lists a mixture's parts, since its additive may be the drug that matters.
func (g group) components() (text string, codes []orders.Code) {
	const code, amount, unit = 2, 3, 4
	var parts []string
	for _, rxc := range g.segments.segments("RXC") {
		words := func(field int) string { return g.text.concept(piece(rxc, "|", field)) }
		parts = append(parts, join(" ", words(code), words(amount), words(unit)))
		codes = append(codes, g.drugIn(piece(rxc, "|", code)).Codes...)
	}
	return join(" and ", parts...), codes
}

func (g group) dosage(l layout) orders.Dosage {
	words := func(field int) string {
		if field == 0 {
			return ""
		}
		return g.text.concept(g.field(l.name, field))
	}
	least, most, unit := words(l.least), words(l.most), words(l.unit)
	if most == least {
		most = ""
	}
	parts, isWhole := []string{join(" ", join(" to ", least, most), unit, after("per ", words(l.per))), words(l.form)}, words(l.per) == ""
	if l != dispensed {
		timings, areSingle := g.timings(l)
		isWhole = isWhole && areSingle
		parts = append(parts, g.text.concept(g.field("RXR", 1)), timings, after("at ", join(" ", words(l.rate), words(l.rate+1))))
		for instruction := range strings.SplitSeq(g.field(l.name, l.instructions), "~") {
			parts = append(parts, g.text.concept(instruction))
		}
	}
	d := orders.Dosage{Text: join(", ", parts...)}
	if isWhole {
		d.Least, d.Most, d.Unit = least, most, unit
	}
	return d
}

// timings reads TQ1 segments, or else the field that older versions have. They are single if each time is for one of one dose.
func (g group) timings(l layout) (text string, areSingle bool) {
	var all []string
	areSingle = true
	add := func(quantity, pattern, duration, start, end, condition, note string) {
		if quantity == "1" {
			quantity = ""
		}
		areSingle = areSingle && quantity == ""
		all = append(all, join(" ", after("quantity ", quantity), pattern, after("for ", duration), after("from ", start), after("until ", end), condition, note))
	}
	for _, tq1 := range g.segments.segments("TQ1") {
		part := func(field, i int) string { return subcomponent(g.text.component(piece(tq1, "|", field), i)) }
		var patterns []string
		for pattern := range strings.SplitSeq(piece(tq1, "|", 3), "~") {
			patterns = append(patterns, subcomponent(g.text.component(pattern, 0)))
		}
		add(join(" ", part(2, 0), part(2, 1)), join(" ", patterns...), join(" ", part(6, 0), part(6, 1)), part(7, 0), part(8, 0),
			join(" ", after("priority ", part(9, 0)), g.text.component(piece(tq1, "|", 10), 0)), g.text.component(piece(tq1, "|", 11), 0))
	}
	if len(all) == 0 {
		field := g.field("ORC", orcTiming)
		if l.timing > 0 {
			field = cmp.Or(g.field(l.name, l.timing), field)
		}
		for tq := range strings.SplitSeq(field, "~") {
			part := func(i int) string { return g.text.component(tq, i) }
			add(strings.ReplaceAll(part(0), "&", " "), subcomponent(part(1)), part(2), part(3), part(4), join(" ", after("priority ", part(5)), part(6)), part(7))
		}
	}
	return join("; ", all...), areSingle && len(all) == 1
}

func subcomponent(text string) string { return piece(text, "&", 0) }

// join leaves out empty parts.
func join(separator string, parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), separator)
}

// after puts a label before a value, unless that is empty.
func after(label, value string) string {
	if value == "" {
		return ""
	}
	return label + value
}
