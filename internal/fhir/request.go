package fhir

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"io"
	"mime"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/munnerz/goautoneg"

	"example.com/kestrel/ledger"
)

const (
	fhirJSON = "application/fhir+json"
	// maxBodyBytes leaves room in an entry for the id and the meta that the bridge adds.
	maxBodyBytes = ledger.MaxPayloadBytes - 1<<10

	userHeader, purposeHeader = "Kestrel-User", "Kestrel-Purpose"
	// bridgeUser stands for the user of a write that names none.
	bridgeUser = "FHIR bridge"
)

var jsonTypes = []string{fhirJSON, "application/json", "application/json+fhir"}

// A request is an HTTP request with what every interaction needs of it.
type request struct {
	*http.Request
	kind, id, versionID string     // from the path
	query               url.Values // without _format and _pretty
	format              string     // _format, which links must keep
	base                string     // the URL of /fhir, as the client knows it
	by                  reader
	body                []byte
}

func dropFormatting(query url.Values) {
	delete(query, "_format")
	delete(query, "_pretty")
}

// answerType returns the name for JSON that the client prefers, or "" if it takes none.
func answerType(r *http.Request) string {
	accepted := strings.Join(r.Header["Accept"], ",")
	if format := r.URL.Query().Get("_format"); format != "" {
		accepted = strings.ReplaceAll(format, " ", "+") // which clients seldom escape
	}
	if accepted == "" || accepted == "json" {
		return fhirJSON
	}
	return goautoneg.Negotiate(strings.ToLower(accepted), jsonTypes)
}

// hasType reports whether the body is said to be of one of the types, in UTF-8 and of FHIR R4.
func (r *request) hasType(types ...string) bool {
	name, parameters, err := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return err == nil && slices.Contains(types, name) &&
		strings.EqualFold(cmp.Or(parameters["charset"], "utf-8"), "utf-8") &&
		strings.HasPrefix(cmp.Or(parameters["fhirversion"], "4.0"), "4.0")
}

// preference returns one value of the Prefer header, in lower case.
func (r *request) preference(name string) string {
	all := strings.ToLower(strings.Join(r.Header["Prefer"], ","))
	for one := range strings.FieldsFuncSeq(all, func(c rune) bool { return c == ',' || c == ';' }) {
		if key, value, _ := strings.Cut(one, "="); strings.TrimSpace(key) == name {
			return strings.Trim(value, ` "`)
		}
	}
	return ""
}

// readerOf takes the sender's word for its user and purpose. Failing that, the user is the name in its certificate.
func readerOf(r *http.Request, interaction string) (reader, error) {
	by := reader{r.Header.Get(userHeader), r.Header.Get(purposeHeader)}
	if by.user == "" && r.TLS != nil && len(r.TLS.PeerCertificates) > 0 {
		certificate := r.TLS.PeerCertificates[0]
		by.user = cmp.Or(certificate.Subject.CommonName, cmp.Or(certificate.DNSNames...), certificate.Subject.String())
	}
	if by.user == "" && isWrite(r) { // an order needs its patient's chart, though nobody asked to see that
		by.user = bridgeUser
	}
	if by.user != "" {
		by.purpose = cmp.Or(by.purpose, "FHIR "+interaction)
	}
	for _, text := range []string{by.user, by.purpose} {
		if !isRecordable(text) {
			return reader{}, invalid("%s and %s may each have %d bytes of printable UTF-8", userHeader, purposeHeader, ledger.MaxStringBytes)
		}
	}
	if by.user == "" && by.purpose != "" {
		return reader{}, invalid("%s needs %s", purposeHeader, userHeader)
	}
	return by, nil
}

func isRecordable(text string) bool {
	return len(text) <= ledger.MaxStringBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

func isWrite(r *http.Request) bool {
	return r.Method == http.MethodPut || r.Method == http.MethodPost && !strings.Contains(r.URL.Path, "/_search")
}

func namesLoopback(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return strings.EqualFold(name, "localhost") || net.ParseIP(name).IsLoopback()
}

var errTooLarge = problemf(http.StatusRequestEntityTooLarge, "too-long", "a resource may have %d bytes", maxBodyBytes)

// readBody calls reserve with the size of each part that arrives, and ends at its error.
func readBody(r *http.Request, reserve func(bytes int) error) (_ []byte, err error) {
	if r.ContentLength > maxBodyBytes {
		return nil, errTooLarge
	}
	body, err := readLimited(r.Body, reserve)
	if err != nil && !errors.As(err, new(*problem)) { // the network may be at fault, and an earlier copy whole
		return nil, problemf(http.StatusServiceUnavailable, "transient", "the body did not arrive whole: send the same request again")
	}
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); {
	case err != nil, encoding == "", encoding == "identity":
		return body, err
	case encoding != "gzip":
		return nil, unsupported(http.StatusUnsupportedMediaType, "the Content-Encoding must be gzip, or none")
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(body))
	if err == nil {
		body, err = readLimited(unzipped, reserve)
	}
	if err != nil && !errors.As(err, new(*problem)) {
		return nil, invalid("the body cannot be unzipped: %v", err)
	}
	return body, err
}

func readLimited(source io.Reader, reserve reserver) ([]byte, error) {
	data, err := io.ReadAll(io.TeeReader(io.LimitReader(source, maxBodyBytes+1), reserve))
	if len(data) > maxBodyBytes {
		return nil, errTooLarge
	}
	return data, err
}

// A reserver is a writer that only asks for room for what it is given.
type reserver func(bytes int) error

func (reserve reserver) Write(part []byte) (int, error) { return len(part), reserve(len(part)) }
