package server_test

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"maps"
	"net/http"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

// adding is a transport that puts more in each request's header.
type adding struct {
	http.RoundTripper
	header http.Header
}

func (a adding) RoundTrip(r *http.Request) (*http.Response, error) {
	maps.Copy(r.Header, a.header)
	return a.RoundTripper.RoundTrip(r)
}

// posing returns the front's key, as it passes on calls that it says are a client's.
func (f *front) posing(as *enrol.Credentials) *caller {
	c := f.with(f.credentials, true)
	c.http.Transport = adding{c.http.Transport, http.Header{"Kestrel-Client": {base64.StdEncoding.EncodeToString(as.Certificate.Raw)}}}
	return c
}

// A certificate is no secret, so any node could otherwise have the victim's own node sign a forged order.
func TestNoNodeSignsForACallThatWasPassedOn(t *testing.T) {
	f := start(t).front()
	victim := f.system("north")
	for _, method := range []string{"Log/Append", "Log/AppendBatch", "Log/AppendStream"} {
		f.posing(victim.credentials).post(method, order(1, "forged"), 403, "on its own connection")
	}
	victim.post("Log/Append", order(1, "one"), 200, `"position":"0"`)
}

// A made-up hospital would have a share and limits of its own, which are never forgotten.
func TestANodeCanMakeUpNoHospitalAndNoRight(t *testing.T) {
	f := start(t).front()
	madeUp := enroltest.Credentials(t, enroltest.Authority(t), enrol.Identity{Name: "x", Hospital: "nowhere", Writer: true})
	f.posing(madeUp).post("Log/LastSequence", `{"writer":"w"}`, 400, "names no client")
	operator := f.as(enrol.Identity{Operator: true}, true).credentials
	f.posing(operator).post("Log/LastSequence", `{"writer":"w"}`, 403, "a writer")
	f.posing(operator).post("Admin/Actions", `{}`, 403, "an operator")
}

func TestPlainJSONAppendsOnlyAtItsOwnHospital(t *testing.T) {
	f := start(t).front()
	atFront := func(c *caller) *caller { return (&node{T: t, url: f.address}).with(c.credentials, false) }
	north, south := f.system("north"), f.system("south")
	f.checkReceipt(atFront(north).post("Log/Append", order(1, "one"), 200), "one")
	north.post("Log/Append", order(1, "one"), 200, `"position":"0"`)
	atFront(south).post("Log/Append", order(1, "one"), 403, "REASON_OTHER_HOSPITAL")
	south.post("Log/Append", order(1, "one"), 403, "REASON_OTHER_HOSPITAL")
	atFront(south).post("Log/ReadPage", `{}`, 200)
}

// Only one node's clock says so, and the caller may have a newer certificate.
func TestAPassedOnCertificateThatIsOutOfDateIsNoFinalRefusal(t *testing.T) {
	f := start(t).front()
	for _, shift := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		template := *f.system("north").credentials.Certificate
		template.NotBefore = time.Now().Add(shift)
		template.NotAfter = template.NotBefore.Add(time.Hour)
		der, err := x509.CreateCertificate(rand.Reader, &template, f.authority.Root, template.PublicKey, f.authority.PrivateKey)
		f.must(err)
		shown := &enrol.Credentials{Grant: enrol.Grant{Certificate: &x509.Certificate{Raw: der}}}
		f.posing(shown).post("Log/LastSequence", `{"writer":"w"}`, http.StatusServiceUnavailable, "by the clock of n1")
	}
}
