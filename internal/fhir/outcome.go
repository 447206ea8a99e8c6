package fhir

import (
	"fmt"
	"net/http"

	"example.com/kestrel/internal/fhir/r4"
)

// A problem is an error that is answered with an OperationOutcome. Its text quotes no value of any resource.
//
// A status below 500 tells the sender that no copy of its request will land. So it rests on the request's own bytes,
// or on an entry in the log that stops every copy.
type problem struct {
	status int
	code   string // from FHIR's IssueType
	text   string
	path   string // the element at fault, if any
}

func (p *problem) Error() string { return p.text }

func problemf(status int, code, format string, args ...any) *problem {
	return &problem{status: status, code: code, text: fmt.Sprintf(format, args...)}
}

func invalid(format string, args ...any) error {
	return problemf(http.StatusBadRequest, "invalid", format, args...)
}

func malformed(fault *r4.Fault) error {
	return &problem{http.StatusBadRequest, "structure", fault.Path + " " + fault.Rule, fault.Path}
}

func unsupported(status int, format string, args ...any) error {
	return problemf(status, "not-supported", format, args...)
}

func conditionFailed(format string, args ...any) error {
	return problemf(http.StatusPreconditionFailed, "conflict", format, args...)
}

// unsettled is for a write that cannot land now, though a later entry could let a copy of it land.
func unsettled(why string) error {
	return problemf(http.StatusServiceUnavailable, "transient", "the write is not judged, and a copy of it may yet land: %s", why)
}

func (p *problem) outcome() r4.Object {
	i := issue("error", p.code, p.text)
	if p.path != "" {
		i["expression"] = []string{p.path}
	}
	return outcome(i)
}

func issue(severity, code, text string) r4.Object {
	return r4.Object{"severity": severity, "code": code, "diagnostics": text}
}

func outcome(issues ...r4.Object) r4.Object {
	return r4.Object{"resourceType": "OperationOutcome", "issue": issues}
}
