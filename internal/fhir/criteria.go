package fhir

import (
	"errors"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
)

// A token is a code or an identifier, with its system.
type token struct{ system, code string }

// tokensOf takes Codings or Identifiers, and the name of the member that has their code.
func tokensOf(objects []r4.Object, member string) (tokens []token) {
	for _, o := range objects {
		if code := o.Text(member); code != "" {
			tokens = append(tokens, token{o.Text("system"), code})
		}
	}
	return tokens
}

// tokenParameters lists what each type is searched by, besides its patient and its id.
var tokenParameters = map[string][]string{
	medicationRequest:  {"identifier", "status", "code", "intent"},
	medicationDispense: {"identifier", "status", "code", "prescription"},
}

var statusSystems = map[string]string{
	medicationRequest:  "http://hl7.org/fhir/CodeSystem/medicationrequest-status",
	medicationDispense: "http://terminology.hl7.org/CodeSystem/medicationdispense-status",
}

const intentSystem = "http://hl7.org/fhir/CodeSystem/medicationrequest-intent"

// drugOf returns a CodeableConcept, or nil.
func drugOf(resource r4.Object) r4.Object {
	drug := resource.Child("medicationCodeableConcept")
	for _, contained := range resource.Children("contained") {
		if "#"+contained.Text("id") == resource.Child("medicationReference").Text("reference") {
			drug = contained.Child("code")
		}
	}
	return drug
}

func termsOf(resource r4.Object) map[string][]token {
	terms := map[string][]token{
		"status": {{statusSystems[resource.Text("resourceType")], resource.Text("status")}},
		"intent": {{intentSystem, resource.Text("intent")}},
		"code":   tokensOf(drugOf(resource).Children("coding"), "code"),
	}
	names, _ := namesIn(resource) // an error leaves none
	for _, name := range names {
		if name.system != "" {
			terms["patient"] = append(terms["patient"], name.token)
		}
	}
	for _, prescription := range resource.Children("authorizingPrescription") {
		terms["prescription"] = append(terms["prescription"], token{code: prescriptionID(prescription.Text("reference"))})
	}
	return terms
}

var prescriptionReference = regexp.MustCompile(`(?:^|/)MedicationRequest/([^/]+)`)

// prescriptionID takes an id, or a relative or absolute reference.
func prescriptionID(reference string) string {
	if found := prescriptionReference.FindStringSubmatch(reference); found != nil {
		return found[1]
	}
	return reference
}

// A wantedToken is CODE, SYSTEM|CODE, |CODE or SYSTEM| in a search.
type wantedToken struct {
	token
	anySystem bool
}

func (w wantedToken) matches(t token) bool {
	return (w.anySystem || w.system == t.system) && (w.code == "" || w.code == t.code)
}

// parseTokens reads the alternatives of a parameter. Commas part them, and a backslash escapes the next character.
func parseTokens(text string) (alternatives []wantedToken) {
	var word []byte
	next := wantedToken{anySystem: true}
	for i := 0; i <= len(text); i++ {
		switch {
		case i == len(text) || text[i] == ',':
			next.code = string(word)
			alternatives = append(alternatives, next)
			word, next = nil, wantedToken{anySystem: true}
		case text[i] == '|' && next.anySystem:
			word, next = nil, wantedToken{token: token{system: string(word)}}
		case text[i] == '\\' && i+1 < len(text):
			i++
			word = append(word, text[i])
		default:
			word = append(word, text[i])
		}
	}
	return alternatives
}

// A criterion is one search parameter. A resource must match one of its alternatives.
type criterion struct {
	name         string
	alternatives []wantedToken
	negated      bool
}

func (c criterion) matches(e *entry) bool {
	var terms []token
	switch c.name {
	case "_id":
		terms = []token{{code: e.id}}
	case "identifier":
		terms = e.identifiers
	case "code":
		if e.translation != nil && e.translation.drug.Text == "" { // it may be any drug
			return true
		}
		terms = e.terms[c.name]
	default:
		terms = e.terms[c.name]
	}
	found := slices.ContainsFunc(c.alternatives, func(w wantedToken) bool { return slices.ContainsFunc(terms, w.matches) })
	return found != c.negated
}

// Criteria choose among one patient's resources.
type criteria struct {
	key string // empty if they name no patient
	all []criterion
	// identifiers are those of the patient that have a system, if the bridge was not told which systems are the same.
	identifiers []token
}

// mayBeAnothers reports whether a resource has the patient's number only in other systems than the criteria have.
func (c *criteria) mayBeAnothers(e *entry) bool {
	has := e.terms["patient"]
	return len(has) > 0 && len(c.identifiers) > 0 && !slices.ContainsFunc(c.identifiers, func(t token) bool {
		return slices.Contains(has, token{t.system, bridge.Identifier(e.key)}) // which may be a linked key
	})
}

func (c *criteria) match(e *entry) bool {
	return !slices.ContainsFunc(c.all, func(one criterion) bool { return !one.matches(e) })
}

// patientParameter matches each usual name of the parameter, and gives the part that makes it one of identifiers.
var patientParameter = regexp.MustCompile(`^(?:patient|subject)(?::Patient)?([.:]identifier)?$`)

func isCriterion(kind, parameter string) bool {
	return parameter == "_id" || patientParameter.MatchString(parameter) ||
		slices.Contains(tokenParameters[kind], strings.TrimSuffix(parameter, ":not"))
}

// parseCriteria refuses what it does not know. To ignore a parameter would answer another question than was asked.
func (p Patients) parseCriteria(kind string, query url.Values) (*criteria, error) {
	c := new(criteria)
	var names []patientName
	for parameter, values := range query {
		if !isCriterion(kind, parameter) {
			return nil, unsupported(http.StatusBadRequest, "%.64q is not supported: a %s is found by patient, _id, %s",
				parameter, kind, strings.Join(tokenParameters[kind], ", "))
		}
		for _, value := range values {
			if !utf8.ValidString(value) {
				return nil, invalid("the parameter %s is not UTF-8, so it would match nothing: percent-encode it, in UTF-8", parameter)
			}
			alternatives := parseTokens(value)
			if slices.ContainsFunc(alternatives, func(w wantedToken) bool { return w.token == token{} }) {
				return nil, invalid("the parameter %s has an empty value", parameter)
			}
			if form := patientParameter.FindStringSubmatch(parameter); form != nil {
				names = append(names, searchedNames(alternatives, form[1] == "")...)
				continue
			}
			name, negated := strings.CutSuffix(parameter, ":not")
			for i := range alternatives {
				if name == "prescription" {
					alternatives[i].code = prescriptionID(alternatives[i].code)
				}
			}
			c.all = append(c.all, criterion{name, alternatives, negated})
		}
	}
	if len(names) == 0 {
		c.key = c.keyInIDs()
		return c, nil
	}
	for _, name := range names {
		if name.system != "" && len(p.Systems) == 0 {
			c.identifiers = append(c.identifiers, name.token)
		}
	}
	var err error
	if c.key, err = p.searchedKey(names); err != nil {
		return nil, invalid("%v", err)
	}
	return c, nil
}

func searchedNames(alternatives []wantedToken, areReferences bool) (names []patientName) {
	for _, w := range alternatives {
		name := patientName{token: w.token, isID: areReferences && w.anySystem}
		if found := patientReference.FindStringSubmatch(w.code); found != nil && name.isID {
			name.code = found[2]
		}
		names = append(names, name)
	}
	return names
}

// searchedKey passes over no name, as key does: the search would then be for less than was asked.
func (p Patients) searchedKey(names []patientName) (key string, _ error) {
	for _, name := range names {
		one, err := p.key([]patientName{name})
		switch {
		case name.isID && strings.Contains(name.code, "/"):
			return "", errors.New("the patient must be given as ID or Patient/ID")
		case err != nil:
			return "", err
		case key != "" && one != key:
			return "", errors.New("a search is for one patient")
		}
		key = one
	}
	return key, nil
}

// keyInIDs returns the one patient of the resources that the criteria name, by their ids or as prescriptions.
func (c *criteria) keyInIDs() string {
	for _, one := range c.all {
		if one.name != "_id" && one.name != "prescription" || one.negated {
			continue
		}
		key, _ := keyOfID(one.alternatives[0].code)
		isAnothers := func(w wantedToken) bool {
			other, ok := keyOfID(w.code)
			return !ok || other != key
		}
		if !slices.ContainsFunc(one.alternatives, isAnothers) {
			return key
		}
	}
	return ""
}
