package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
)

func TestDeploymentGuide(t *testing.T) { followGuide(t, "../../docs/operate/deployment.md") }

func TestEnrollingByHand(t *testing.T) { followGuide(t, "testdata/by-hand.md") }

// followGuide types a guide's commands, with a folder for each machine.
// A command that is shown waiting is left to wait, until its machine is next needed.
func followGuide(t *testing.T, path string) {
	root := t.TempDir()
	steps := readGuide(t, path, root)
	if len(steps) < 30 {
		t.Fatalf("found only %d commands in the guide", len(steps))
	}
	for _, s := range steps {
		if err := os.MkdirAll(filepath.Join(root, s.machine), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	waiting := map[string]func(){} // by machine: returns once the command that was left waiting there has ended
	for _, s := range steps {
		if finish := waiting[s.machine]; finish != nil {
			finish()
		}
		dir := filepath.Join(root, s.machine)
		if strings.HasPrefix(s.shows, "Waiting") {
			waiting[s.machine] = s.leaveWaiting(t, dir)
		} else {
			s.run(t, dir)
		}
	}
}

// A guideStep is one command, and words that the guide shows it printing.
type guideStep struct {
	machine, command, shows string
}

var (
	guideBlock   = regexp.MustCompile("(?s)```(console|toml)\n(.*?)```")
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
	for _, block := range guideBlock.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", ""), -1) {
		if block[1] == "toml" {
			steps = append(steps, guideStep{machine: "registrar", command: "cat >>consortium.toml <<'END'\n" + block[2] + "END"})
			continue
		}
		for line := range strings.Lines(block[2]) {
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
		out, err := s.shell(ctx, t, dir).CombinedOutput()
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

func (s guideStep) shell(ctx context.Context, t *testing.T, dir string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "sh", "-c", `kestrel() { "$0" "$@"; }; `+s.command, program(t))
	// The race detector would otherwise sleep for a second after every command.
	cmd.Dir, cmd.Env = dir, append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0")
	return cmd
}

// leaveWaiting returns once the command has printed what the guide shows. Its result requires the command to end well.
func (s guideStep) leaveWaiting(t *testing.T, dir string) (finish func()) {
	cmd := exec.CommandContext(deadline(t), program(t), strings.Fields(s.command)[1:]...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), asProgram+"=1", "GORACE=atexit_sleep_ms=0")
	pipe, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	progress := bufio.NewReader(pipe)
	finish = sync.OnceFunc(func() {
		rest, _ := io.ReadAll(progress)
		err := cmd.Wait()
		if err != nil {
			t.Errorf("%s$ %s\n%s\nended with %v", s.machine, s.command, rest, err)
		}
	})
	t.Cleanup(func() {
		if t.Failed() {
			_ = cmd.Process.Kill()
		}
		finish()
	})
	for shown := ""; !strings.Contains(shown, s.shows); {
		line, err := progress.ReadString('\n')
		shown += line
		if err != nil {
			t.Fatalf("%s$ %s\n%s\nand the guide shows %q", s.machine, s.command, shown, s.shows)
		}
	}
	return finish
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
