package fhir

import (
	"net/http"
	"slices"

	"example.com/kestrel/internal/fhir/r4"
)

// A source names the stored version that a request's body was taken from: by a consumer that passes the log on, or from a list of orphans.
// No answer of the bridge has the request's tag, so a resource that was read and is posted again has no source.
type source struct {
	id, request string
	era         uint64
}

func sourceOf(resource r4.Object) *source {
	meta := resource.Child("meta")
	tags := tokensOf(meta.Children("tag"), "code")
	i := slices.IndexFunc(tags, func(t token) bool { return t.system == requestTag })
	number, numbered := parseVersionID(meta.Text("versionId"))
	if _, isOurs := keyOfID(resource.Text("id")); i < 0 || !numbered || !isOurs {
		return nil
	}
	return &source{resource.Text("id"), tags[i].code, number.era}
}

// judgeEcho answers a change that is one of the chart's versions, and is sent back with no condition. It leaves any other undecided.
func (ch *change) judgeEcho(c *chart) (_ verdict, decided bool, _ error) {
	if ch.source == nil || ch.ifVersion != nil || ch.ifChart != nil {
		return verdict{}, false, nil
	}
	versions := c.versions(ch.kind, func(e *entry) bool { return e.id == ch.source.id })
	if !slices.ContainsFunc(versions, func(e *entry) bool { return e.request == ch.source.request && e.equal(ch.content) }) {
		if !ch.isUpdate && c.completeFrom > 0 && !slices.ContainsFunc(versions, func(e *entry) bool { return e.versionID.number == 1 }) &&
			len(c.versions(ch.kind, ch.created)) == 0 {
			return verdict{}, true, c.incomplete("this resource was taken from the log, and may be there already: if it is new, leave out its meta")
		}
		return verdict{}, false, nil
	}
	versions, err := c.versionsOf(ch.kind, ch.source.id)
	if err != nil {
		return verdict{}, true, err
	}
	current := c.current(versions)
	if ch.isUpdate && !current.equal(ch.content) {
		return verdict{}, true, problemf(http.StatusConflict, "duplicate",
			"this version is in the log already, and version %v has replaced it: to make it again, send it with If-Match", current.versionID)
	}
	return verdict{existing: current}, true, nil
}

// isOvertaken reports whether an update was taken from the log before a restore, and the resource has been updated since.
func (ch *change) isOvertaken(versions []*entry) bool {
	return ch.source != nil && slices.ContainsFunc(versions, func(e *entry) bool { return e.versionID.number > 1 && e.versionID.era > ch.source.era })
}
