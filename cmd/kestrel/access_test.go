package main

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// enrol gives a new client of the first hospital some rights, as the deployment guide does, and returns its folder.
func (c cluster) enrol(name, rights string) string {
	dir, consortium := filepath.Join(c.t.TempDir(), name), filepath.Join(filepath.Dir(c.ProfilePath()), "consortium")
	kestrel(c.t, "", "profile", "init", "--dir", dir, "--name", name).exits(cli.ExitDone)
	wholeLog := "--whole-log=" + strconv.FormatBool(!strings.Contains(rights, "scoped"))
	kestrel(c.t, "", "consortium", "enrol", "--dir", consortium, "--hospital", "hospital-01", "--rights", rights, wholeLog, filepath.Join(dir, setup.RequestFile)).exits(cli.ExitDone)
	check(c.t, setup.Deliver(filepath.Join(consortium, "issued", name), dir))
	return dir
}

func TestTheRecordOfAccessAndAMonitor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	n1, err := c.Node("n1")
	check(t, err)
	settings, err := os.ReadFile(n1.Config)
	check(t, err)
	check(t, c.Stop("n1"))
	check(t, os.WriteFile(n1.Config, []byte(strings.Replace(string(settings), `file = ""`, `file = "access.jsonl"`, 1)), 0o600))
	check(t, c.Start(deadline(t), "n1"))
	south, err := c.ProfileFor("south")
	check(t, err)

	c.run("SECRET a\nSECRET b\nSECRET c\n", "append --key ann --node n1").exits(cli.ExitDone)
	kestrel(t, "SECRET d\n", "append", "--node", "n1", "--timeout", "1m", "--profile", south).exits(cli.ExitDone)
	c.run("", "lookup ann --fresh --node n1").exits(cli.ExitDone)
	c.run("", "read --from 1 --limit 2 --node n1").exits(cli.ExitDone)
	_, err = c.callN1(c.ProfilePath()).ReadPage(deadline(t), &api.ReadRequest{Spans: true, Outlined: &api.Filter{Key: "bea"}})
	check(t, err)
	c.run("", "actions --node n1").exits(cli.ExitDone)

	dir := c.enrol("grafana", "monitor")
	asMonitor := func(line string) outcome {
		return kestrel(t, "x\n", append(strings.Fields(line), "--timeout", "1m", "--profile", filepath.Join(dir, setup.ProfileFile))...)
	}
	asMonitor("status --json").exits(cli.ExitDone)
	for _, line := range []string{"read", "lookup ann", "append", "actions"} {
		asMonitor(line).exits(cli.ExitFailed, "denied")
	}
	// The commands refuse some of those themselves, so the node is asked directly.
	credentials, err := enrol.Load(enrol.Files{Root: filepath.Join(dir, "root.pem"), Certificate: filepath.Join(dir, "certificate.pem"), Key: filepath.Join(dir, "key.pem")})
	check(t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.ClientTLS()}}
	defer web.CloseIdleConnections()
	for path, want := range map[string]int{
		"/metrics": 200, "/readyz": 200, "/debug/pprof/heap": 403,
		"/kestrel.v1.Log/ReadPage": 403, "/kestrel.v1.Log/Lookup": 403, "/kestrel.v1.Log/Receipt": 403, "/kestrel.v1.Log/Append": 403, "/kestrel.v1.Log/Evidence": 403,
	} {
		request, err := http.NewRequestWithContext(deadline(t), http.MethodGet, n1.ClientURL+path, nil)
		check(t, err)
		response, err := web.Do(request)
		check(t, err)
		check(t, response.Body.Close())
		if response.StatusCode != want {
			t.Errorf("%s gave a monitor %d, want %d", path, response.StatusCode, want)
		}
	}

	check(t, c.Stop("n1")) // which writes the last second's
	record, err := os.ReadFile(filepath.Join(filepath.Dir(n1.Config), "access.jsonl"))
	check(t, err)
	for _, want := range []string{
		`"node":"n1","hospital":"hospital-01","name":"dev","action":"write","call":"Log/AppendStream","address":"127.0.0.1",.*"count":[1-9]`,
		`"hospital":"south",.*"action":"write"`,
		`"name":"dev","action":"read","call":"Log/Lookup",.*"key":"ann","from":0,"next":4,`,
		`"name":"dev","action":"read","call":"Log/Read",.*"from":1,"next":3,`,
		`"name":"dev","action":"read","call":"Log/ReadPage",.*"key":"bea",`,
		`"name":"dev","action":"admin","call":"Admin/Actions"`,
		`"name":"grafana","action":"denied","call":"Log/ReadPage"`,
	} {
		if !regexp.MustCompile(want).Match(record) {
			t.Errorf("the record lacks %s", want)
		}
	}
	if t.Failed() || regexp.MustCompile(`SECRET|U0VDUkVU|"grafana","action":"(read|write|admin)`).Match(record) {
		t.Errorf("the record is:\n%s", record)
	}
}

// One search costs most of a key's burst of calls, so the next one waits. That is no reason to shut the key out.
func TestAskingWhoWasGivenSeveralPatientsIsNotNoise(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.run("warfarin\n", "append --key ann").exits(cli.ExitDone)
	for _, patient := range []string{"ann", "bob", "cy", "di"} {
		c.run("", "access --key "+patient).exits(cli.ExitDone)
	}
	status := c.run("", "status")
	if !strings.Contains(status.stdout, "Leader") || strings.Contains(status.stdout, "shut-out") {
		t.Errorf("the status is:\n%s", status.stdout)
	}
}
