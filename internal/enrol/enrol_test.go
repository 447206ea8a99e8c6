package enrol_test

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

var (
	node     = enrol.Identity{Name: "n1", Hospital: "mercy", Node: true}
	writer   = enrol.Identity{Name: "pharmacy", Hospital: "mercy", Writer: true}
	operator = enrol.Identity{Name: "ada", Hospital: "st-luke", Reader: true, Operator: true}
)

func TestCredentialsSurviveTheirFiles(t *testing.T) {
	authority := enroltest.Authority(t)
	for _, id := range []enrol.Identity{node, writer, operator} {
		made := enroltest.Credentials(t, authority, id)
		got, err := enrol.Load(enroltest.Save(t, made))
		if err != nil {
			t.Fatal(err)
		}
		if id.Key = made.Key; got.Identity != id || got.RootKey != authority.Key() {
			t.Errorf("loaded %+v, want %+v", got.Identity, id)
		}
		if enrolled := got.Enrolment != nil; enrolled != (id.Node || id.Operator) {
			t.Errorf("%s has an enrolment: %v", id.Name, enrolled)
		}
	}
}

func TestFilesThatDoNotGoTogetherAreRefused(t *testing.T) {
	authority := enroltest.Authority(t)
	ours := enroltest.Save(t, enroltest.Credentials(t, authority, node))
	twin := enroltest.Save(t, enroltest.Credentials(t, authority, node))
	foreign := enroltest.Save(t, enroltest.Credentials(t, enroltest.Authority(t), node))
	for says, spoil := range map[string]func(*enrol.Files){
		"for another key":      func(f *enrol.Files) { f.Key = twin.Key },
		"does not go with":     func(f *enrol.Files) { f.Enrolment = twin.Enrolment },
		"is not valid in":      func(f *enrol.Files) { f.Root = foreign.Root },
		"PEM PRIVATE KEY":      func(f *enrol.Files) { f.Key = f.Certificate },
		"is not an enrolment":  func(f *enrol.Files) { f.Enrolment = f.Root },
		"lacks an Ed25519 key": func(f *enrol.Files) { f.Certificate = f.Root },
	} {
		files := ours
		spoil(&files)
		if _, err := enrol.Load(files); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

func TestUnsoundIdentitiesAreNotIssued(t *testing.T) {
	authority := enroltest.Authority(t)
	for _, id := range []enrol.Identity{
		{Name: "n1", Hospital: "mercy"},
		{Name: "n1", Hospital: "mercy", Node: true, Operator: true},
		{Name: "../n1", Hospital: "mercy", Node: true},
		{Name: "n1", Node: true},
	} {
		if _, err := authority.Issue(id); err == nil {
			t.Errorf("issued %+v", id)
		}
	}
}

// serve answers each request with the name of whoever sent it.
func serve(t *testing.T, c *enrol.Credentials) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, _ := enrol.IdentityOf(r.TLS.PeerCertificates[0])
		_, _ = io.WriteString(w, id.Name)
	}))
	server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, c.ServerTLS()), log.New(io.Discard, "", 0)
	server.Start() // StartTLS would bring a certificate of its own
	t.Cleanup(server.Close)
	return "https://" + server.Listener.Addr().String()
}

func TestOnlyNodesServeAndOnlyTheEnrolledAreServed(t *testing.T) {
	authority, elsewhere := enroltest.Authority(t), enroltest.Authority(t)
	n1, pharmacy := enroltest.Credentials(t, authority, node), enroltest.Credentials(t, authority, writer)
	with := func(change func(*tls.Config)) *tls.Config {
		config := pharmacy.ClientTLS()
		change(config)
		return config
	}
	foreign := enroltest.Credentials(t, elsewhere, writer).ClientTLS().GetClientCertificate
	for name, c := range map[string]struct {
		server *enrol.Credentials
		client *tls.Config
		served bool
	}{
		"a writer at a node":     {n1, pharmacy.ClientTLS(), true},
		"a writer as the server": {enroltest.Credentials(t, authority, writer), pharmacy.ClientTLS(), false},
		"a foreign node":         {enroltest.Credentials(t, elsewhere, node), with(func(c *tls.Config) { c.GetClientCertificate = foreign }), false},
		"a foreign writer":       {n1, with(func(c *tls.Config) { c.GetClientCertificate = foreign }), false},
		"no certificate":         {n1, with(func(c *tls.Config) { c.GetClientCertificate = nil }), false},
		"TLS 1.2":                {n1, with(func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 }), false},
	} {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: c.client}}
		response, err := client.Get(serve(t, c.server))
		if err == nil {
			err = response.Body.Close()
		}
		if (err == nil) != c.served {
			t.Errorf("%s: got %v, want served to be %v", name, err, c.served)
		}
	}
}

func TestCurlCanUseTheFiles(t *testing.T) {
	if version, _ := exec.Command("curl", "--version").Output(); !bytes.Contains(version, []byte("OpenSSL")) {
		t.Skip("needs a curl that knows Ed25519")
	}
	authority := enroltest.Authority(t)
	url := serve(t, enroltest.Credentials(t, authority, node))
	files := enroltest.Save(t, enroltest.Credentials(t, authority, writer))
	out, err := exec.Command("curl", "-sS", "--noproxy", "*", "--cacert", files.Root, "--cert", files.Certificate, "--key", files.Key, url).CombinedOutput()
	if err != nil || string(out) != writer.Name {
		t.Errorf("curl: %v: %s", err, out)
	}
}

func sampleRequest(t testing.TB) []byte {
	request, err := enrol.NewRequest("n1", enrol.NewKey(), enrol.NewP256Key(), &enrol.NodeRequest{Incarnation: 7, PeerAddress: "a:1", ClientAddress: "b:2"})
	if err != nil {
		t.Fatal(err)
	}
	data, err := json.Marshal(request)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestARequestCannotBeAltered(t *testing.T) {
	good := sampleRequest(t)
	if _, err := enrol.ParseRequest(good); err != nil {
		t.Fatal(err)
	}
	for old, altered := range map[string]string{`"n1"`: `"n2"`, `"7"`: `"8"`, `"a:1"`: `"a:3"`, `"b:2"`: `"c:2"`, `"node"`: `"other"`, `"p256_key":"B`: `"p256_key":"C`} {
		if _, err := enrol.ParseRequest(bytes.Replace(good, []byte(old), []byte(altered), 1)); err == nil {
			t.Errorf("the request still passes with %s for %s", altered, old)
		}
	}
}

func TestAKeyThatAnyoneCanSignForIsRefused(t *testing.T) {
	zeros, ones := strings.Repeat("00", 30), strings.Repeat("ff", 30)
	for _, key := range []string{
		"01" + zeros + "00", "ee" + ones + "7f", // order 1, and its other spelling
		"ec" + ones + "7f",                       // order 2
		"00" + zeros + "00", "00" + zeros + "80", // order 4
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", // order 8
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
	} {
		_, err := enrol.ParseRequest([]byte(`{"name": "n1", "key": "` + key + `"}`))
		if err == nil || !strings.Contains(err.Error(), "anyone can sign for") {
			t.Errorf("key %s: got %v", key, err)
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add(sampleRequest(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := enrol.ParseRequest(data); err == nil && r.Name != "n1" {
			t.Errorf("accepted a request for %q that nobody signed", r.Name)
		}
	})
}
