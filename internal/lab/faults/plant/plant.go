// Package plant builds nodes with known bugs, to show that the checks can fail.
// A bug is a few replacements in the source, which the compiler gets as an overlay:
// the tree is not touched, and no shipped program can hold one.
package plant

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const module = "example.com/kestrel"

// A Bug is one way to break a promise.
type Bug struct {
	Name     string
	Breaks   string // what a client may then see
	Exposure string // the faults that bring it out

	edits []edit
}

// An edit replaces text that occurs once in a file.
type edit struct{ file, old, new string }

// All lists the bugs.
func All() []Bug { return slices.Clone(bugs) }

// Build compiles a node with the named bug. The working folder must be inside this module.
func Build(ctx context.Context, name, binary string) error {
	at := slices.IndexFunc(bugs, func(b Bug) bool { return b.Name == name })
	if at < 0 {
		var names []string
		for _, b := range bugs {
			names = append(names, b.Name)
		}
		return fmt.Errorf("there is no bug %q: choose from %s", name, strings.Join(names, ", "))
	}
	dir, err := os.MkdirTemp("", "kestrel-plant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := bugs[at].writeOverlay(ctx, dir)
	if err != nil {
		return err
	}
	_, err = goCommand(ctx, "build", "-overlay", overlay, "-o", binary, module+"/internal/lab/faults/labnode")
	return err
}

func (b Bug) writeOverlay(ctx context.Context, dir string) (path string, err error) {
	sources, err := b.sources(ctx)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for file, source := range sources {
		replace[file] = filepath.Join(dir, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[file], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	data, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, data, 0o600)
}

// sources returns the edited text of each file, by path.
func (b Bug) sources(ctx context.Context) (map[string]string, error) {
	root, err := goCommand(ctx, "list", "-m", "-f", "{{.Dir}}", module)
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	for _, e := range b.edits {
		path := filepath.Join(root, e.file)
		if _, ok := sources[path]; !ok {
			data, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(data)
		}
		if count := strings.Count(sources[path], e.old); count != 1 {
			return nil, fmt.Errorf("the bug %s no longer applies, and needs rewriting: %s has %q %d times", b.Name, e.file, e.old, count)
		}
		sources[path] = strings.Replace(sources[path], e.old, e.new, 1)
	}
	return sources, nil
}

func goCommand(ctx context.Context, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s, which must run inside the source tree: %w\n%s", args[0], err, &complaints)
	}
	return strings.TrimSpace(string(out)), nil
}
