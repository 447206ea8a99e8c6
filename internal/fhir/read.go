package fhir

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"example.com/kestrel/internal/fhir/r4"
)

// view answers from a patient's chart, once that is up to date.
func (s *server) view(r *request, key string, show func(*chart) (*answer, error)) (*answer, error) {
	name := s.nameToShow(key, r.by)
	c, err := s.lookUp(r.Context(), name, r.by)
	if err != nil {
		return nil, err
	}
	a, err := show(c)
	s.charts.forgetIfIncomplete(name, err)
	return a, err
}

func (s *server) nameToShow(key string, by reader) chartName {
	if s.log.Scoped() {
		return chartName{key: key, onlyFor: by}
	}
	return chartName{key: key}
}

// translationWithText is withText for a translation, which is made of several entries.
func (s *server) translationWithText(ctx context.Context, key string, by reader, e *entry) (*entry, error) {
	c, err := s.lookUp(ctx, s.nameToShow(key, by), by)
	if err != nil {
		return nil, err
	}
	found := s.translationOf(c, e.kind, e.id)
	if len(found) == 0 {
		return nil, c.incomplete("the HL7 order that this request matches is no longer among them")
	}
	return c.current(found), nil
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
			versions = s.translationOf(c, r.kind, r.id)
		}
		if len(versions) == 0 {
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
		if versions[0].translation != nil {
			return nil, unsupported(http.StatusBadRequest, "that resource shows entries that are not FHIR, and has no history: read them with kestrel lookup")
		}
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
