package server_test

import (
	"encoding/base64"
	"maps"
	"net/http"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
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

func (n *node) delegation(from *enrol.Credentials, to ledger.Key, lasts time.Duration) string {
	d := ledger.Delegation{Until: uint64(time.Now().Add(lasts).Unix())}.Sign(n.leader.ID, to, from.PrivateKey)
	return base64.StdEncoding.EncodeToString(ledger.Marshal(d))
}

// posing returns the front's key, as it passes on calls that it says are a client's.
func (f *front) posing(as *enrol.Credentials, delegation string) *caller {
	c := f.with(f.credentials, true)
	c.http.Transport = adding{c.http.Transport, http.Header{
		"Kestrel-Client": {base64.StdEncoding.EncodeToString(as.Certificate.Raw)}, api.DelegationHeader: {delegation},
	}}
	return c
}

func TestANodeWritesAsAnotherHospitalOnlyWithItsDelegation(t *testing.T) {
	f := start(t).front()
	victim, own, self := f.system("south").credentials, f.system("north").credentials, f.credentials.Key
	for _, delegation := range []string{"", "junk", f.delegation(victim, f.key(1), time.Hour), f.delegation(own, self, time.Hour)} {
		f.posing(victim, delegation).post("Log/Append", order(1, "one"), 403, "REASON_UNDELEGATED")
	}
	f.posing(victim, f.delegation(victim, self, -time.Minute)).post("Log/Append", order(1, "one"), 503, "run out")
	f.posing(victim, f.delegation(victim, self, time.Hour)).post("Log/Append", order(1, "one"), 200, `"position":"0"`)
	f.posing(own, "").post("Log/Append", order(1, "one"), 200, `"position":"1"`)
}

// A made-up hospital would have a share and limits of its own, which are never forgotten.
func TestANodeCanMakeUpNoHospitalAndNoRight(t *testing.T) {
	f := start(t).front()
	madeUp := enroltest.Credentials(t, enroltest.Authority(t), enrol.Identity{Name: "x", Hospital: "nowhere", Writer: true})
	f.posing(madeUp, f.delegation(madeUp, f.credentials.Key, time.Hour)).post("Log/Append", order(1, "one"), 400, "names no client")
	operator := f.as(enrol.Identity{Operator: true}, true).credentials
	f.posing(operator, "").post("Log/Append", order(1, "one"), 403, "a writer")
	f.posing(operator, "").post("Admin/Actions", `{}`, 403, "an operator")
}

func TestAStreamEndsWithItsDelegation(t *testing.T) {
	f := start(t).front()
	victim := f.system("south").credentials
	stream, err := f.posing(victim, f.delegation(victim, f.credentials.Key, 2*time.Second)).log.AppendStream(t.Context())
	for f.must(err); err == nil; {
		_, err = stream.Receive()
	}
	f.wantReason(err, api.Reason_REASON_OUTCOME_UNKNOWN)
}

func TestPlainJSONNeedsNoDelegationAtItsOwnHospitalOrAnAcceptor(t *testing.T) {
	f := start(t).front()
	atFront := func(c *caller) *caller { return (&node{T: t, url: f.address}).with(c.credentials, false) }
	north, south := f.system("north"), f.system("south")
	atFront(north).post("Log/Append", order(1, "one"), 200)
	atFront(south).post("Log/Append", order(1, "one"), 403, "at an acceptor")
	south.post("Log/Append", order(1, "one"), 200)
	atFront(south).post("Log/ReadPage", `{}`, 200)
}
