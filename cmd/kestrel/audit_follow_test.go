package main

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/internal/auditwatch"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// enrolAuditor returns the profile of a key that has no other right.
func enrolAuditor(t *testing.T, c *setup.Consortium) string {
	dir := t.TempDir()
	check(t, setup.InitClient(dir, "watch"))
	kestrel(t, "", "consortium", "enrol", "--dir", filepath.Dir(filepath.Dir(c.Issued("watch"))), "--hospital", "regulator", "--rights", "auditor",
		filepath.Join(dir, setup.RequestFile)).exits(cli.ExitDone)
	check(t, setup.Deliver(c.Issued("watch"), dir))
	return filepath.Join(dir, setup.ProfileFile)
}

// A watching is a running `audit --follow`.
type watching struct {
	t    *testing.T
	stop func() int // returns the exit code

	mu      sync.Mutex
	status  auditwatch.Status
	metrics string
}

func startWatching(t *testing.T, args ...string) *watching {
	w := &watching{t: t}
	ctx, cancel := context.WithCancel(context.Background())
	r, out := io.Pipe()
	root := rootCommand()
	root.SetOut(out)
	root.SetErr(t.Output())
	var code int
	var running sync.WaitGroup
	running.Go(func() {
		defer out.Close()
		code = cli.Run(ctx, root, slices.Concat(args, []string{"--json", "--interval", "100ms", "--metrics", anyLoopbackPort}))
	})
	running.Go(func() {
		for lines := bufio.NewScanner(r); lines.Scan(); {
			var line struct {
				auditwatch.Status
				Metrics string
			}
			if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
				t.Error(err)
			}
			t.Log(lines.Text())
			w.mu.Lock()
			w.status, w.metrics = line.Status, w.metrics+line.Metrics
			w.mu.Unlock()
		}
	})
	w.stop = func() int {
		cancel()
		running.Wait()
		return code
	}
	t.Cleanup(func() { w.stop() })
	return w
}

func (w *watching) until(what string, done func(auditwatch.Status) bool) {
	w.t.Helper()
	await(w.t, what, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return done(w.status)
	})
}

func (w *watching) scrape() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	request, err := http.NewRequestWithContext(w.t.Context(), http.MethodGet, "http://"+w.metrics+"/metrics", nil)
	check(w.t, err)
	response, err := http.DefaultClient.Do(request)
	check(w.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(w.t, err)
	return string(text)
}

// watchesOnly returns a test for a whole copy, and answers from the named nodes alone.
func watchesOnly(names ...string) func(auditwatch.Status) bool {
	return func(s auditwatch.Status) bool {
		var heard []string
		for _, n := range s.Nodes {
			if n.Error == "" {
				heard = append(heard, n.Name)
			}
		}
		slices.Sort(heard)
		return s.Checked && s.Missing == 0 && slices.Equal(heard, names)
	}
}

func TestAnAuditorFollowsAClusterUntilNoFounderIsLeft(t *testing.T) {
	c, dir := startCluster(t, 3, 0), t.TempDir()
	profile := enrolAuditor(t, c.Consortium())
	args := []string{"audit", "--genesis", c.GenesisPath(), "--profile", profile, "--follow", "--keep", dir}
	w := startWatching(t, args...)
	c.run("warfarin\n", "append --key patient-4471").exits(cli.ExitDone)
	w.until("it has the log", watchesOnly("n1", "n2", "n3"))
	kestrel(t, "", "audit", "--genesis", c.GenesisPath(), "--profile", profile, "--timeout", "1m", "node:n2").exits(cli.ExitDone)
	for i, old := range []string{"n1", "n2", "n3"} {
		spare, err := c.Add(deadline(t))
		check(t, err)
		c.run("", "member replace "+old+"="+spare.Name).exits(cli.ExitDone)
		check(t, c.Kill(old))
		w.until("it finds "+spare.Name, watchesOnly([]string{"n2", "n3", "n4", "n5", "n6"}[i:i+3]...))
	}
	metrics := w.scrape()
	for _, path := range []string{"../../deploy/audit-alerts.yml", "../../docs/operate/audit.md"} {
		text, err := os.ReadFile(path)
		check(t, err)
		for _, name := range regexp.MustCompile(`kestrel_audit_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s names %s, which is not served", path, name)
			}
		}
	}
	if code := w.stop(); code != cli.ExitDone {
		t.Errorf("it ended with %d", code)
	}
	c.run("more\n", "append").exits(cli.ExitDone)
	check(t, c.Kill("n5"))
	c.run("", "read --fresh --node n4").exits(cli.ExitDone)
	w = startWatching(t, args...)
	w.until("it finds the cluster again", watchesOnly("n4", "n6"))
	await(t, "the copy alone proves the log", func() bool { // a new head may be waiting for its headers
		o := kestrel(t, "", "audit", "--json", "--genesis", c.GenesisPath(), dir)
		r, _ := o.audited()
		return o.code == cli.ExitDone && r.NextPosition == 2
	})
}

func TestAnAuditorThatFollowsFindsEachRealFork(t *testing.T) {
	for _, a := range forks.All() {
		if a.Name == "retired-liar" || a.Name == "across-anchors" {
			continue // they end with no node on one side
		}
		t.Run(a.Name, func(t *testing.T) {
			slowtest.MarkUnless(t, a.Name == "hidden-round")
			f := fork(t, a.Name)
			profile := enrolAuditor(t, f.Consortium())
			follow := func() {
				dir := t.TempDir()
				kestrel(t, "", "audit", "--genesis", f.GenesisPath(), "--profile", profile, "--follow", "--keep", dir, "--interval", "100ms").exits(cli.ExitFork)
				r, _ := kestrel(t, "", "audit", "--json", "--genesis", f.GenesisPath(), dir).exits(cli.ExitFork).audited()
				var named []string
				for _, finding := range r.Named {
					named = append(named, finding.Node)
				}
				if !r.Fork || !slices.Equal(slices.Compact(named), a.Liars) {
					t.Errorf("an audit of the copy gives %+v", r)
				}
			}
			follow()
			check(t, f.HealNetwork())
			for _, name := range f.Honest() {
				f.awaitAlarm(name)
			}
			check(t, f.StopLiars())
			follow() // from nodes that have halted
		})
	}
}

func TestAnAuditorsCopyConvictsAnErasedLiarAndOutlastsTheRecovery(t *testing.T) {
	f, dir, scripts := fork(t, "double-vote"), t.TempDir(), t.TempDir()
	hook := filepath.Join(scripts, "on alarm")
	check(t, os.Symlink("/bin/cat", hook))
	args := []string{"audit", "--genesis", f.GenesisPath(), "--profile", enrolAuditor(t, f.Consortium()), "--follow", "--keep", dir, "--on-alarm", hook}
	await(t, "both branches are on disk", func() bool {
		r, _ := kestrel(t, "", "audit", "--json", "--genesis", f.GenesisPath(), f.node("n2").DataDir, f.node("n3").DataDir).audited()
		return r.Fork
	})
	check(t, f.StopLiars())
	check(t, f.Erase("n1"))
	check(t, f.Pause("n2"))
	w := startWatching(t, append(args, "--timeout", "2s")...)
	w.until("it has one branch", func(s auditwatch.Status) bool { return s.Height > 0 && s.Missing == 0 && !s.Checked })
	w.stop()
	check(t, f.Kill("n3"))
	check(t, f.Resume("n2"))

	for range 2 { // a restart does not clear it
		o := kestrel(t, "", args...).exits(cli.ExitFork)
		var alarm auditwatch.Alarm
		check(t, json.NewDecoder(strings.NewReader(o.stderr)).Decode(&alarm)) // from the hook
		r, _ := kestrel(t, "", "verify", "--json", "--genesis", f.GenesisPath(), alarm.Proof).exits(cli.ExitDone).audited()
		if len(r.Named) == 0 || r.Named[0].Node != "n1" || !strings.Contains(o.stdout, "FORK") {
			t.Fatalf("it printed %q, and proved %+v", o.stdout, r)
		}
	}
	w = startWatching(t, append(args, "--keep-watching")...)
	w.until("it shows the fork", func(s auditwatch.Status) bool { return s.Forked })
	if metrics := w.scrape(); !strings.Contains(metrics, "\nkestrel_audit_fork 1\n") {
		t.Errorf("the metrics are %s", metrics)
	}
	check(t, f.Restart(deadline(t), "n3"))
	check(t, f.HealNetwork())
	f.awaitAlarm("n2")
	f.recover("n2")
	w.until("it follows the new era", func(s auditwatch.Status) bool { return s.Checked && s.Era == 1 && s.Missing == 0 && s.GivenUp > 0 })
}

func TestAuditRefusesFlagsThatDoNotGoTogether(t *testing.T) {
	for line, want := range map[string]string{
		"--follow":                          "keep",
		"--follow --keep d --report r.html": "report",
		"--metrics :0 source":               "needs --follow",
		"":                                  "at least 1",
	} {
		kestrel(t, "", strings.Fields("audit --genesis g "+line)...).exits(cli.ExitUsage, want)
	}
}
