package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. Mentioned in journal/checks/changed-tests-5.md.
var buildRelease = flag.Bool("release", false, "build a whole release, which takes minutes")

func TestRelease(t *testing.T) {
	if !*buildRelease {
		t.Skip("needs -release")
	}
	dir := t.TempDir()
	t.Setenv("TARGETS", "windows/amd64 darwin/arm64 linux/"+runtime.GOARCH) // one of each system
	if out, err := exec.CommandContext(t.Context(), "../../deploy/release", "1.2.3", filepath.Join(dir, "dist")).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	shows := func(script string, words ...string) {
		t.Helper()
		out := outsider(t, dir, "bash", "-euc", strings.ReplaceAll(script, "ARCH", runtime.GOARCH))
		for _, word := range words {
			if !strings.Contains(out, word) {
				t.Errorf("%s\nprinted no %q:\n%s", script, word, out)
			}
		}
	}
	shows(`cd dist; sha256sum --check SHA256SUMS`, "_windows_amd64.exe: OK", "_darwin_arm64: OK", ".deb: OK", ".image.tar: OK")
	shows(`mkdir -p root/etc root/var/lib/dpkg/{info,updates}; touch root/var/lib/dpkg/status
		dpkg --root="$PWD/root" --log=dpkg.log --force-not-root --force-script-chrootless --force-depends --install dist/kestrel_1.2.3_ARCH.deb
		root/usr/bin/kestrel version; cat root/etc/passwd root/usr/lib/systemd/system/kestrel{,-client@}.service; ls -R root/usr/share/kestrel`,
		"kestrel v1.2.3,", "Kestrel node:/var/lib/kestrel", "ExecStart=kestrel node run", "hl7-alerts.yml", "dashboard.json",
		"Kestrel clients:/var/lib/kestrel-client", "ExecStart=kestrel $COMMAND", "fhir.env")
	shows(`mkdir image files; tar -xf dist/kestrel_1.2.3_linux_ARCH.image.tar -C image
		for layer in $(jq -r '.[0].Layers[]' image/manifest.json); do tar -xf "image/$layer" -C files; done
		config=image/$(jq -r '.[0].Config' image/manifest.json)
		"files$(jq -r '.config.Entrypoint[0]' "$config")" version; jq .config.User "$config"`,
		"kestrel v1.2.3,", "65532:65532")
}

func TestEachQueryOfTheDashboardHasAnAnswer(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("needs prometheus")
	}
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../deploy/dashboard.json")
	check(t, err)
	check(t, json.Unmarshal(text, &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}

	// Prometheus scrapes as the guide says: at the client ports, as a monitor.
	c := startCluster(t, 3, 0)
	nodes, err := c.Nodes()
	check(t, err)
	var targets []string
	for _, n := range nodes {
		targets = append(targets, strings.TrimPrefix(n.ClientURL, "https://"))
	}
	dir := c.enrol("prometheus", "monitor")
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil, `scrape_configs:
  - job_name: kestrel
    scheme: https
    scrape_interval: 1s
    params: {probe: [now]}
    tls_config: {ca_file: root.pem, cert_file: certificate.pem, key_file: key.pem}
    static_configs: [{targets: [%s]}]
`, strings.Join(targets, ", ")), 0o600))
	port, err := new(net.ListenConfig).Listen(t.Context(), "tcp", anyLoopbackPort)
	check(t, err)
	check(t, port.Close())
	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+port.Addr().String())
	prometheus.Dir = dir
	check(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() }) // the test's context has killed it

	answered := func(query string) bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+port.Addr().String()+"/api/v1/query?query="+url.QueryEscape(query), nil)
		check(t, err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer func() { _ = response.Body.Close() }()
		var answer struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		err = json.NewDecoder(response.Body).Decode(&answer)
		return err == nil && len(answer.Data.Result) > 0 && answer.Data.Result[0].Value[1] != "NaN"
	}
	defer func() {
		if len(queries) > 0 {
			t.Logf("these have no answer: %q", queries)
		}
	}()
	await(t, "each query has an answer", func() bool {
		c.run("order\n", "append --node n1")
		queries = slices.DeleteFunc(queries, answered)
		return len(queries) == 0
	})
}
