package main

import (
	"bufio"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/sink"
	"example.com/kestrel/internal/tools/cli"
)

// instance starts a command that ends with its test, which fails if the command has logged anything about a patient.
func (c cluster) instance(line string) (*exec.Cmd, *json.Decoder) {
	c.t.Helper()
	cmd := exec.CommandContext(c.t.Context(), program(c.t), append(strings.Fields(line), "--json", "--profile", c.ProfilePath(), "--timeout", "1m")...)
	var log strings.Builder
	cmd.Env, cmd.Stderr = append(os.Environ(), asProgram+"=1"), &log
	out, err := cmd.StdoutPipe()
	check(c.t, err)
	check(c.t, cmd.Start())
	c.t.Cleanup(func() {
		_, _ = cmd.Process.Kill(), cmd.Wait()
		if c.t.Failed() || strings.Contains(log.String(), "SECRET") || strings.Contains(log.String(), "DATA RACE") {
			c.t.Errorf("the log of %s:\n%.6000s", line, &log)
		}
	})
	return cmd, json.NewDecoder(out)
}

// caughtUp waits until a consumer has saved that it has nothing left to deliver.
func (c cluster) caughtUp(name string) {
	c.t.Helper()
	await(c.t, "the consumer has caught up", func() bool {
		var status consumer.Status
		return json.Unmarshal([]byte(c.run("", "consume --status --json "+name).stdout), &status) == nil && status.Entries == 0
	})
}

// An inbox is a webhook that ignores the ids that it has had.
type inbox struct {
	mu    sync.Mutex
	posts []sink.Post
	eras  []string
}

func (in *inbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var post sink.Post
	if json.NewDecoder(r.Body).Decode(&post) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if !slices.ContainsFunc(in.posts, func(p sink.Post) bool { return p.ID == post.ID }) {
		in.posts = append(in.posts, post)
		in.eras = append(in.eras, r.Header.Get("Kestrel-Era"))
	}
}

func (in *inbox) has(t *testing.T, want string) {
	t.Helper()
	in.mu.Lock()
	defer in.mu.Unlock()
	var got []string
	for i, post := range in.posts {
		got = append(got, fmt.Sprintf("%s/%s", post.Payload, in.eras[i]))
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("the webhook has %v, want %s", got, want)
	}
}

func TestConsumeRefusesBadFlags(t *testing.T) {
	for line, words := range map[string]string{
		"a":                                              "give one of",
		"a --status --webhook http://localhost":          "give one of",
		"a/b --webhook http://localhost":                 "1 to 64 letters",
		"a --webhook localhost:80":                       "takes a URL",
		"a --webhook http://pharmacy.invalid":            "not encrypted",
		"a --webhook http://localhost --shards -1":       "1 to 256",
		"a --kafka localhost:1":                          "--topic",
		"a --kafka localhost --topic t":                  "HOST:PORT",
		"a --kafka localhost:1 --topic t --kafka-user u": "--secret-file",
	} {
		kestrel(t, "", strings.Fields("consume "+line)...).exits(cli.ExitUsage, words)
	}
}

func TestConsumeWithTheGuidesWebhook(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("needs python3")
	}
	c := startCluster(t, 1, 0)
	receiver := exec.CommandContext(deadline(t), "python3", "../../examples/webhook.py", "0")
	pipe, err := receiver.StdoutPipe()
	check(t, err)
	check(t, receiver.Start())
	defer func() { _, _ = receiver.Process.Kill(), receiver.Wait() }()
	var address string
	printed := bufio.NewReader(pipe)
	_, err = fmt.Fscanf(printed, "Listening at %s\n", &address)
	check(t, err)

	large := strings.Repeat("x", 1<<20)
	c.run("aspirin\n", "append --key SECRET-bob").exits(0)
	c.run("warfarin\n"+large+"\n", "append --key SECRET-ann").exits(0)
	command := "consume pharmacy --webhook " + address
	c.run("", command+" --hospital mercey").exits(cli.ExitUsage, "has no node")
	c.run("", "consume pharmacy --status").exits(cli.ExitUsage, "no consumer pharmacy")
	_, lines := c.instance(command + " --key SECRET-ann --key SECRET-cy --metrics 127.0.0.1:0")
	for _, want := range []string{"1 'SECRET-ann' b'warfarin'\n", "2 'SECRET-ann' b'" + large + "'\n"} {
		if got, err := printed.ReadString('\n'); got != want {
			t.Fatalf("the webhook printed %.100q, %v; want %.100q", got, err, want)
		}
	}
	var said struct {
		Metrics   string
		Delivered int
	}
	for said.Delivered < 2 {
		check(t, lines.Decode(&said))
	}
	request, err := http.NewRequestWithContext(deadline(t), http.MethodGet, "http://"+said.Metrics+"/metrics", nil)
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	if metrics, _ := io.ReadAll(response.Body); !strings.Contains(string(metrics), `kestrel_consumer_delivered_total{consumer="pharmacy"} 2`) {
		t.Errorf("the metrics are:\n%s", metrics)
	}
	c.run("", command).exits(cli.ExitUsage, "another filter")
}

func TestConsumeUsesTLSAndATokenAndFollowsNoRedirect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	var in inbox
	var redirect sync.Once
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		take := r.Method == http.MethodPost && r.Header.Get("Authorization") == "Bearer SECRET"
		redirect.Do(func() {
			take = false
			http.Redirect(w, r, "/login", http.StatusFound)
		})
		if take {
			in.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	ca, token := filepath.Join(t.TempDir(), "ca"), filepath.Join(t.TempDir(), "token")
	check(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	check(t, os.WriteFile(token, []byte("\ufeffSECRET\r\n"), 0o600))
	c.run("a\nb\n", "append").exits(0)
	c.instance("consume pharmacy --webhook " + server.URL + "/SECRET --tls-ca " + ca + " --secret-file " + token)
	c.caughtUp("pharmacy")
	in.has(t, "a/0 b/0")
}

// backup copies a cluster's disks. It returns a function that restores the log from them, in a new era.
func (c cluster) backup() (restore func()) {
	nodes, err := c.Nodes()
	check(c.t, err)
	copies := c.t.TempDir()
	up := func() { kestrel(c.t, "", "dev", "up", "--dir", filepath.Dir(c.ProfilePath())).exits(0) }
	check(c.t, c.Down())
	for _, n := range nodes {
		check(c.t, os.CopyFS(filepath.Join(copies, n.Name), os.DirFS(n.DataDir)))
	}
	up()
	return func() {
		check(c.t, c.Down())
		for _, n := range nodes {
			check(c.t, os.RemoveAll(n.DataDir))
			check(c.t, os.Rename(filepath.Join(copies, n.Name), n.DataDir))
		}
		kestrel(c.t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--dir", filepath.Dir(c.ProfilePath())).exits(0)
		up()
	}
}

func TestConsumersMissNothingOfARestoredLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	var in inbox
	server := httptest.NewServer(&in)
	t.Cleanup(server.Close)
	topic := startKafka(t)
	c.instance("consume pharmacy --webhook " + server.URL)
	c.instance("consume warehouse " + topic.flags())
	deliver := func(lines string) {
		c.run(lines, "append --key SECRET").exits(0)
		c.caughtUp("pharmacy")
		c.caughtUp("warehouse")
	}
	deliver("kept\n")
	restore := c.backup()
	deliver(strings.Repeat("lost\n", 30))
	restore()
	deliver("new\n")
	in.has(t, "kept/0 "+strings.Repeat("lost/0 ", 30)+"new/1")
	topic.has(map[string]string{"SECRET": "kept\n" + strings.Repeat("lost\n", 30) + "new\n"})
}

func TestAConsumerWithEvidenceOfAnAbandonedLogExits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	server := httptest.NewServer(new(inbox))
	t.Cleanup(server.Close)
	evidence := " --evidence " + filepath.Join(t.TempDir(), "bundle")
	restore := c.backup()
	c.run("lost\n", "append"+evidence).exits(0)
	restore()
	c.run("", "consume pharmacy --webhook "+server.URL+evidence).exits(cli.ExitFailed, "new era", "give a new one")
}

func TestAStartOfThePresentEraIsTakenByAProfileThatSawTheOldOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	var in inbox
	server := httptest.NewServer(&in)
	t.Cleanup(server.Close)
	restore := c.backup()
	c.run("lost\n", "append").exits(0)
	restore()
	other, err := c.ProfileFor("south")
	check(t, err)
	kestrel(t, "passed\nnew\n", "append", "--key", "SECRET", "--timeout", "2m", "--profile", other).exits(0)
	c.instance("consume pharmacy --from 1 --from-era 1 --webhook " + server.URL)
	c.caughtUp("pharmacy")
	in.has(t, "new/1")
}
