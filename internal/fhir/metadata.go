package fhir

import (
	"net/http"
	"slices"

	"example.com/kestrel/internal/fhir/r4"
)

// metadata needs no quorum.
func (s *server) metadata(r *request) (*answer, error) {
	var resources []r4.Object
	for _, kind := range resourceTypes {
		resources = append(resources, capabilities(kind))
	}
	resources = append(resources, r4.Object{
		"type":        patientType,
		"interaction": []r4.Object{{"code": "read"}, {"code": "search-type"}},
		"searchParam": []r4.Object{{"name": "identifier", "type": "token"}},
		"operation":   []r4.Object{{"name": "link", "definition": ownTags + "link"}, {"name": "unlink", "definition": ownTags + "unlink"}},
	})
	statement := r4.Object{
		"resourceType":   "CapabilityStatement",
		"status":         "active",
		"date":           instant(s.started),
		"kind":           "instance",
		"software":       r4.Object{"name": "Kestrel"},
		"implementation": r4.Object{"description": "Kestrel's FHIR bridge at " + s.log.Hospital(), "url": r.base},
		"fhirVersion":    "4.0.1",
		"format":         []string{fhirJSON, "json"},
		"rest":           []r4.Object{{"mode": "server", "resource": resources}},
	}
	return &answer{status: http.StatusOK, body: statement.JSON()}, nil
}

func capabilities(kind string) r4.Object {
	var interactions, parameters []r4.Object
	for _, code := range []string{"create", "update", "read", "vread", "history-instance", "search-type"} {
		interactions = append(interactions, r4.Object{"code": code})
	}
	for _, name := range slices.Concat([]string{"patient", "subject", "_id"}, tokenParameters[kind]) {
		parameter := r4.Object{"name": name, "type": "token"}
		if name == "patient" || name == "subject" || name == "prescription" {
			parameter["type"] = "reference"
		}
		parameters = append(parameters, parameter)
	}
	return r4.Object{
		"type":              kind,
		"interaction":       interactions,
		"searchParam":       parameters,
		"versioning":        "versioned",
		"readHistory":       true,
		"updateCreate":      false,
		"conditionalCreate": true,
		"conditionalRead":   "not-match",
		"conditionalUpdate": true,
		"conditionalDelete": "not-supported",
	}
}
