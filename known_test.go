package kestrel_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheReadmeListsEachKnownBug(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	var tested []string
	declaration := regexp.MustCompile(`(?m)^func TestKnownBug(\w+)`)
	err = filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, found := range declaration.FindAllSubmatch(source, -1) {
			tested = append(tested, string(found[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range tested {
		if !strings.Contains(string(readme), "`"+name+"`") {
			t.Errorf("the README's known issues lack TestKnownBug%s", name)
		}
	}
	for _, row := range regexp.MustCompile("(?m)`([A-Z]\\w+)` \\|$").FindAllSubmatch(readme, -1) {
		if !slices.Contains(tested, string(row[1])) {
			t.Errorf("the README names TestKnownBug%s, and there is no such test", row[1])
		}
	}
}
