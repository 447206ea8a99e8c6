package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

func TestBenchSharesALogWithAnother(t *testing.T) {
	c := startCluster(t, 3, 0)
	c.run("an earlier entry\n", "append").exits(cli.ExitDone)
	history := filepath.Join(t.TempDir(), "history.jsonl")
	other := make(chan outcome, 1)
	go func() { other <- c.run("", "bench --rate 100 --duration 1s --clients 1 --node n2 --payload random") }()
	var r bench.Result
	c.run("", "bench --json --rate 300 --duration 1s --clients 2 --writers 500 --history "+history).decode(&r)
	if out := (<-other).exits(cli.ExitDone).stdout; !strings.Contains(out, "100 acknowledged") {
		t.Errorf("the other run printed:\n%s", out)
	}
	recorded, err := os.ReadFile(history)
	check(t, err)
	if appends := bytes.Count(recorded, []byte(`"op":"append"`)); r.Acked != 300 || appends != 300 {
		t.Errorf("%d appends acknowledged and %d recorded, want 300", r.Acked, appends)
	}

	c.run("", "bench --payload soup").exits(cli.ExitUsage, "--payload")
	check(t, c.Kill("n1"))
	check(t, c.Kill("n2"))
	c.run("", "bench --timeout 500ms").exits(cli.ExitLater)
}

func TestDemo(t *testing.T) {
	temp := t.TempDir()
	t.Setenv("TMPDIR", temp)
	story := kestrel(t, "", "demo").exits(cli.ExitDone).stdout
	for _, want := range []string{"position 0", "fresh read", "(the leader)", "took over", "released", "in place and in order", "n8 n9, led by", "lost state"} {
		if !strings.Contains(story, want) {
			t.Errorf("the demo does not say %q:\n%s", want, story)
		}
	}
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}
