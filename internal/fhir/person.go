package fhir

import (
	"net/http"
	"regexp"

	"github.com/google/uuid"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
)

// The log has no demographics. So a Patient has only its shared identifier, which is its id too, and its links.

const patientType = "Patient"

var idForm = regexp.MustCompile(`^[A-Za-z0-9.-]{1,64}$`)

func (s *server) readPatient(r *request) (*answer, error) {
	if !idForm.MatchString(r.id) {
		return nil, problemf(http.StatusNotFound, "not-found", "no Patient has that id: search by identifier")
	}
	return s.view(r, r.id, func(c *chart) (*answer, error) {
		if c.isEmpty() {
			return nil, c.lacks("the log has no entry of that patient")
		}
		return &answer{status: http.StatusOK, body: s.Patients.resource(r.id, c).JSON()}, nil
	})
}

func (s *server) searchPatient(r *request) (*answer, error) {
	alternatives := parseTokens(r.query.Get("identifier"))
	if len(r.query) != 1 || len(r.query["identifier"]) != 1 {
		return nil, unsupported(http.StatusBadRequest, "a Patient is found only by identifier=SYSTEM|VALUE")
	}
	key, err := s.Patients.searchedKey(searchedNames(alternatives, false))
	if err != nil {
		return nil, invalid("%v", err)
	}
	return s.view(r, key, func(c *chart) (*answer, error) {
		self := r4.Object{"relation": "self", "url": r.base + "/" + patientType + "?" + r.query.Encode()}
		bundle := r4.Object{"resourceType": "Bundle", "id": uuid.NewString(), "type": "searchset", "total": 0, "link": []r4.Object{self}}
		switch {
		case !c.isEmpty():
			item := searchMode("match")
			item["resource"], item["fullUrl"] = s.Patients.resource(key, c), uuid.New().URN()
			if idForm.MatchString(key) {
				item["fullUrl"] = r.base + "/" + patientType + "/" + key
			}
			bundle["total"], bundle["entry"] = 1, []r4.Object{item}
		case c.completeFrom > 0:
			return nil, c.incomplete("from there on it has none")
		}
		return &answer{status: http.StatusOK, body: bundle.JSON()}, nil
	})
}

func (c *chart) isEmpty() bool { return len(c.entries) == 0 && c.links.Changed == 0 }

// resource returns a key's Patient. Each link is seealso, since the old identifier stays in use.
func (p Patients) resource(key string, c *chart) r4.Object {
	patient := r4.Object{"resourceType": patientType, "identifier": []r4.Object{p.identifier(key)}}
	if idForm.MatchString(key) {
		patient["id"] = key
	}
	var links []r4.Object
	names := c.keyNames()
	for _, hash := range c.links.Keys {
		other := r4.Object{"type": patientType}
		switch name, known := names[hash]; {
		case hash == client.HashKey(key):
			continue
		case !known:
			other["display"] = "an identifier whose entries the log no longer shows"
		case idForm.MatchString(name):
			other["identifier"], other["reference"] = p.identifier(name), patientType+"/"+name
		default:
			other["identifier"] = p.identifier(name)
		}
		links = append(links, r4.Object{"other": other, "type": "seealso"})
	}
	if links != nil {
		patient["link"] = links
	}
	return patient
}

func (p Patients) identifier(key string) r4.Object {
	identifier := r4.Object{"value": bridge.Identifier(key)}
	if len(p.Systems) > 0 {
		identifier["system"] = p.Systems[0]
	}
	return identifier
}

// keyNames returns those keys of a linked chart that its entries name. The log's table of links has only their hashes.
func (c *chart) keyNames() map[client.KeyHash]string {
	names := map[string]bool{}
	for _, e := range c.entries {
		names[e.key] = true
	}
	byHash := map[client.KeyHash]string{}
	for name := range names {
		byHash[client.HashKey(name)] = name
	}
	return byHash
}
