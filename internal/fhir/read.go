package fhir

import (
	"net/http"
	"slices"
	"strings"

	"example.com/kestrel/internal/fhir/r4"
)

// view answers from a patient's chart, once that is up to date.
func (s *server) view(r *request, key string, show func(*chart) (*answer, error)) (*answer, error) {
	name := chartName{key: key}
	if s.log.Scoped() {
		name.onlyFor = r.by
	}
	c, err := s.lookUp(r.Context(), name, r.by)
	if err != nil {
		return nil, err
	}
	a, err := show(c)
	s.charts.forgetIfIncomplete(name, err)
	return a, err
}

// viewVersions answers from the versions of the resource in the path, oldest first.
func (s *server) viewVersions(r *request, show func(*chart, []*entry) (*answer, error)) (*answer, error) {
	key, ok := keyOfID(r.id)
	if !ok {
		return nil, problemf(http.StatusNotFound, "not-found", "no %s has that id", r.kind)
	}
	return s.view(r, key, func(c *chart) (*answer, error) {
		versions, err := c.versionsOf(r.kind, r.id)
		if err != nil {
			return nil, err
		}
		return show(c, versions)
	})
}

func (s *server) read(r *request) (*answer, error) {
	return s.viewVersions(r, func(c *chart, versions []*entry) (*answer, error) {
		current := c.current(versions)
		a := answerWith(current)
		if strings.Contains(r.Header.Get("If-None-Match"), `"`+current.tag().String()+`"`) {
			a.status, a.body = http.StatusNotModified, nil
		}
		return a, nil
	})
}

func (s *server) vread(r *request) (*answer, error) {
	return s.viewVersions(r, func(c *chart, versions []*entry) (*answer, error) {
		wanted, isTag := parseResourceTag(r.versionID)
		notFHIR := c.lastNotFHIR(wanted.followedAt.Position + 1)
		for _, e := range versions {
			if seen := e.seenAfter(notFHIR); isTag && seen.tag() == wanted {
				return answerWith(seen), nil
			}
		}
		return nil, c.lacks("the " + r.kind + " has no such version")
	})
}

func (s *server) history(r *request) (*answer, error) {
	p, rest, err := parsePaging(r, r.kind+"/"+r.id+"/_history")
	if err != nil {
		return nil, err
	} else if len(rest) > 0 {
		return nil, unsupported(http.StatusBadRequest, "a history takes only _count, _sort, _summary and partial")
	}
	return s.viewVersions(r, func(c *chart, versions []*entry) (*answer, error) {
		warnings, err := p.pin(c, versions[0].versionID.number == 1)
		if err != nil {
			return nil, err
		}
		versions = slices.DeleteFunc(versions, func(e *entry) bool { return !p.sees(e) })
		bundle := p.bundle("history", versions, nil, describeVersion)
		if len(warnings) > 0 {
			delete(bundle, "total")
		}
		return &answer{status: http.StatusOK, body: bundle.JSON()}, nil
	})
}

func describeVersion(e *entry) r4.Object {
	request, status := r4.Object{"method": http.MethodPut, "url": e.path()}, "200 OK"
	if e.versionID.number == 1 {
		request, status = r4.Object{"method": http.MethodPost, "url": e.kind}, "201 Created"
	}
	return r4.Object{
		"request":  request,
		"response": r4.Object{"status": status, "etag": etag(e.versionID.String()), "lastModified": instant(e.time)},
	}
}

func answerWith(e *entry) *answer {
	a := &answer{status: http.StatusOK, header: http.Header{}, body: e.resource()}
	a.header.Set("ETag", etag(e.tag().String()))
	a.header.Set("Last-Modified", e.time.UTC().Format(http.TimeFormat))
	return a
}
