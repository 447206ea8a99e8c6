package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/tools/cli"
)

// asProgram is an environment variable that makes the test binary be kestrel.
const asProgram = "KESTREL_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	forks.Divert()
	if os.Getenv(asProgram) != "" {
		main()
	}
	os.Exit(m.Run())
}

// An outcome is what one command line left behind.
type outcome struct {
	t              *testing.T
	code           int
	stdout, stderr string
}

// kestrel runs one command line with the given standard input.
func kestrel(t *testing.T, stdin string, args ...string) outcome {
	var stdout, stderr bytes.Buffer
	root := rootCommand()
	root.SetIn(strings.NewReader(stdin))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	return outcome{t, cli.Run(deadline(t), root, args), stdout.String(), stderr.String()}
}

// exits requires an exit code, and some words on standard error.
func (o outcome) exits(code int, words ...string) outcome {
	o.t.Helper()
	if o.code != code {
		o.t.Fatalf("exit code %d, want %d\n%.2000s%s", o.code, code, o.stdout, o.stderr)
	}
	for _, word := range words {
		if !strings.Contains(o.stderr, word) {
			o.t.Fatalf("standard error lacks %q:\n%s", word, o.stderr)
		}
	}
	return o
}

// prints requires all of standard output.
func (o outcome) prints(want string) {
	o.t.Helper()
	if o.stdout != want {
		o.t.Fatalf("printed %.300q, want %.300q\n%s", o.stdout, want, o.stderr)
	}
}

// decode requires success, and one object on standard output.
func (o outcome) decode(into any) {
	o.t.Helper()
	check(o.t, json.Unmarshal([]byte(o.exits(cli.ExitDone).stdout), into))
}

// decodeStatus requires a status on standard output, and the exit code that goes with it.
func (o outcome) decodeStatus(status *client.Status) {
	o.t.Helper()
	*status = client.Status{}
	if json.Unmarshal([]byte(o.stdout), status) != nil || status.Fresh {
		o.exits(cli.ExitDone)
	} else {
		o.exits(cli.ExitLater)
	}
}

// A cluster is real node processes that end with their test.
type cluster struct {
	*dev.Cluster
	t *testing.T
}

func startCluster(t *testing.T, acceptors, spares int) cluster {
	t.Helper()
	return startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: acceptors, Spares: spares, DieWithParent: true})
}

func startClusterWith(t *testing.T, options dev.Options) cluster {
	t.Helper()
	c, err := dev.Up(deadline(t), options)
	check(t, err)
	t.Cleanup(func() {
		nodes, _ := c.Nodes()
		for _, n := range nodes {
			if err := c.Kill(n.Name); err != nil {
				t.Error(err)
			}
			if log, _ := os.ReadFile(n.LogFile); t.Failed() {
				t.Logf("the end of the log of %s:\n%s", n.Name, log[max(0, len(log)-2000):])
			}
		}
	})
	return cluster{c, t}
}

// run runs a client command, with a timeout long enough for a busy machine unless it names its own.
func (c cluster) run(stdin, line string) outcome {
	args := append(strings.Fields(line), "--profile", c.ProfilePath())
	if !strings.Contains(line, "--timeout") {
		args = append(args, "--timeout", "1m")
	}
	return kestrel(c.t, stdin, args...)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// deadline bounds a wait that ends long before unless something is broken.
func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}
