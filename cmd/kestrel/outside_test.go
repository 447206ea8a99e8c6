package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var goBlock = regexp.MustCompile("(?s)```go\n(.*?)```")

// TestAProgramOutsideTheRepository follows docs/use/go.md, with no network, and then builds again without the clone.
func TestAProgramOutsideTheRepository(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../../docs/use/go.md")
	check(t, err)
	repository, err := filepath.Abs("../..")
	check(t, err)
	root := t.TempDir()
	dir := filepath.Join(root, "pharmacy")
	check(t, os.Mkdir(dir, 0o700))
	check(t, os.Symlink(repository, filepath.Join(root, "kestrel")))
	check(t, os.WriteFile(filepath.Join(dir, "main.go"), goBlock.FindSubmatch(guide)[1], 0o600))

	script := "set -eux\n"
	for _, block := range shellBlock.FindAllStringSubmatch(string(guide), -1) {
		script += block[1]
	}
	script += "rm ../kestrel\ngo run .\n"
	cmd := exec.CommandContext(t.Context(), "bash", "-c", script)
	cmd.Dir = dir
	// With -trimpath, what is compiled in one temporary folder is found in the cache from the next.
	cmd.Env = append(os.Environ(), "KESTREL_PROFILE="+startCluster(t, 1, 0).ProfilePath(), "GOPROXY=off", "GOWORK=off", "GOFLAGS=-trimpath", "CGO_ENABLED=0")
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "ordered at position 0\n") || !strings.Contains(string(out), "ordered at position 1\n") {
		t.Fatalf("%v\n%s", err, out)
	}
}
