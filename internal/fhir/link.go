package fhir

import (
	"errors"
	"fmt"
	"net/http"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/fhir/r4"
	"example.com/kestrel/ledger"
)

// The parameters of $link and $unlink have the names of the standard's $merge.
const sourceParameter, targetParameter, reasonParameter = "source-patient", "target-patient", "reason"

func (s *server) link(r *request) (*answer, error)   { return s.changeLink(r, false) }
func (s *server) unlink(r *request) (*answer, error) { return s.changeLink(r, true) }

func (s *server) changeLink(r *request, undo bool) (*answer, error) {
	asked, err := s.parseLink(r)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("FHIR %q", []string{asked.User, asked.Reason, r.Header.Get("Idempotency-Key")})
	result, err := bridge.Linker{Log: s.log}.Change(r.Context(), name, asked, undo)
	switch {
	case errors.Is(err, client.ErrLinkUndone):
		return nil, problemf(http.StatusConflict, "business-rule", "%v: if they are one patient after all, run kestrel link --again", err)
	case errors.Is(err, bridge.ErrLinkedAgain):
		return nil, problemf(http.StatusConflict, "duplicate", "%v: to undo that link too, send a new Idempotency-Key", err)
	case errors.Is(err, client.ErrLinkRefused) && errors.Is(err, client.ErrDenied):
		return nil, problemf(http.StatusForbidden, "forbidden", "%v", err)
	case errors.Is(err, client.ErrLinkRefused):
		return nil, problemf(http.StatusUnprocessableEntity, "business-rule", "%v", err)
	case err != nil:
		return nil, err
	}
	done := "linked"
	if undo {
		done = "unlinked"
	}
	if result.Already {
		done = "already " + done
	}
	said := outcome(
		issue("warning", "business-rule", bridge.Review(undo)),
		issue("information", "informational", fmt.Sprintf("%s at position %d", done, result.Position)))
	return &answer{status: http.StatusOK, body: said.JSON()}, nil
}

// parseLink takes no parameter that it does not know. One such as preview would otherwise be passed over, and the link made.
func (s *server) parseLink(r *request) (asked client.LinkRequest, _ error) {
	body, err := r.parsed()
	switch {
	case err != nil:
		return asked, err
	case body.Text("resourceType") != "Parameters" || len(r.query) > 0:
		return asked, invalid("the body must be a Parameters resource, and the URL takes none")
	case r.by.user == bridgeUser:
		return asked, invalid("name the person who decided this in %s", userHeader)
	}
	asked.User = r.by.user
	for _, parameter := range body.Children("parameter") {
		var into *string
		switch parameter.Text("name") {
		case sourceParameter, sourceParameter + "-identifier":
			into = &asked.Old
		case targetParameter, targetParameter + "-identifier":
			into = &asked.Survivor
		case reasonParameter:
			into = &asked.Reason
		}
		if into == nil || *into != "" {
			return asked, errLinkParameters
		} else if into == &asked.Reason {
			*into = parameter.Text("valueString")
		} else if *into, err = s.Patients.keyOfParameter(parameter); err != nil {
			return asked, problemf(http.StatusUnprocessableEntity, "business-rule", "%s: %v", parameter.Text("name"), err)
		}
	}
	switch {
	case asked.Old == "" || asked.Survivor == "" || !isRecordable(asked.Reason) || asked.Reason == "":
		return asked, errLinkParameters
	case asked.Old == asked.Survivor:
		return asked, problemf(http.StatusUnprocessableEntity, "business-rule", "both patients have one identifier")
	}
	return asked, nil
}

var errLinkParameters = invalid("the parameters are %s and %s, each a valueReference, or with -identifier a valueIdentifier, and %s, a valueString of at most %d bytes: give each once",
	sourceParameter, targetParameter, reasonParameter, ledger.MaxStringBytes)

// keyOfParameter reads a patient as it would a resource's subject.
func (p Patients) keyOfParameter(parameter r4.Object) (string, error) {
	subject := parameter["valueReference"]
	if subject == nil {
		subject = r4.Object{"identifier": parameter["valueIdentifier"]}
	}
	names, err := namesIn(r4.Object{"subject": subject})
	if err != nil {
		return "", err
	}
	return p.key(names)
}
