package fhir

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/hl7"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// A chart keeps so much of the text of an HL7 message, and of any other entry that is no resource.
const maxMessageText, maxOtherText = 64 << 10, 1 << 10

// A reading is what an entry that is no resource says of orders.
type reading struct {
	statements []orders.Statement
	unread     string // why it may say more, or ""
	original   string // empty in an entry that is kept only to judge changes by
}

func readingOf(key string, payload []byte, isHL7 bool) *reading {
	if !isHL7 {
		return &reading{unread: "is neither an HL7 message nor a FHIR resource of this patient", original: excerpt(string(payload), maxOtherText)}
	}
	r := &reading{original: excerpt(hl7.Text(payload), maxMessageText)}
	r.statements, r.unread = hl7.Read(key, payload)
	return r
}

func excerpt(text string, limit int) string {
	if len(text) > limit {
		text = text[:limit] + " [cut: read the rest with kestrel lookup]"
	}
	return strings.ToValidUTF8(text, "\ufffd")
}

func (r *reading) size() int {
	const statementBytes = 300
	size := len(r.original)
	for _, s := range r.statements {
		size += statementBytes + 2*len(s.Drug.Text) + len(s.Dosage.Text)
		for _, c := range slices.Concat(s.Identifiers, s.Drug.Codes, s.Drug.Parts) {
			size += len(c.System) + len(c.Value)
		}
	}
	return size
}

func (e *entry) source() *orders.Source {
	from := &orders.Source{Position: e.position, Hospital: e.hospital, Key: e.key, Time: e.time}
	if e.reading != nil {
		from.Text = e.reading.original
	}
	return from
}

// mayBeCopy reports whether an entry is a version that no bridge appended, and that does not count or may not.
func (e *entry) mayBeCopy() bool { return e.isStale && !e.hasCondition || e.spent != nil || e.inDoubt }

// book returns what the entries before end say, but for the versions of resources.
func (c *chart) book(end ledger.Position) *orders.Chart {
	book := orders.Book{Links: c.links.Links}
	for _, e := range c.entries {
		switch {
		case e.position >= end, e.isLink, e.mayBeCopy():
		case e.isStale:
			book.AddUnread(e.source(), "is a version of a FHIR resource that is out of turn")
		case e.reading != nil:
			from, unread := e.source(), len(book.Unread)
			book.Add(from, client.HashKey(e.key), e.reading.statements)
			if e.reading.unread != "" && len(book.Unread) == unread {
				book.AddUnread(from, e.reading.unread)
			}
		}
	}
	for _, o := range book.Orders {
		o.ID = idOf(medicationRequest, o.First, o.Ordinal)
		for i := range o.Identifiers {
			o.Identifiers[i].System = cmp.Or(o.Identifiers[i].System, numberSystem(o.Hospital))
		}
	}
	for _, d := range book.Dispenses {
		d.ID = idOf(medicationDispense, &d.Source, d.Ordinal)
	}
	return &book.Chart
}

// idOf has the entry's time in it, since a restore can give a position to another entry.
func idOf(kind string, first *orders.Source, ordinal int) string {
	hash := hashOf("HL7", kind, fmt.Sprint(first.Position, first.Time.UnixMilli(), ordinal))
	if len(keyInID(first.Key)) > maxKeyLetters { // such an id is good for no read
		return hash
	}
	return newID(first.Key, hash)
}

// ChartOf returns all that a patient's entries say of orders, as a bridge shows it. Each list is by its last entries' positions.
func ChartOf(history *client.History) *orders.Chart {
	c := (&chart{completeFrom: history.CompleteFrom}).extended(history, false)
	all := c.book(c.asOf.Position)
	byID := map[resourceName]*orders.Order{}
	for _, e := range c.entries {
		if e.mayBeCopy() {
			all.Unread = append(all.Unread, &orders.Unread{Source: *e.source(), Why: "is a FHIR version that no bridge appended, and may be a copy of an old one"})
		} else if e.version != nil {
			byID[e.name()] = e.order(byID[e.name()])
		}
	}
	for name, o := range byID {
		if name.kind == medicationRequest {
			all.Orders = append(all.Orders, o)
		} else {
			all.Dispenses = append(all.Dispenses, &orders.Dispense{Source: o.Source, ID: o.ID, Status: o.Status, Drug: o.Drug, Amount: o.Dosage})
		}
	}
	slices.SortStableFunc(all.Orders, func(a, b *orders.Order) int { return cmp.Compare(a.Position, b.Position) })
	slices.SortStableFunc(all.Dispenses, func(a, b *orders.Dispense) int { return cmp.Compare(a.Position, b.Position) })
	slices.SortStableFunc(all.Unread, func(a, b *orders.Unread) int { return cmp.Compare(a.Position, b.Position) })
	return all
}

// order returns a resource as of one of its versions, given how it stood before, if it did.
func (e *entry) order(before *orders.Order) *orders.Order {
	o := cmp.Or(before, &orders.Order{ID: e.id, Format: "FHIR"})
	o.Source, o.Status, o.State = *e.source(), e.status, e.status.State()
	o.Text = string(e.payload())
	o.Drug, o.Dosage = describe(e.body)
	o.Entries = append(o.Entries, e.position)
	for _, t := range e.identifiers {
		if identifier := (orders.Code{System: t.system, Value: t.code}); !slices.Contains(o.Identifiers, identifier) {
			o.Identifiers = append(o.Identifiers, identifier)
		}
	}
	return o
}

// checkPrescriptions refuses a dispense of an order that has ever ended, so that no later entry lifts the refusal.
// It passes one with a search's ETag, whose sender has seen how the order stands, and the update of one that was complete before.
func (ch *change) checkPrescriptions(c *chart, replaced *entry) error {
	if ch.kind != medicationDispense || ch.ifChart != nil || !ch.status.Supplies() || len(ch.terms["prescription"]) == 0 {
		return nil
	}
	translations := c.translations(medicationRequest, c.asOf.Position)
	var identifiers []token
	for i, byID := range ch.terms["prescription"] {
		// An order that is placed anew may keep the old one's identifier, so that counts only if the reference names none.
		hasID := func(e *entry) bool { return e.id == byID.code }
		if len(c.versions(medicationRequest, hasID)) == 0 && !slices.ContainsFunc(translations, hasID) {
			identifiers = append(identifiers, ch.prescriptions[i]...)
		}
	}
	isPrescription := func(e *entry) bool {
		return slices.Contains(ch.terms["prescription"], token{code: e.id}) ||
			slices.ContainsFunc(identifiers, func(t token) bool { return t.system != "" && slices.Contains(e.identifiers, t) })
	}
	end := c.asOf.Position
	for _, e := range c.versions(medicationRequest, isPrescription) {
		if e.hasEnded() {
			end = min(end, e.position)
		}
	}
	for _, e := range translations {
		if o := e.translation.order; o != nil && o.FirstEnd != nil && isPrescription(e) {
			end = min(end, o.FirstEnd.Position)
		}
	}
	wasComplete := func(e *entry) bool {
		return replaced != nil && e.id == replaced.id && e.status == orders.Completed && e.position < end
	}
	if end == c.asOf.Position || len(c.versions(medicationDispense, wasComplete)) > 0 {
		return nil
	}
	return problemf(http.StatusConflict, "business-rule", "the authorizingPrescription was cancelled or ended, at position %d: "+
		"if it has been reopened, or the drug was handed over all the same, search, and give the search's ETag in If-Match", end)
}

var errNotAResource = problemf(http.StatusConflict, "business-rule",
	"that resource shows HL7 messages, or an entry that cannot be read, and takes no update: its hospital changes it by HL7")

// translatedMatches returns the translations that fit a change's criteria, unless a resource did so first.
// So no HL7 order, of any hospital, keeps a sender from cancelling its resource by the criteria that made it.
func (ch *change) translatedMatches(c *chart) []*entry {
	end := c.asOf.Position
	for _, e := range c.versions(ch.kind, ch.matching.match) {
		end = min(end, e.position)
	}
	return slices.DeleteFunc(c.translations(ch.kind, end), func(e *entry) bool { return !ch.matching.match(e) })
}

// judgeTranslated answers a change whose id or criteria fit only what an HL7 message has made.
// Most order numbers are small, so another hospital's order answers only criteria that have its system.
func (ch *change) judgeTranslated(c *chart, match *entry) (verdict, error) {
	isLoose := func(one criterion) bool {
		return one.name == "identifier" && slices.ContainsFunc(one.alternatives, func(w wantedToken) bool { return w.anySystem })
	}
	if ch.isUpdate {
		return verdict{}, errNotAResource
	} else if match.hospital != ch.hospital && slices.ContainsFunc(ch.matching.all, isLoose) {
		return verdict{}, problemf(http.StatusPreconditionFailed, codeMultipleMatches,
			"another hospital's HL7 order, at position %d, has the same number: give the criteria the identifier's system", match.position)
	} else if err := cmp.Or(ch.checkFlawless(), ch.checkChart(c)); err != nil {
		return verdict{}, err
	}
	return verdict{existing: c.current([]*entry{match})}, nil
}
