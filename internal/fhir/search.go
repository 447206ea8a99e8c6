package fhir

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.com/kestrel/internal/fhir/r4"
)

// maxNamedEntries bounds the positions that a warning lists.
const maxNamedEntries = 20

// searchByForm serves a search whose parameters are in the body, where no proxy logs them.
func (s *server) searchByForm(r *request) (*answer, error) {
	const formType = "application/x-www-form-urlencoded"
	if len(r.body) > 0 && !r.hasType(formType) {
		return nil, unsupported(http.StatusUnsupportedMediaType, "the Content-Type of a search must be %s", formType)
	}
	form, err := url.ParseQuery(string(r.body))
	if err != nil || len(r.body) > maxHeaderBytes {
		return nil, invalid("the body must be a form of at most %d bytes", maxHeaderBytes)
	}
	dropFormatting(form)
	for name, values := range form {
		r.query[name] = append(r.query[name], values...)
	}
	return s.search(r)
}

// searchCompartment serves a search whose patient is in the path.
func (s *server) searchCompartment(r *request) (*answer, error) {
	r.query.Add("patient", r.id)
	return s.search(r)
}

func (s *server) search(r *request) (*answer, error) {
	// The standard lets a server give more elements than were asked for, and the bridge has no Medication to include.
	delete(r.query, "_elements")
	dropEmpty(r.query)
	if slices.Equal(r.query["_include"], []string{r.kind + ":medication"}) {
		delete(r.query, "_include")
	}
	if r.preference("handling") == "lenient" {
		maps.DeleteFunc(r.query, func(name string, _ []string) bool {
			return !isCriterion(r.kind, name) && !slices.Contains(pagingParameters, name)
		})
	}
	p, rest, err := parsePaging(r, r.kind)
	if err != nil {
		return nil, err
	}
	wanted, err := s.Patients.parseCriteria(r.kind, rest)
	if err != nil {
		return nil, err
	} else if wanted.key == "" {
		return nil, problemf(http.StatusBadRequest, "required", "a search must name one patient, like patient.identifier=SYSTEM|VALUE")
	}
	return s.view(r, wanted.key, func(c *chart) (*answer, error) {
		warnings, err := p.pin(c, c.completeFrom == 0)
		if err != nil {
			return nil, err
		}
		translations := s.translations(c, r.kind, p.asOf.Position)
		warnings = append(warnings, c.warningsOfFormats(p, translations)...)
		matches := slices.DeleteFunc(slices.Concat(latest(c.versions(r.kind, p.sees)), translations), func(e *entry) bool {
			return e.inDoubt || p.partial && e.isUnread() || !wanted.match(e)
		})
		slices.SortStableFunc(matches, func(a, b *entry) int { return cmp.Compare(a.position, b.position) })
		var doubtful []*entry
		notFHIR := c.lastNotFHIR(p.asOf.Position)
		for i, e := range matches {
			matches[i] = e.seenAfter(notFHIR)
			if wanted.mayBeAnothers(e) {
				doubtful = append(doubtful, e)
			}
		}
		matches = slices.DeleteFunc(matches, wanted.mayBeAnothers)
		warnings = append(warnings, warnOf(doubtful, "the same number in another system has resources, which may be this patient's, and are not shown")...)
		bundle := p.bundle("searchset", matches, warnings, func(*entry) r4.Object { return searchMode("match") })
		bundle["meta"] = r4.Object{"versionId": chartTag(*p.asOf)}
		a := &answer{status: http.StatusOK, header: http.Header{}, body: bundle.JSON()}
		a.header.Set("ETag", etag(chartTag(*p.asOf)))
		return a, nil
	})
}

// dropEmpty takes out the parameters that have no value, which the standard says to ignore.
func dropEmpty(query url.Values) {
	for name, values := range query {
		query[name] = slices.DeleteFunc(values, func(value string) bool { return value == "" })
		if len(query[name]) == 0 {
			delete(query, name)
		}
	}
}

func searchMode(mode string) r4.Object { return r4.Object{"search": r4.Object{"mode": mode}} }

func (e *entry) isUnread() bool { return e.translation != nil && e.translation.unread != nil }

// warningsOfFormats tells of the patient's entries that are no resources, whatever the search chose.
// A client may not look at warnings, so those that cannot be read are among the matches too, unless it takes a part.
func (c *chart) warningsOfFormats(p *paging, translations []*entry) []r4.Object {
	var messages, copies []*entry
	for _, e := range c.entries {
		switch {
		case !p.sees(e), e.isLink:
		case e.mayBeCopy():
			copies = append(copies, e)
		case e.isHL7:
			messages = append(messages, e)
		}
	}
	unread := slices.DeleteFunc(slices.Clone(translations), func(e *entry) bool { return !e.isUnread() })
	return slices.Concat(
		warnOf(messages, "the patient has HL7v2 messages, whose orders are shown in translation, with the senders' own codes"),
		warnOf(unread, "the patient has entries in other formats, or that cannot be read, which may order, change or end any drug"),
		warnOf(copies, "the patient also has versions that no bridge appended, which may be copies of old ones, and are not shown"))
}

// warnOf returns one warning, or none if there are no entries.
func warnOf(entries []*entry, what string) []r4.Object {
	if len(entries) == 0 {
		return nil
	}
	var places []string
	for _, e := range slices.Backward(entries[max(0, len(entries)-maxNamedEntries):]) {
		places = append(places, fmt.Sprintf("position %d from %s", e.position, e.hospital))
	}
	return []r4.Object{issue("warning", codeIncomplete, fmt.Sprintf(
		"%s: read them with kestrel lookup. %d in all, latest first: %s", what, len(entries), strings.Join(places, ", ")))}
}
