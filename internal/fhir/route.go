package fhir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
)

const (
	// Requests in progress may have this much of bodies between them. Each counts as at least leastRequestBytes.
	maxPendingBytes   = 64 << 20
	leastRequestBytes = maxPendingBytes / maxRequests
	maxRequests       = 4096
)

type answer struct {
	status int
	header http.Header
	body   []byte
}

// An interaction is one of FHIR's. In its path, T stands for a resource type, and * for an id.
type interaction struct {
	method, path, name string
	serve              func(*server, *request) (*answer, error)
}

var interactions = []interaction{
	{http.MethodGet, "metadata", "capabilities", (*server).metadata},
	{http.MethodGet, "T", "search", (*server).search},
	{http.MethodPost, "T", "create", (*server).write},
	{http.MethodPut, "T", "update", (*server).write},
	{http.MethodPost, "T/_search", "search", (*server).searchByForm},
	{http.MethodGet, "Patient/*/T", "search", (*server).searchCompartment},
	{http.MethodGet, "Patient", "search", (*server).searchPatient},
	{http.MethodGet, "Patient/*", "read", (*server).readPatient},
	{http.MethodPost, "Patient/$link", "link", (*server).link},
	{http.MethodPost, "Patient/$unlink", "unlink", (*server).unlink},
	{http.MethodGet, "T/*", "read", (*server).read},
	{http.MethodPut, "T/*", "update", (*server).write},
	{http.MethodGet, "T/*/_history", "history", (*server).history},
	{http.MethodGet, "T/*/_history/*", "vread", (*server).vread},
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// net/http cancels a request when its client closes the sending side, though that client may still await the answer.
	r = r.WithContext(context.WithoutCancel(r.Context()))
	if s.Timeout > 0 {
		ctx, cancel := context.WithTimeout(r.Context(), s.Timeout)
		defer cancel()
		r = r.WithContext(ctx)
	}
	header, contentType := w.Header(), answerType(r)
	a, err := s.serve(&request{Request: r}, header, contentType)
	if err != nil {
		p := s.explain(r, err)
		a = &answer{status: p.status, body: p.outcome().JSON()}
	}
	maps.Copy(header, a.header)
	header.Set("Cache-Control", "no-store")
	if a.status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
	}
	if a.body != nil {
		if r.URL.Query().Get("_pretty") == "true" {
			_ = (*jsontext.Value)(&a.body).Indent() // it is valid
		}
		header.Set("Content-Type", cmp.Or(contentType, fhirJSON)+"; charset=utf-8")
		header.Set("Content-Length", strconv.Itoa(len(a.body)))
		header.Set("X-Content-Type-Options", "nosniff")
	}
	s.answers.WithLabelValues(strconv.Itoa(a.status)).Inc()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	w.WriteHeader(a.status)
	_, _ = w.Write(a.body)
}

func (s *server) serve(r *request, header http.Header, contentType string) (*answer, error) {
	if s.LoopbackOnly && !namesLoopback(r.Host) && r.Host != s.baseHost {
		return nil, problemf(http.StatusMisdirectedRequest, "security", "the Host must be a loopback address, or that of --base-url")
	}
	chosen, err := r.route(header)
	if err != nil {
		return nil, err
	}
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return nil, invalid("the URL's query is malformed: escape each %% and ;")
	} else if contentType == "" {
		return nil, unsupported(http.StatusNotAcceptable, "the bridge answers only in %s", fhirJSON)
	}
	r.format = r.query.Get("_format")
	dropFormatting(r.query)
	if r.by, err = readerOf(r.Request, chosen.name); err != nil {
		return nil, err
	}
	r.base = cmp.Or(s.BaseURL, BaseURL(r.Host, r.TLS != nil))

	var reserved int64
	defer func() { s.pending.Release(reserved) }()
	reserve := func(bytes int) error {
		if !s.pending.TryAcquire(int64(bytes)) {
			return problemf(http.StatusServiceUnavailable, "throttled", "the bridge is busy: send the same request again")
		}
		reserved += int64(bytes)
		return nil
	}
	if err := reserve(leastRequestBytes); err != nil {
		return nil, err
	}
	if r.body, err = readBody(r.Request, reserve); err != nil {
		return nil, err
	}
	return chosen.serve(s, r)
}

// route fills in what the path names, and lists the path's methods in the answer's header.
func (r *request) route(header http.Header) (*interaction, error) {
	rest, isFHIR := strings.CutPrefix(r.URL.Path+"/", basePath+"/")
	steps := strings.Split(strings.Trim(rest, "/"), "/")
	if slices.Contains(resourceTypes, steps[0]) {
		r.kind, steps[0] = steps[0], "T"
	} else if len(steps) == 3 && slices.Contains(resourceTypes, steps[2]) {
		r.kind, steps[2] = steps[2], "T"
	} else if steps[0] != "metadata" && steps[0] != patientType {
		isFHIR = false
	}
	if len(steps) > 1 && !strings.ContainsAny(steps[1], "_$") {
		r.id, steps[1] = steps[1], "*"
	}
	if len(steps) > 3 {
		r.versionID, steps[3] = steps[3], "*"
	}
	path := strings.Join(steps, "/")
	var allowed []string
	var chosen *interaction
	for i, one := range interactions {
		if !isFHIR || one.path != path {
			continue
		}
		allowed = append(allowed, one.method)
		if one.method == r.Method || one.method == http.MethodGet && r.Method == http.MethodHead {
			chosen = &interactions[i]
		}
	}
	if allowed == nil {
		return nil, unsupported(http.StatusNotFound, "the bridge serves /fhir/metadata, /fhir/MedicationRequest, /fhir/MedicationDispense and /fhir/Patient, "+
			"with no batch or transaction, and no operation but Patient/$link and $unlink")
	}
	header.Set("Allow", strings.Join(allowed, ", "))
	if chosen == nil {
		return nil, unsupported(http.StatusMethodNotAllowed, "this path takes only %s. Nothing is patched or deleted: to cancel an order, PUT it with a new status",
			header.Get("Allow"))
	}
	return chosen, nil
}

// explain never turns an error of the log's into the refusal of a write, since a copy of that may land all the same.
func (s *server) explain(r *http.Request, err error) *problem {
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	code, why := "timeout", bridge.WhyUnanswered(s.Client)
	switch {
	case bridge.ClientEnded(err):
		s.stop(err)
		code, why = "transient", "the bridge has stopped"
	case errors.Is(err, client.ErrDenied):
		code, why = "forbidden", fmt.Sprintf("%v (a user and a purpose go in the headers %s and %s)", err, userHeader, purposeHeader)
	case errors.Is(err, bridge.ErrNoteDiscarded):
		return problemf(http.StatusServiceUnavailable, codeIncomplete,
			"%v, which may have refused it: search, and if it is still wanted send it with a new Idempotency-Key", err)
	case errors.Is(err, client.ErrConditionFailed):
		why = "other entries of the patient kept coming first"
	}
	s.warnings.Do(func() { s.Logger.Warn("a request was not served", "code", code) })
	switch {
	case isWrite(r):
		return problemf(http.StatusServiceUnavailable, code, "the outcome is unknown, so send the same request again: %s", why)
	case code == "forbidden":
		return problemf(http.StatusForbidden, code, "%s", why)
	}
	return problemf(http.StatusServiceUnavailable, code, "%s", why)
}
