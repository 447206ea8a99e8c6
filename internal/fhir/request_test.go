package fhir

import (
	"compress/gzip"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func zipped(text string) string {
	var out strings.Builder
	w := gzip.NewWriter(&out)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return out.String()
}

// orderOfSize has no blanks, so its entry is larger still.
func orderOfSize(bytes int) string {
	frame := orderFor(`{"reference":"Patient/` + strings.Repeat("x", maxKeyLetters) + `"},"note":[{"text":"%"}]`)
	return strings.Replace(frame, "%", strings.Repeat("<", bytes-len(frame)+1), 1)
}

func TestBodies(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.create(order("1")).is(201)
	b.create("\ufeff"+strings.ReplaceAll(order("1"), ",", ",\r\n"), "Content-Type: application/json; charset=UTF-8").is(200)
	b.create(zipped(order("1")), "Content-Encoding: gzip", "Content-Type: application/fhir+json; fhirVersion=4.0").is(200)
	b.create(order("1"), "Content-Encoding: gzip").is(400, "unzipped")
	b.create("\xff\xfe{\x00}\x00").is(400, "UTF-16")
	b.create(order("caf\xe9")).is(400, "UTF-8")
	b.create("").is(400, "empty")
	b.create(order("1")[:40]).is(400)
	b.create(`{"resourceType":"Patient"}`).is(400, "resourceType")
	b.create(strings.Replace(order("1"), "active", "live", 1)).is(400, `"expression":["MedicationRequest.status"]`)
	for _, kind := range []string{"", "text/plain", "application/fhir+xml", fhirJSON + "; charset=latin1", fhirJSON + "; fhirVersion=3.0"} {
		b.create(order("2"), "Content-Type: "+kind).is(415)
	}
	b.create(orderOfSize(maxBodyBytes + 1)).is(413)
	b.create(zipped(orderOfSize(maxBodyBytes+1)), "Content-Encoding: gzip").is(413)
	l.has(t, 1)
	b.create(orderOfSize(maxBodyBytes)).is(201)

	if !b.pending.TryAcquire(maxPendingBytes - leastRequestBytes) {
		t.Fatal("requests that have ended still hold memory")
	}
	b.create(order("2")).is(503, "busy")
}

func TestHeadersAndPaths(t *testing.T) {
	b := new(fakeLog).bridge(t, "north")
	minimal := b.create(order("1"), "Prefer: return=minimal").is(201)
	if minimal.Body.Len() > 0 || minimal.ifMatch() != `If-Match: W/"1"` {
		t.Errorf("a minimal answer is %v %s", minimal.Header(), minimal.Body)
	}
	b.create(order("1"), "Prefer: handling=strict, return=OperationOutcome").is(200, "in the log already, at position 0")
	for accept, want := range map[string]string{
		"*/*": fhirJSON, "application/json": "application/json", "application/fhir+xml;q=1.0, application/fhir+json;q=0.9": fhirJSON,
	} {
		if got := b.get("metadata", "Accept: "+accept).is(200).Header().Get("Content-Type"); got != want+"; charset=utf-8" {
			t.Errorf("Accept: %s gets %s", accept, got)
		}
	}
	b.get("metadata", "Accept: application/fhir+xml").is(406)
	b.get("metadata?_format=xml").is(406)
	b.get("metadata?_format=application/fhir+json&_pretty=true", "Accept: text/xml").is(200, "{\n")
	b.get("http://elsewhere.example/fhir/metadata").is(421)
	for _, path := range []string{"", "T", "Patient/1", "MedicationRequest/$validate", "MedicationRequest/_history", "http://localhost/metadata"} {
		b.get(path).is(404)
	}
	if allowed := b.do(http.MethodDelete, "MedicationRequest/1", "").is(405, "cancel").Header().Get("Allow"); allowed != "GET, PUT" {
		t.Errorf("Allow is %q", allowed)
	}
	b.get("MedicationRequest?patient=ann", userHeader+": "+strings.Repeat("x", 256)).is(400, userHeader)
}

func TestTheReaderIsFromAHeaderOrElseTheCertificate(t *testing.T) {
	r := httptest.NewRequest(http.MethodGet, testBase, nil)
	want := func(by reader) {
		t.Helper()
		if got, err := readerOf(r, "search"); got != by || err != nil {
			t.Errorf("got %+v, %v; want %+v", got, err, by)
		}
	}
	want(reader{})
	r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: "ward-7"}}}}
	want(reader{"ward-7", "FHIR search"})
	r.Header.Set(userHeader, "pharmacist-12")
	r.Header.Set(purposeHeader, "admission")
	want(reader{"pharmacist-12", "admission"})
}
