package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/tools/dev"
)

// TestDeploymentGuide types the guide's commands, with a folder for each machine.
func TestDeploymentGuide(t *testing.T) {
	root := t.TempDir()
	steps := readGuide(t, "../../docs/deployment.md", root)
	if len(steps) < 30 {
		t.Fatalf("found only %d commands in the guide", len(steps))
	}
	for _, s := range steps {
		if err := os.MkdirAll(filepath.Join(root, s.machine), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for _, s := range steps {
		s.run(t, filepath.Join(root, s.machine))
	}
}

// A guideStep is one command, and words that the guide shows it printing.
type guideStep struct {
	machine, command, shows string
}

var (
	consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)```")
	prompt       = regexp.MustCompile(`^(\w+)\$ (.*)`)
	guideAddress = regexp.MustCompile(`\w+\.example:\d+`)
	remotePath   = regexp.MustCompile(` (\w+):`)
)

// readGuide moves the guide's addresses to loopback, and its copying into one file system.
func readGuide(t *testing.T, path, root string) []guideStep {
	guide, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	named := slices.Compact(slices.Sorted(slices.Values(guideAddress.FindAllString(string(guide), -1))))
	local, err := dev.ReserveAddresses(root, len(named))
	if err != nil {
		t.Fatal(err)
	}
	text := guideAddress.ReplaceAllStringFunc(string(guide), func(a string) string { return local[slices.Index(named, a)] })

	var steps []guideStep
	for _, block := range consoleBlock.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", ""), -1) {
		for line := range strings.Lines(block[1]) {
			match := prompt.FindStringSubmatch(line)
			if match == nil {
				steps[len(steps)-1].shows += line
			} else if paths, ok := strings.CutPrefix(match[2], "scp"); ok {
				steps = append(steps, guideStep{machine: match[1], command: "cp" + remotePath.ReplaceAllString(paths, " ../$1/")})
			} else {
				steps = append(steps, guideStep{machine: match[1], command: match[2]})
			}
		}
	}
	return steps
}

func (s guideStep) run(t *testing.T, dir string) {
	if strings.HasPrefix(s.command, "kestrel node run") {
		s.startNode(t, dir)
		return
	}
	ctx := deadline(t)
	words := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	for {
		cmd := exec.CommandContext(ctx, "sh", "-c", `kestrel() { "$0" "$@"; }; `+s.command, program(t))
		// The race detector would otherwise sleep for a second after every command.
		cmd.Dir, cmd.Env = dir, append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0")
		out, err := cmd.CombinedOutput()
		if err == nil && strings.Contains(words(string(out)), words(s.shows)) {
			return
		}
		// Status is the one command that the guide says to repeat.
		if !strings.HasPrefix(s.command, "kestrel status") || ctx.Err() != nil {
			t.Fatalf("%s$ %s\n%s\nended with %v, and the guide shows %q", s.machine, s.command, out, err, s.shows)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s guideStep) startNode(t *testing.T, dir string) {
	var log strings.Builder
	node := exec.Command(program(t), strings.Fields(s.command)[1:]...)
	node.Dir, node.Stderr = dir, &log
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(node.Process.Signal(os.Interrupt), node.Wait()); err != nil || t.Failed() {
			t.Errorf("%s ended with %v:\n%s", s.machine, err, &log)
		}
	})
}

func program(t *testing.T) string {
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
