package main

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/console"
)

// secret is the payload, and the key, of entries that must show up nowhere else.
const secret = "patient-has-gout"

// An operation is an operator's day, on one cluster.
type operation struct {
	cluster
	console *console.Console
	said    []string // all that nodes have told anyone but readers
}

func TestAnOperatorsDay(t *testing.T) {
	o := &operation{cluster: startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Spares: 2, Archive: "file://" + t.TempDir(), DieWithParent: true})}
	profile, err := client.LoadProfile(o.ProfilePath())
	check(t, err)
	o.console, err = console.Start(deadline(t), anyLoopbackPort, profile, client.Options{})
	check(t, err)
	defer o.console.Close()
	for _, step := range []func(){o.monitor, o.renew, o.replaceAndLook, o.stopLeader, o.wantNoPayloads} {
		step()
	}
}

func (o *operation) member(name string) dev.Node {
	node, err := o.Node(name)
	check(o.t, err)
	return node
}

func (o *operation) get(url string) (int, string) {
	req, err := http.NewRequestWithContext(deadline(o.t), http.MethodGet, url, nil)
	check(o.t, err)
	res, err := http.DefaultClient.Do(req)
	check(o.t, err)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	check(o.t, err)
	o.said = append(o.said, string(body))
	return res.StatusCode, string(body)
}

func (o *operation) until(what string, done func() bool) {
	o.t.Helper()
	for ctx := deadline(o.t); !done(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			o.t.Fatalf("gave up waiting until %s; last heard: %.2000s", what, o.said[len(o.said)-1])
		}
	}
}

func (o *operation) statusUntil(what string, want func(*client.Status) bool) (s *client.Status) {
	o.t.Helper()
	o.until(what, func() bool {
		out := o.run("", "status --json")
		s = new(client.Status)
		out.decodeStatus(s)
		o.said = append(o.said, out.stdout)
		return want(s)
	})
	return s
}

func healthy(s *client.Status) bool { return s.Healthy && s.Tolerates == 1 }

func (o *operation) logOf(name string) string {
	log, err := os.ReadFile(o.member(name).LogFile)
	check(o.t, err)
	return string(log)
}

func (o *operation) monitor() {
	o.run(secret+"\n"+secret+"\n", "append --node n1 --writer w@0 --first-seq 1").exits(cli.ExitDone)
	o.said = append(o.said,
		o.run(secret+" and more\n", "append --node n1 --writer w@0 --first-seq 1").exits(cli.ExitUsage).stderr,
		o.run(strings.Repeat(secret, 1<<17)+"\n", "append").exits(cli.ExitUsage).stderr)
	url := o.member("n1").MetricsURL
	if _, metrics := o.get(url); !regexp.MustCompile(`(?s)refusals_total [1-9].*wait_seconds_count [2-9]`).MatchString(metrics) {
		o.t.Errorf("two receipts and a refusal are not in:\n%s", metrics)
	}
	if _, metrics := o.get(url); !regexp.MustCompile(`(?s)count{stage="flight"} [1-9].*count{stage="pack"} [1-9]`).MatchString(metrics) {
		o.t.Errorf("the stages of those appends are not in:\n%s", metrics)
	}
	for path, want := range map[string]int{"/healthz": 200, "/readyz": 200, "/debug/stages": 200, "/debug/stages?from=x": 400, "/debug/pprof/heap": 404} {
		o.until(path+" answers as it should", func() bool { got, _ := o.get(strings.TrimSuffix(url, "/metrics") + path); return got == want })
	}

	var named []string
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/operate/monitoring.md"} {
		text, err := os.ReadFile(path)
		check(o.t, err)
		named = append(named, regexp.MustCompile(`kestrel_\w+`).FindAllString(string(text), -1)...)
	}
	o.until("the leader has every metric that is documented or alerted on", func() bool {
		_, metrics := o.get(o.member(o.statusUntil("it is healthy", healthy).Leader).MetricsURL)
		return !slices.ContainsFunc(named, func(name string) bool { return !regexp.MustCompile(`\n` + name + `[ {_]`).MatchString(metrics) })
	})
}

// renew gives a spare, which the leader hears least from, a bad certificate and then a new one.
func (o *operation) renew() {
	node := o.member("n5")
	c, err := config.Load(node.Config)
	check(o.t, err)
	consortium, err := setup.Open(filepath.Join(filepath.Dir(o.ProfilePath()), "consortium"))
	check(o.t, err)
	issue := func(id enrol.Identity) *enrol.Grant {
		grant, err := consortium.Authority().Issue(id, "127.0.0.1")
		check(o.t, err)
		check(o.t, os.WriteFile(filepath.Join(filepath.Dir(node.Config), "certificate.pem"), enrol.EncodeCertificate(grant.Certificate), 0o600))
		return grant
	}
	wantShown := func(grant *enrol.Grant) {
		conn, err := (&tls.Dialer{Config: c.Credentials.ClientTLS()}).DialContext(deadline(o.t), "tcp", c.ClientAdvertise)
		check(o.t, err)
		defer conn.Close()
		if !conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Equal(grant.Certificate) || o.member("n5").PID != node.PID {
			o.t.Error("n5 shows the wrong certificate, or has restarted")
		}
	}
	complains := func(s *client.Status) bool {
		return strings.Contains(strings.Join(s.Problems, "\n"), "n5: it keeps its old certificate")
	}

	wrong := c.Credentials.Identity
	wrong.Hospital = "elsewhere"
	issue(wrong)
	o.statusUntil("the status shows n5's problem", complains)
	wantShown(&c.Credentials.Grant)
	wantShown(issue(c.Credentials.Identity))
	o.statusUntil("the problem is gone", func(s *client.Status) bool { return !complains(s) })
}

// replaceAndLook replaces a node that is down, and so can learn of its release only by being told.
func (o *operation) replaceAndLook() {
	o.until("the console has a sample", func() bool { _, view := o.get(o.console.URL + "view.json"); return strings.Contains(view, `"rate"`) })
	check(o.t, o.Kill("n1"))
	o.statusUntil("it advises a replacement", func(s *client.Status) bool {
		return s.Tolerates == 0 && strings.Contains(strings.Join(s.Advice, "\n"), "kestrel member replace n1=n4")
	})
	o.run("", "member replace n1=n4").exits(cli.ExitDone)
	o.run(secret+"\n", "append").exits(cli.ExitDone)
	check(o.t, o.Start(deadline(o.t), "n1"))
	url := o.member("n1").MetricsURL
	o.until("n1 knows that it is released", func() bool {
		code, why := o.get(strings.TrimSuffix(url, "metrics") + "readyz")
		return code == http.StatusServiceUnavailable && strings.Contains(why, "released")
	})
	if _, metrics := o.get(url); strings.Contains(metrics, "\nkestrel_next_position 3\n") {
		o.t.Error("a released node was given what was appended after its release")
	}
	actions := o.run("", "actions").exits(cli.ExitDone).stdout
	o.said = append(o.said, actions)
	actions = regexp.MustCompile(`(?m)^\S+  \(the cluster\): let acceptors drop .*\n`).ReplaceAllString(actions, "") // the latest trim may be anywhere
	if !regexp.MustCompile(`^20\S+  [a-z]\S*: replace n1=n4\n\S+  \(the cluster\): release n1; witnessed by n\d(, n\d)+\n$`).MatchString(actions) {
		o.t.Errorf("the actions are %q", actions)
	}

	for _, path := range []string{"view.json", "guess/view.json"} {
		if code, _ := o.get(regexp.MustCompile(`\w+/$`).ReplaceAllString(o.console.URL, path)); code != http.StatusForbidden {
			o.t.Errorf("/%s, without the secret, got %d", path, code)
		}
	}
	o.until("the console marks the replacement", func() bool {
		_, view := o.get(o.console.URL + "view.json")
		return strings.Contains(view, "n1 → n4") && strings.Contains(view, `"healthy":true`)
	})
	o.t.Run("browser", func(t *testing.T) {
		o.said = append(o.said, browse(t, o.console.URL, "It can take 1 more failure.", "replaced by n4", "n1 → n4", "<polyline", "3 of 3 acceptors hold"))
	})
}

func (o *operation) stopLeader() {
	for led := false; !led; { // the lead may pass on between the asking and the signal
		leader := o.statusUntil("it is healthy", healthy).Leader
		before := len(o.logOf(leader))
		check(o.t, o.Stop(leader))
		last := o.logOf(leader)[before:]
		if led = !strings.Contains(last, "led=false"); led && !strings.Contains(last, "handed_over=true") {
			o.t.Errorf("the leader stopped with:\n%s", last)
		}
		check(o.t, o.Start(deadline(o.t), leader))
	}
	o.statusUntil("it is healthy again", healthy)
}

func (o *operation) wantNoPayloads() {
	check(o.t, o.Down())
	for _, name := range []string{"n1", "n2", "n3", "n4", "n5"} {
		o.said = append(o.said, o.logOf(name))
	}
	all := strings.Join(o.said, "\n")
	forms := []string{secret, hex.EncodeToString([]byte(secret)), "112 97 116 105 101"}
	for shift := range 3 {
		forms = append(forms, base64.StdEncoding.EncodeToString([]byte(secret[shift:shift+12])))
	}
	for _, form := range forms {
		if i := strings.Index(all, form); i >= 0 {
			o.t.Errorf("a payload shows in: %.400s", all[max(0, i-200):])
		}
	}
}
