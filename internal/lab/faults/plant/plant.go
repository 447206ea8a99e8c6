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

// Module is the prefix of every package of the tree.
const Module = "example.com/kestrel"

// A Bug is one way to break a promise.
type Bug struct {
	Name     string
	Breaks   string // what a client may then see
	Exposure string // the faults that bring it out

	edits []Edit
}

// An Edit replaces text that occurs once in a file, whose path starts at the root of the tree.
type Edit struct{ File, Old, New string }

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
	if err := Go(ctx, bugs[at].edits, "build", "-o", binary, Module+"/internal/lab/faults/labnode"); err != nil {
		return fmt.Errorf("the bug %s: %w", name, err)
	}
	return nil
}

// Go runs a subcommand of the go tool, such as build or test, on the source with the edits made.
func Go(ctx context.Context, edits []Edit, subcommand string, args ...string) error {
	dir, err := os.MkdirTemp("", "kestrel-plant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(ctx, edits, dir)
	if err != nil {
		return err
	}
	_, err = goCommand(ctx, append([]string{subcommand, "-overlay", overlay}, args...)...)
	return err
}

// Root returns the folder of the source tree.
func Root(ctx context.Context) (string, error) {
	return goCommand(ctx, "list", "-m", "-f", "{{.Dir}}", Module)
}

// Applies returns an error if the source has changed so that an edit can no longer be made.
func Applies(ctx context.Context, edits []Edit) error {
	_, err := editedSources(ctx, edits)
	return err
}

func writeOverlay(ctx context.Context, edits []Edit, dir string) (path string, err error) {
	sources, err := editedSources(ctx, edits)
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

// editedSources returns the edited text of each file, by path.
func editedSources(ctx context.Context, edits []Edit) (map[string]string, error) {
	root, err := Root(ctx)
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	for _, e := range edits {
		path := filepath.Join(root, e.File)
		if _, ok := sources[path]; !ok {
			data, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(data)
		}
		if count := strings.Count(sources[path], e.Old); count != 1 {
			return nil, fmt.Errorf("an edit no longer applies, and needs rewriting: %s has %q %d times", e.File, e.Old, count)
		}
		sources[path] = strings.Replace(sources[path], e.Old, e.New, 1)
	}
	return sources, nil
}

func goCommand(ctx context.Context, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s, which must run inside the source tree: %w\n%s%s", args[0], err, &complaints, out)
	}
	return strings.TrimSpace(string(out)), nil
}
