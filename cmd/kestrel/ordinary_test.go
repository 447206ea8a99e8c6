package main

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
)

// outsider runs a program that is not ours in a folder, and returns what it printed. It skips the test if there is none.
func outsider(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skip("needs", program)
	}
	cmd := exec.CommandContext(deadline(t), program, args...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "HOME="+dir, "no_proxy=*")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
	return string(out)
}

// twinClient speaks HTTP/2 with the P-256 twin in a folder.
func twinClient(t *testing.T, dir string) *http.Client {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, enrol.P256CertificateFile), filepath.Join(dir, enrol.P256KeyFile))
	check(t, err)
	root, err := enrol.ReadCertificate(filepath.Join(dir, "root.pem"))
	check(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(root)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	t.Cleanup(web.CloseIdleConnections)
	return web
}

func TestOrdinaryClients(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	n1, err := c.Node("n1")
	check(t, err)
	dir := c.enrol("ward", "writer,reader")
	keyStore := func(t *testing.T) {
		outsider(t, dir, "openssl", "pkcs12", "-export", "-inkey", enrol.P256KeyFile, "-in", enrol.P256CertificateFile, "-out", "client.p12", "-passout", "pass:secret")
	}

	t.Run("Java with no Ed25519", func(t *testing.T) {
		keyStore(t)
		source, err := filepath.Abs("testdata/Append.java")
		check(t, err)
		out := outsider(t, dir, "java", "-Djdk.tls.client.SignatureSchemes=ecdsa_secp256r1_sha256", source, n1.ClientURL, "client.p12", "secret", enrol.P256RootFile)
		if entry := c.run("", "read --fresh --json").stdout; !strings.Contains(entry, `"system":"ward"`) {
			t.Errorf("Java printed %s, and the log has %s", out, entry)
		}
	})

	t.Run("Chromium", func(t *testing.T) {
		keyStore(t)
		const store = "sql:.pki/nssdb"
		check(t, os.MkdirAll(filepath.Join(dir, ".pki/nssdb"), 0o700))
		outsider(t, dir, "certutil", "-d", store, "-N", "--empty-password")
		outsider(t, dir, "certutil", "-d", store, "-A", "-n", "root", "-t", "C,,", "-i", enrol.P256RootFile)
		outsider(t, dir, "pk12util", "-d", store, "-i", "client.p12", "-W", "secret")
		// A person would choose the certificate in a dialogue.
		const choose = `{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"*,*": {"setting": {"filters": [{}]}}}}}}}`
		check(t, os.MkdirAll(filepath.Join(dir, "browser/Default"), 0o700))
		check(t, os.WriteFile(filepath.Join(dir, "browser/Default/Preferences"), []byte(choose), 0o600))
		page := outsider(t, dir, "chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--disable-background-networking",
			"--disable-component-update", "--user-data-dir=browser", "--dump-dom", n1.ClientURL+"/metrics")
		if !strings.Contains(page, "kestrel_next_position") {
			t.Errorf("the page is:\n%.3000s", page)
		}
	})

	t.Run("gRPC reflection and health", func(t *testing.T) {
		web := twinClient(t, dir)
		stream := grpcreflect.NewClient(web, n1.ClientURL, connect.WithGRPC()).NewStream(deadline(t))
		defer func() { _, _ = stream.Close() }()
		services, err := stream.ListServices()
		if err != nil || !slices.Contains(services, api.LogName) {
			t.Fatalf("the services are %v, %v", services, err)
		}
		files, err := stream.FileContainingSymbol(api.LogName) // a second request on the one stream
		if err != nil || len(files) == 0 {
			t.Fatalf("the schema is %v, %v", files, err)
		}
		health := grpchealth.NewClient(web, n1.ClientURL, connect.WithGRPC())
		res, err := health.Check(deadline(t), &grpchealth.CheckRequest{Service: api.LogName})
		if err != nil || res.Status != grpchealth.StatusServing {
			t.Errorf("the health is %v, %v", res, err)
		}
	})

	// A twin has its key's rights and no more, through a gateway too, and is revoked with it. A node's twin opens nothing.
	gateway, err := c.AddGateway(deadline(t))
	check(t, err)
	call := func(web *http.Client, url, method string) string {
		request, err := http.NewRequestWithContext(deadline(t), http.MethodPost, url+"/kestrel.v1."+method, strings.NewReader("{}"))
		check(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := web.Do(request)
		if err != nil {
			return err.Error()
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		return response.Status + string(body)
	}
	web := twinClient(t, dir)
	await(t, "a read through the gateway", func() bool { return strings.HasPrefix(call(web, gateway.ClientURL, "Log/ReadPage"), "200") })
	if got := call(web, n1.ClientURL, "Admin/Actions"); !strings.HasPrefix(got, "403") {
		t.Errorf("an operator's call gave %s", got)
	}
	if got := call(twinClient(t, filepath.Dir(gateway.Config)), n1.ClientURL, "Log/Members"); strings.HasPrefix(got, "200") {
		t.Errorf("a node's twin got %s", got)
	}
	c.run("", "revoke "+filepath.Join(dir, "certificate.pem")).exits(cli.ExitDone)
	await(t, "the twin is revoked", func() bool { return strings.Contains(call(web, n1.ClientURL, "Log/ReadPage"), "revoked") })

	check(t, c.Stop("n2"))
	check(t, c.Stop("n3"))
	health := grpchealth.NewClient(twinClient(t, c.enrol("balancer", "monitor")), n1.ClientURL, connect.WithGRPC())
	await(t, "a node with no leader is not serving", func() bool {
		res, err := health.Check(deadline(t), &grpchealth.CheckRequest{})
		return err == nil && res.Status == grpchealth.StatusNotServing
	})
}
