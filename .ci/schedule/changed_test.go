package main

import (
	"slices"
	"testing"
)

func TestAChangedFilePicksTheJobsOfItsNearestFolder(t *testing.T) {
	tests := []string{"TestX"}
	jobs := []*job{
		{name: "lint go", dir: "."},
		{name: "tests readme", dir: "."},
		{name: "race root", dir: ".", tests: tests},
		{name: "race archive", dir: "internal/archive", tests: tests},
		{name: "race upload", dir: "internal/archive/upload", tests: tests},
		{name: "python", dir: "python"},
	}
	for file, want := range map[string][]string{
		"internal/archive/upload/a.go":    {"lint go", "race upload"},
		"internal/archive/testdata/b.bin": {"lint go", "race archive"},
		"python/kestrel/c.py":             {"lint go", "python"},
		"docs/use/api.md":                 {"lint go", "race root"},
	} {
		var got []string
		for _, j := range jobsFor([]string{file}, jobs) {
			got = append(got, j.name)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s picks %q, want %q", file, got, want)
		}
	}
}
