package fhir

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
)

// Patients says which of a patient's names is the key. With no Systems each name counts, and so they must all be the same.
type Patients struct {
	Systems []string // URIs of the one kind of identifier that the consortium shares
	ByID    bool     // with Systems: the id in Patient/ID is that identifier too
}

// A patientName is an identifier, or the id of a Patient on the sender's own server.
type patientName struct {
	token
	isID   bool
	server string // of an id, if its reference is a whole URL
}

var patientReference = regexp.MustCompile(`^(https?://[^?#]+/)?Patient/([^/?#%]+)(?:/_history/[^/]+)?$`)

// namesIn returns the ways in which a resource names its subject.
func namesIn(resource r4.Object) ([]patientName, error) {
	subject := resource.Child("subject")
	if kind := subject.Text("type"); kind != "" && kind != "Patient" && !strings.HasSuffix(kind, "/Patient") {
		return nil, errors.New("the subject must be a Patient")
	}
	identifiers := tokensOf(subject.Children("identifier"), "value")
	reference := subject.Text("reference")
	query, isConditional := strings.CutPrefix(reference, "Patient?")
	var names []patientName
	switch literal := patientReference.FindStringSubmatch(reference); {
	case reference == "", strings.HasPrefix(reference, "urn:uuid:"): // which means nothing outside the sender's Bundle
	case literal != nil:
		names = append(names, patientName{token{code: literal[2]}, true, literal[1]})
	case isConditional:
		values, err := url.ParseQuery(query)
		wanted := parseTokens(values.Get("identifier"))
		if err != nil || len(values) != 1 || len(values["identifier"]) != 1 || len(wanted) != 1 {
			return nil, errors.New("a conditional reference must be Patient?identifier=SYSTEM|VALUE")
		}
		identifiers = append(identifiers, wanted[0].token)
	default:
		contained := resource.Children("contained")
		i := slices.IndexFunc(contained, func(c r4.Object) bool {
			return c.Text("resourceType") == "Patient" && "#"+c.Text("id") == reference
		})
		if i < 0 {
			return nil, errors.New("the reference must be Patient/ID, Patient?identifier=SYSTEM|VALUE, or to a contained Patient")
		}
		identifiers = append(identifiers, tokensOf(contained[i].Children("identifier"), "value")...)
	}
	for _, identifier := range identifiers {
		names = append(names, patientName{token: identifier})
	}
	return names, nil
}

func (p Patients) counts(name patientName) bool {
	return len(p.Systems) == 0 || name.isID && p.ByID || slices.Contains(p.Systems, name.system)
}

// key does not guess. A patient under two keys has two charts, and a condition on one misses the other.
func (p Patients) key(names []patientName) (string, error) {
	var values []string
	for _, name := range names {
		if p.counts(name) && name.code != "" {
			values = append(values, name.code)
		}
	}
	values = slices.Compact(values)
	switch {
	case len(values) == 0 && len(p.Systems) == 0:
		return "", errors.New("the patient needs an identifier with a value, or a reference such as Patient/ID")
	case len(values) == 0:
		return "", fmt.Errorf("the patient needs an identifier whose system is %s: an id counts only if the bridge has --patient-ids",
			strings.Join(p.Systems, " or "))
	case len(values) > 1 && len(p.Systems) == 0:
		return "", errors.New("the patient's ids and identifiers differ: start the bridge with --system, to say which the hospitals share")
	case len(values) > 1:
		return "", errors.New("more than one patient is named")
	}
	key, err := bridge.Key(values[0])
	if err != nil {
		return "", fmt.Errorf("the patient's identifier %w", err)
	}
	return key, nil
}

// keyOf returns the key of a resource's subject.
func (p Patients) keyOf(resource r4.Object) (string, error) {
	names, err := namesIn(resource)
	if err != nil {
		return "", err
	}
	key, err := p.key(names)
	if len(keyInID(key)) > maxKeyLetters {
		return "", fmt.Errorf("the patient's identifier must fit in a resource's id: at most %d letters, digits and hyphens, "+
			"with each other character taking three places or more", maxKeyLetters)
	}
	return key, err
}

// flawsOfContainedOrders requires that each order which a resource contains is shown to be of the resource's own patient.
func (p Patients) flawsOfContainedOrders(resource r4.Object) (flaws []flaw) {
	add := func(text, unlessLinked string) {
		flaws = append(flaws, flaw{problemf(http.StatusUnprocessableEntity, "business-rule", "%s", text), []string{"contained", "subject"}, unlessLinked})
	}
	own, _ := namesIn(resource) // an error leaves none
	reference := resource.Child("subject").Text("reference")
	for _, inner := range resource.Children("contained") {
		if inner.Text("resourceType") != medicationRequest {
			continue
		}
		// A contained resource refers to those that are contained beside it.
		names, _ := namesIn(r4.Object{"subject": inner["subject"], "contained": resource["contained"]})
		sharesName := slices.ContainsFunc(names, func(name patientName) bool { return slices.Contains(own, name) })
		sharesReference := reference != "" && reference == inner.Child("subject").Text("reference")
		switch _, severalKeys := p.key(slices.Concat(own, names)); {
		case severalKeys != nil:
			key, _ := p.key(names) // an error leaves none
			add("a contained MedicationRequest is another patient's", key)
		case !slices.ContainsFunc(names, p.counts) && !sharesName && !sharesReference:
			add("a contained MedicationRequest may be another patient's: give its subject the same identifier or reference as the resource's own", "")
		}
	}
	return flaws
}
