package fhir

import (
	"bytes"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/ledger"
)

const maxIdentifiers = 100

// parseChange checks all of a create or an update that needs no lookup.
func (s *server) parseChange(r *request) (*change, error) {
	resource, err := r.resource()
	if err != nil {
		return nil, err
	}
	ch := &change{
		kind: r.kind, content: contentOf(resource), hospital: s.log.Hospital(), user: r.by.user,
		namesUser:      r.by.user != bridgeUser || r.Header.Get(userHeader) != "",
		idempotencyKey: r.Header.Get("Idempotency-Key"), isUpdate: r.Method == http.MethodPut,
		source: sourceOf(resource), isTimed: isTimed(resource), writtenBy: writtenBy(resource),
	}
	if ch.key, err = s.Patients.keyOf(resource); err != nil {
		return nil, &problem{http.StatusUnprocessableEntity, "business-rule", r.kind + ".subject: " + err.Error(), r.kind + ".subject"}
	}
	for _, prescription := range resource.Children("authorizingPrescription") {
		ch.prescriptions = append(ch.prescriptions, tokensOf(prescription.Children("identifier"), "value"))
	}
	id := resource.Text("id")
	if ch.isUpdate {
		ch.id = id
	} else if _, isOurs := keyOfID(id); !isOurs {
		ch.senderID = id
	}
	if err := ch.checkIDs(r.id); err != nil {
		return nil, err
	}
	ch.allFlaws = slices.Concat(s.Patients.flawsOf(resource), ch.flawsOfPrescriptions())
	if err := ch.parseIfMatch(r.Header); err != nil {
		return nil, err
	}
	query, err := conditionalQuery(r)
	if err != nil || query == nil {
		return ch, err
	}
	ch.partial = query.Get("partial") == "true"
	query.Del("partial")
	if ch.matching, err = s.Patients.parseCriteria(ch.kind, query); err != nil {
		return nil, err
	}
	ch.query = query.Encode()
	return ch, ch.checkMatching()
}

// isTimed reports whether a dispense says at what time of day it was prepared or handed over.
func isTimed(resource r4.Object) bool {
	return strings.Contains(resource.Text("whenPrepared")+resource.Text("whenHandedOver"), "T")
}

// resource returns the body, if it is a valid resource of the type in the path.
func (r *request) resource() (r4.Object, error) {
	resource, err := r.parsed()
	if err != nil {
		return nil, err
	}
	if resource.Text("resourceType") != r.kind {
		return nil, invalid("the resourceType must be %s, as in the path", r.kind)
	}
	if fault := r4.ValidateStored(resource); fault != nil {
		return nil, malformed(fault)
	}
	return resource, nil
}

// parsed returns the body, if it is FHIR's JSON.
func (r *request) parsed() (r4.Object, error) {
	if !r.hasType(jsonTypes...) {
		return nil, unsupported(http.StatusUnsupportedMediaType, "the Content-Type must be %s, in UTF-8, of FHIR 4.0", fhirJSON)
	}
	if bytes.IndexByte(r.body, 0) >= 0 {
		return nil, problemf(http.StatusBadRequest, "structure", "the body has a zero byte, as UTF-16 does: send UTF-8")
	}
	resource, err := r4.Parse(bytes.TrimPrefix(r.body, []byte("\ufeff")))
	if err != nil {
		return nil, problemf(http.StatusBadRequest, "structure", "the body is not FHIR's JSON: %.300v", err)
	}
	return resource, nil
}

var errOnePatient = problemf(http.StatusUnprocessableEntity, "business-rule",
	"a resource has one patient for good, and a link does not change its subject: keep that, or mark this one entered-in-error and create another")

// checkIDs requires a change's id to be of the same key as its subject.
func (ch *change) checkIDs(inPath string) error {
	key, isOurs := keyOfID(ch.id)
	switch {
	case inPath != "" && ch.id != inPath:
		return invalid("the resource must have the same id as the path")
	case inPath != "" && !isOurs:
		return unsupported(http.StatusMethodNotAllowed, "no %s has that id, and only the bridge gives ids: create it with POST", ch.kind)
	case ch.id != "" && !isOurs:
		return invalid("only the bridge gives ids: leave this one out")
	case isOurs && key != ch.key:
		return errOnePatient
	case len(ch.identifiers) > maxIdentifiers:
		return problemf(http.StatusUnprocessableEntity, "too-costly", "a resource may have %d identifiers", maxIdentifiers)
	}
	return nil
}

// A chart's tag is the ETag of a search. It has the form of an id, since it is also the Bundle's versionId.
const chartTagPrefix = "chart-"

func chartTag(mark ledger.Mark) string {
	return chartTagPrefix + dotted(mark)
}

// dotted spells a mark in the characters that an id may have.
func dotted(mark ledger.Mark) string { return strings.Replace(mark.String(), ":", ".", 1) }

// parseChartTag takes a bare mark too.
func parseChartTag(text string) (ledger.Mark, error) {
	return ledger.ParseMark(strings.Replace(strings.TrimPrefix(text, chartTagPrefix), ".", ":", 1))
}

var entityTag = regexp.MustCompile(`^(?:W/)?"?([^",]*)"?$`)

// parseIfMatch refuses a condition that it cannot read, which would otherwise leave its change with none.
func (ch *change) parseIfMatch(header http.Header) error {
	for _, name := range []string{"If-None-Match", "If-Unmodified-Since"} {
		if header[name] != nil {
			return unsupported(http.StatusBadRequest, "a write takes no %s: use If-Match or If-None-Exist", name)
		}
	}
	if header["If-Match"] == nil {
		return nil
	}
	text := entityTag.ReplaceAllString(strings.Join(header["If-Match"], ","), "$1")
	number, isVersion := parseResourceTag(text)
	mark, err := parseChartTag(text)
	switch {
	case ch.isUpdate && text == "*":
		ch.ifExists = true
	case ch.isUpdate && isVersion:
		ch.ifVersion = &number
	case err == nil && !mark.Flags().OfLink():
		ch.ifChart = &mark
	default:
		return invalid(`If-Match must be one ETag: of a search, like W/"chart-5120", or of the resource to update, like W/"1"`)
	}
	return nil
}

// conditionalQuery returns the search of a conditional create or update, or nil.
func conditionalQuery(r *request) (url.Values, error) {
	isUpdate := r.Method == http.MethodPut
	ifNoneExist := r.Header["If-None-Exist"]
	switch {
	case len(ifNoneExist) > 1, isUpdate && ifNoneExist != nil:
		return nil, invalid("only a POST takes If-None-Exist, and only one")
	case isUpdate && r.id == "":
		return r.query, nil
	case len(r.query) > 0:
		return nil, invalid("this write takes no search in its URL: use If-None-Exist, or PUT with no id")
	case ifNoneExist == nil:
		return nil, nil
	}
	text := ifNoneExist[0]
	if path, rest, found := strings.Cut(text, "?"); found && !strings.Contains(path, "=") { // some clients give a whole URL
		text = rest
	}
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, invalid("If-None-Exist must be a search, like identifier=SYSTEM|VALUE")
	}
	dropFormatting(query)
	return query, nil
}

// checkMatching allows only criteria that name a resource for good. With a status, say, a copy that was turned away could land later.
func (ch *change) checkMatching() error {
	c := ch.matching
	isLoose := func(one criterion) bool {
		return one.negated || one.name != "identifier" && one.name != "_id" ||
			slices.ContainsFunc(one.alternatives, func(w wantedToken) bool { return w.code == "" })
	}
	switch {
	case len(c.all) == 0 || slices.ContainsFunc(c.all, isLoose):
		return unsupported(http.StatusBadRequest, "a conditional write takes only identifier or _id, with or without the patient: "+
			"to depend on anything else, search, and give the search's ETag in If-Match")
	case c.key != "" && c.key != ch.key:
		return invalid("the criteria are for another patient than the subject")
	case !ch.isUpdate && c.miss(ch.identifiers):
		refusal := invalid("If-None-Exist names no identifier of the resource, so it would miss an earlier one: percent-encode it, in UTF-8")
		ch.allFlaws = append(ch.allFlaws, flaw{refusal: refusal})
	case c.miss(ch.identifiers) && !c.miss(withPlusAsBlank(ch.identifiers)):
		ch.allFlaws = append(ch.allFlaws, flaw{refusal: invalid("the criteria have a blank where the resource's identifier has a plus: write it as %%2B")})
	}
	return nil
}

// miss reports whether the criteria would pass over a resource for its identifiers, if it has any.
func (c *criteria) miss(identifiers []token) bool {
	e := &entry{version: &version{content: &content{identifiers: identifiers}}}
	return len(identifiers) > 0 && slices.ContainsFunc(c.all, func(one criterion) bool { return one.name == "identifier" && !one.matches(e) })
}

// withPlusAsBlank returns identifiers as they are read from a URL that does not escape them.
func withPlusAsBlank(identifiers []token) (read []token) {
	for _, t := range identifiers {
		read = append(read, token{strings.ReplaceAll(t.system, "+", " "), strings.ReplaceAll(t.code, "+", " ")})
	}
	return read
}
