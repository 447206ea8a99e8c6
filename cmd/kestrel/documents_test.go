package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// runDocument runs a document's shell blocks as one script, in which cluster is a dev
// cluster's folder. Lines that start with go or sudo are left out: kestrel is this program.
func runDocument(t *testing.T, path, cluster string, shows ...string) {
	runDocumentWithin(t, 2*time.Minute, path, cluster, shows...)
}

func runDocumentWithin(t *testing.T, limit time.Duration, path, cluster string, shows ...string) {
	t.Parallel()
	text, err := os.ReadFile(filepath.Join("../..", path))
	check(t, err)
	script, dir := "set -euxo pipefail\n", t.TempDir()
	for _, block := range shellBlock.FindAllStringSubmatch(string(text), -1) {
		script += regexp.MustCompile(`(?m)^(go|sudo) .*`).ReplaceAllString(block[1], "")
	}
	for _, tool := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil && strings.Contains(script, tool) {
			t.Skip("needs", tool)
		}
	}
	check(t, os.Mkdir(filepath.Join(dir, "bin"), 0o700))
	check(t, os.Symlink(program(t), filepath.Join(dir, "bin", "kestrel")))
	t.Cleanup(func() {
		if c, err := dev.Open(filepath.Join(dir, filepath.Base(cluster))); err == nil {
			check(t, c.Down())
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "bash", "-c", strings.ReplaceAll(script, cluster, filepath.Base(cluster)))
	cmd.Env = append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0", "no_proxy=*", "PATH="+filepath.Join(dir, "bin")+":"+os.Getenv("PATH"))
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", path, err, out[max(0, len(out)-4000):])
	}
	printed := regexp.MustCompile(`(?m)^\++ .*`).ReplaceAllString(string(out), "")
	for _, want := range shows {
		if !strings.Contains(printed, want) {
			t.Errorf("%s never printed %q:\n%s", path, want, out)
		}
	}
}

func TestReadme(t *testing.T) {
	runDocument(t, "README.md", "/tmp/log", "amoxicillin 500 mg", "You may switch off n2, n3.")
}

// The README's Go example leaves out the checks of errors, so one is put after each call.
func TestReadmeGoExample(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../../README.md")
	check(t, err)
	example := regexp.MustCompile(`(?m)^.*err := .*`).ReplaceAllString(string(goBlock.FindSubmatch(readme)[1]), "$0\nif err != nil { panic(err) }")
	source := filepath.Join(t.TempDir(), "main.go")
	check(t, os.WriteFile(source, []byte(`package main
import ("context"; "fmt"; "os"; "example.com/kestrel/client")
func main() {
ctx := context.Background()
`+example+"}"), 0o600))

	cmd := exec.CommandContext(t.Context(), "go", "run", source)
	cmd.Env = append(os.Environ(), "KESTREL_PROFILE="+startCluster(t, 3, 0).ProfilePath())
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.HasSuffix("\n"+string(out), "\n0 1\n") {
		t.Fatalf("want position 0 and one entry: %v\n%s", err, out)
	}
}

func TestCurlExamples(t *testing.T) {
	runDocument(t, "docs/use/api.md", "demo", "\n0\n", "\n1\n2\n", "by the entry at position 3", "\namoxicillin 500 mg\n", "\nn1 127.0.0.1:", `"healthy"`)
}

func TestRunbook(t *testing.T) {
	// Its drills come one after another, and mostly wait.
	runDocumentWithin(t, 3*time.Minute, "docs/operate/runbook.md", "drill", "kestrel member replace n1=n", "kestrel vouch n2 n3 n4 n5", "Vouched for n2, n3, n4, n5.", "\nfirst\nsecond\nthird\n",
		"FROM POSITION 1 ON MAY BE LOST", "OVERRIDDEN", "\nkept\nsent again\nfrom the archive\n", "Anchored round")
}

func TestCompletion(t *testing.T) {
	for _, shell := range []string{"bash", "zsh", "fish"} {
		if out := kestrel(t, "", "completion", shell).exits(0).stdout; !strings.Contains(out, "__complete") {
			t.Errorf("the script for %s is %.200q", shell, out)
		}
	}
	if out := kestrel(t, "", "__complete", "member", "rep").exits(0).stdout; !strings.HasPrefix(out, "replace\t") {
		t.Errorf("`member rep` completes to %q", out)
	}
}
