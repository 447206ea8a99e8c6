package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

// fhirBridge starts a bridge whose address is its URL.
func (c cluster) fhirBridge(profile string, args ...string) *bridge {
	c.t.Helper()
	b := c.bridgeOf("fhir", profile, append(args, "--listen", anyLoopbackPort, "--system", "urn:nhs")...)
	var started struct{ URL string }
	check(c.t, b.lines.Decode(&started))
	b.address = started.URL
	return b
}

// fhirOrder takes more members, each after a comma.
func fhirOrder(patient, number, more string) string {
	return fmt.Sprintf(`{"resourceType":"MedicationRequest","status":"active","intent":"order","identifier":[{"system":"urn:orders","value":%q}],`+
		`"medicationCodeableConcept":{"text":"SECRET warfarin"},"subject":{"identifier":{"system":"urn:nhs","value":"SECRET-%s"}}%s}`, number, patient, more)
}

type fhirAnswer struct {
	status int // 0 if none came
	body   string
}

func callFHIR(ctx context.Context, web *http.Client, method, url, body, ifMatch string) fhirAnswer {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return fhirAnswer{body: err.Error()}
	}
	request.Header.Set("Content-Type", "application/fhir+json")
	if method == http.MethodPut { // the order may be another hospital's
		request.Header.Set("Kestrel-User", "nurse")
	}
	if ifMatch != "" {
		request.Header.Set("If-Match", ifMatch)
		request.Header.Set("Idempotency-Key", fmt.Sprintf("%x", sha256.Sum256([]byte(ifMatch+body))))
	}
	response, err := web.Do(request)
	if err != nil {
		return fhirAnswer{body: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return fhirAnswer{body: err.Error()}
	}
	return fhirAnswer{response.StatusCode, string(text)}
}

func TestFHIRWithAnOutsideClientAndValidator(t *testing.T) {
	t.Parallel()
	if exec.CommandContext(deadline(t), "node", "-e", `require.resolve("fhir"); require.resolve("fhir-kit-client")`).Run() != nil {
		t.Skip("needs node, with fhir and fhir-kit-client in NODE_PATH")
	}
	c := startCluster(t, 3, 0)
	south, err := c.ProfileFor("south")
	check(t, err)
	mllp := c.inbound(c.ProfilePath())
	mllp.answers(hl7Message("RAS^O17", "m1", "ann"), "\rMSA|AA|")
	urls := []string{c.fhirBridge(c.ProfilePath()).address, c.fhirBridge(south).address}
	if out, err := exec.CommandContext(deadline(t), "node", "testdata/fhir_client.cjs", urls[0], urls[1]).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	mllp.answers(hl7Message("RGV^O15", "m2", "ann", "ZKC|1"), "\rMSA|AE|", "\rZKW|1|")
	c.wantMessages(6)
}

// Two hospitals send the same orders, and then race to update each. Meanwhile their bridges are killed, and so is a node.
func TestFHIRWritesLandOnceWhileBridgesDie(t *testing.T) {
	t.Parallel()
	const orders, patients, kills = 48, 8, 4
	c := startCluster(t, 3, 0)
	south, err := c.ProfileFor("south")
	check(t, err)
	profiles := [2]string{c.ProfilePath(), south}
	var bridges [2]atomic.Pointer[bridge]
	for h, profile := range profiles {
		bridges[h].Store(c.fhirBridge(profile))
	}
	ctx, web := deadline(t), &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	settled := make(chan struct{}, 4*orders)
	insist := func(h int, method, path, body, ifMatch string) fhirAnswer {
		for {
			a := callFHIR(ctx, web, method, bridges[h].Load().address+"/MedicationRequest"+path, body, ifMatch)
			if a.status != 0 && a.status != http.StatusServiceUnavailable || ctx.Err() != nil {
				settled <- struct{}{}
				return a
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	var results [orders][2]struct {
		ID      string
		updated fhirAnswer
	}
	var senders sync.WaitGroup
	for i := range 2 * orders {
		senders.Go(func() {
			order, h := i/2, i%2
			patient, number, r := fmt.Sprint(order%patients), fmt.Sprint(order), &results[order][h]
			_ = json.Unmarshal([]byte(insist(h, http.MethodPost, "", fhirOrder(patient, number, ""), "").body), r) // with no id, the update fails
			change := fmt.Sprintf(`,"id":%q,"note":[{"text":"from %d"}]`, r.ID, h)
			r.updated = insist(h, http.MethodPut, "/"+r.ID, fhirOrder(patient, number, change), `W/"1"`)
		})
	}
	for kill := range kills {
		for range cap(settled) / (2 * kills) {
			<-settled
		}
		bridges[kill%2].Load().kill()
		if kill == 1 {
			check(t, c.Kill("n2"))
		}
		bridges[kill%2].Store(c.fhirBridge(profiles[kill%2]))
	}
	senders.Wait()
	for _, r := range results {
		won, lost := r[0].updated, r[1].updated
		if won.status != http.StatusOK {
			won, lost = lost, won
		}
		now := callFHIR(ctx, web, http.MethodGet, bridges[0].Load().address+"/MedicationRequest/"+r[0].ID, "", "")
		if r[0].ID != r[1].ID || won.status != http.StatusOK || lost.status != http.StatusPreconditionFailed || now != won {
			t.Fatalf("the two hospitals got %+v, and the order is now %+v", r, now)
		}
	}
	written := 0
	for e, err := range c.dialAs("south").Read(ctx, client.Query{Fresh: true}) {
		check(t, err)
		if text := string(e.Payload); !strings.HasPrefix(text, `kestrel-consumer/note {"kind":"claim"`) && text != `kestrel-consumer/note {"kind":"claimant"}` {
			written++
		}
	}
	if written != 2*orders {
		t.Errorf("the log has %d entries besides the claims of keys, want %d", written, 2*orders)
	}
}

func TestFHIRNeedsAClientCertificateBeyondLoopback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	c.run("", "bridge fhir").exits(cli.ExitUsage, "--listen")
	c.run("", "bridge fhir --listen 0.0.0.0:0 --system urn:nhs").exits(cli.ExitUsage, "not a loopback address")
	c.run("", "bridge fhir --listen :0 --system NHS").exits(cli.ExitUsage, "URI")

	file, pair := selfSigned(t)
	url := c.fhirBridge(c.ProfilePath(), "--tls-cert", file, "--tls-key", file, "--tls-ca", file).address
	roots := x509.NewCertPool()
	roots.AddCert(pair.Leaf)
	create := func(shown ...tls.Certificate) fhirAnswer {
		web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: shown}}}
		return callFHIR(deadline(t), web, http.MethodPost, url+"/MedicationRequest", fhirOrder("ann", "1", ""), "")
	}
	if stranger, known := create(), create(pair); stranger.status != 0 || known.status != http.StatusCreated {
		t.Errorf("a stranger got %+v, and a known client %+v", stranger, known)
	}
}

// selfSigned returns a certificate for both ends of a connection on loopback, and a file with it and its key.
func selfSigned(t *testing.T) (string, tls.Certificate) {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "ward"}, NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	file := filepath.Join(t.TempDir(), "ward.pem")
	check(t, os.WriteFile(file, text, 0o600))
	pair, err := tls.X509KeyPair(text, text)
	check(t, err)
	return file, pair
}

func TestFHIRGuide(t *testing.T) {
	runDocument(t, "docs/use/fhir.md", "/tmp/fhir", "\n201\n", "\n200\n", "\n412\n", "\n2 cancelled\n")
}

func TestNoBridgeGuessesWhichIdentifierTheHospitalsShare(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	// The address would be refused next, so no bridge runs on if the choice is not required.
	c.run("", "bridge mllp --listen 0.0.0.0:0").exits(cli.ExitUsage, "--authority", "--any-authority")
	c.run("", "bridge fhir --listen 0.0.0.0:0").exits(cli.ExitUsage, "--system", "--any-system")

	var started struct{ Listen, URL string }
	mllp := c.bridge(c.ProfilePath(), "--listen", anyLoopbackPort, "--any-authority")
	check(t, mllp.lines.Decode(&started))
	mllp.address = started.Listen
	wantAck(t, mllp.insist(hl7Message("RDE", "m1", "ann")), "\rMSA|AA|")
	check(t, c.bridgeOf("fhir", c.ProfilePath(), "--listen", anyLoopbackPort, "--any-system").lines.Decode(&started))
	found := callFHIR(deadline(t), http.DefaultClient, http.MethodGet, started.URL+"/MedicationRequest?patient=SECRET-77&partial=true", "", "")
	if !strings.Contains(found.body, "position 0 from") {
		t.Errorf("a search by the first identifier gets %+v", found)
	}
}
