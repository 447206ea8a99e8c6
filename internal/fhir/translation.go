package fhir

import (
	"cmp"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

const (
	formatTag         = ownTags + "format"
	originalExtension = ownTags + "original"
)

// numberSystem is the system of a hospital's order numbers that name no assigner of their own.
func numberSystem(hospital string) string { return ownTags + "hl7:" + url.PathEscape(hospital) }

// A translation is a resource that the log does not hold. It shows one of an HL7 order, an HL7 dispense, and an entry that cannot be read.
type translation struct {
	order    *orders.Order
	dispense *orders.Dispense
	unread   *orders.Unread
	drug     orders.Drug
	system   string // of the patient's identifier
}

// translations returns the resources of one type that stand for the entries before end which are not FHIR.
// They have no text until [entry.resource], since a search shows only a page of them.
func (c *chart) translations(kind string, end ledger.Position) (found []*entry) {
	book := c.book(end)
	add := func(from orders.Source, id string, status orders.Status, identifiers []orders.Code, t *translation) *entry {
		terms := map[string][]token{"status": {{statusSystems[kind], string(status)}}, "code": tokensOfCodes(slices.Concat(t.drug.Codes, t.drug.Parts))}
		if status == orders.Unknown { // a search for what the patient is taking must not miss it
			terms["status"] = append(terms["status"], token{statusSystems[kind], map[string]string{medicationRequest: "active", medicationDispense: "completed"}[kind]})
		}
		terms["intent"] = []token{{intentSystem, "order"}, {intentSystem, "original-order"}}
		e := &entry{position: from.Position, key: from.Key, hospital: from.Hospital, time: from.Time, translation: t, version: &version{
			kind: kind, id: id, versionID: versionID{c.asOf.Era, uint64(from.Position) + 1},
			content: &content{identifiers: tokensOfCodes(identifiers), status: status, text: &text{terms: terms}},
		}}
		found = append(found, e)
		return e
	}
	if kind == medicationRequest {
		for _, o := range book.Orders {
			add(o.Source, o.ID, o.Status, o.Identifiers, &translation{order: o, drug: o.Drug})
		}
	} else {
		for _, d := range book.Dispenses {
			if e := add(d.Source, d.ID, d.Status, nil, &translation{dispense: d, drug: d.Drug}); d.Order != nil {
				e.terms["prescription"] = []token{{code: d.Order.ID}}
			}
		}
	}
	for _, u := range book.Unread {
		add(u.Source, idOf(kind, &u.Source, -1), orders.Unknown, nil, &translation{unread: u})
	}
	return found
}

// translations is the chart's, with the system that this bridge knows patients by.
func (s *server) translations(c *chart, kind string, end ledger.Position) []*entry {
	found := c.translations(kind, end)
	for _, e := range found {
		if len(s.Patients.Systems) > 0 {
			e.translation.system = s.Patients.Systems[0]
		}
	}
	return found
}

// translationOf returns the translation with the id, alone, or none.
func (s *server) translationOf(c *chart, kind, id string) []*entry {
	return slices.DeleteFunc(s.translations(c, kind, c.asOf.Position), func(e *entry) bool { return e.id != id })
}

func tokensOfCodes(codes []orders.Code) (tokens []token) {
	for _, c := range codes {
		tokens = append(tokens, token{c.System, c.Value})
	}
	return tokens
}

// translated returns a translation's version, with its text.
func (e *entry) translated() *version {
	t := e.translation
	body := r4.Object{
		"status":  string(e.status),
		"subject": r4.Object{"type": "Patient", "identifier": coded("value", token{t.system, bridge.Identifier(e.key)})},
	}
	if e.kind == medicationRequest {
		body["intent"] = "order"
	}
	drug, format := r4.Object{"text": fit(cmp.Or(t.drug.Text, "NO DRUG IS NAMED: read the original"))}, "hl7v2"
	for _, code := range t.drug.Codes {
		if codeForm.MatchString(code.Value) {
			appendTo(drug, "coding", coded("code", token{code.System, code.Value}))
		}
	}
	var sources []*orders.Source
	switch {
	case t.order != nil:
		sources = []*orders.Source{t.order.First, t.order.Described, t.order.Settled}
		for _, identifier := range e.identifiers {
			appendTo(body, "identifier", coded("value", identifier))
		}
		if dosage := dosageOf(t.order.Dosage); dosage != nil {
			appendTo(body, "dosageInstruction", dosage)
		}
	case t.dispense != nil:
		sources = []*orders.Source{&t.dispense.Source}
		if amount := quantity(t.dispense.Amount.Least, t.dispense.Amount.Unit); amount != nil {
			body["quantity"] = amount
		}
		if t.dispense.Order != nil {
			appendTo(body, "authorizingPrescription", r4.Object{"reference": medicationRequest + "/" + t.dispense.Order.ID})
		}
	default:
		sources, format = []*orders.Source{&t.unread.Source}, "unread"
		drug["text"] = fmt.Sprintf("UNREAD ENTRY: position %d %s. It may order, change or end any drug: read the original", e.position, t.unread.Why)
	}
	body["medicationCodeableConcept"] = drug
	slices.SortFunc(sources, func(a, b *orders.Source) int { return cmp.Compare(a.Position, b.Position) })
	for _, from := range slices.Compact(sources) {
		appendTo(body, "extension", original(from))
	}
	v, c := *e.version, *e.content
	v.content, c.text = &c, &text{meta: r4.Object{"tag": []any{tag(formatTag, format)}}.JSON(), body: body.JSON()}
	return &v
}

func original(from *orders.Source) r4.Object {
	parts := []any{r4.Object{"url": "position", "valueString": fmt.Sprint(from.Position)}}
	if strings.TrimSpace(from.Text) != "" {
		parts = append(parts, r4.Object{"url": "text", "valueString": fit(from.Text)})
	}
	return r4.Object{"url": originalExtension, "extension": parts}
}

func dosageOf(d orders.Dosage) r4.Object {
	if d.Text == "" {
		return nil
	}
	dosage := r4.Object{"text": fit(d.Text)}
	switch least, most := quantity(d.Least, d.Unit), quantity(d.Most, d.Unit); {
	case least != nil && d.Most == "":
		appendTo(dosage, "doseAndRate", r4.Object{"doseQuantity": least})
	case least != nil && most != nil:
		appendTo(dosage, "doseAndRate", r4.Object{"doseRange": r4.Object{"low": least, "high": most}})
	}
	return dosage
}

var (
	decimalForm = regexp.MustCompile(`^(0|[1-9]\d{0,17})(\.\d{1,17})?$`)
	codeForm    = regexp.MustCompile(`^[[:graph:]]+( [[:graph:]]+)*$`)
)

// quantity returns nil unless there is a unit, and a number that JSON can hold as it was written.
func quantity(amount, unit string) r4.Object {
	if unit == "" || !decimalForm.MatchString(amount) {
		return nil
	}
	return r4.Object{"value": jsontext.Value(amount), "unit": fit(unit)}
}

// coded returns a Coding or an Identifier, given the name of the member that has its code.
func coded(member string, t token) r4.Object {
	o := r4.Object{member: fit(t.code)}
	if t.system != "" {
		o["system"] = t.system
	}
	return o
}

func appendTo(o r4.Object, name string, item r4.Object) {
	items, _ := o[name].([]any)
	o[name] = append(items, item)
}

// fit replaces the characters that FHIR's strings may not hold.
func fit(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\t' && r != '\r' && r != '\n' {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// describe returns the drug of a stored resource, and an order's dosage or a dispense's amount.
func describe(body []byte) (drug orders.Drug, dosage orders.Dosage) {
	resource, _ := r4.Parse(body) // the bridge wrote it
	concept := drugOf(resource)
	reference := resource.Child("medicationReference")
	drug.Text = cmp.Or(wordsOf(concept), reference.Text("display"), reference.Text("reference"))
	if forbidden, _ := resource["doNotPerform"].(bool); forbidden {
		drug.Text = "DO NOT GIVE " + drug.Text
	}
	for _, t := range tokensOf(concept.Children("coding"), "code") {
		drug.Codes = append(drug.Codes, orders.Code{System: t.system, Value: t.code})
	}
	if amount := resource.Child("quantity"); amount != nil {
		value, _ := amount["value"].(jsontext.Value)
		return drug, orders.Dosage{Text: strings.TrimSpace(string(value) + " " + cmp.Or(amount.Text("unit"), amount.Text("code")))}
	}
	var texts []string
	for _, instruction := range resource.Children("dosageInstruction") {
		texts = append(texts, cmp.Or(instruction.Text("text"), string(instruction.JSON()))) // no part of a structured dosage is left out
	}
	return drug, orders.Dosage{Text: strings.Join(texts, "; ")}
}

func wordsOf(concept r4.Object) string {
	words := concept.Text("text")
	for _, coding := range concept.Children("coding") {
		words = cmp.Or(words, coding.Text("display"), coding.Text("code"))
	}
	return words
}
