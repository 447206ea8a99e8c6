package main

import (
	"context"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// changedFiles lists the files that differ from where this branch left main, committed or not.
func changedFiles(ctx context.Context) ([]string, error) {
	var files []string
	for _, arguments := range [][]string{
		{"diff", "--name-only", "--no-renames", "-z", "--merge-base", "main"},
		{"ls-files", "--others", "--exclude-standard", "-z"},
	} {
		out, err := exec.CommandContext(ctx, "git", arguments...).Output()
		if err != nil {
			return nil, fmt.Errorf("git %s: %w", strings.Join(arguments, " "), err)
		}
		files = append(files, strings.FieldsFunc(string(out), func(r rune) bool { return r == 0 })...)
	}
	return files, nil
}

// jobsFor keeps the linters, and the jobs that run in the nearest folder with jobs at or above each file.
// So a page of the manual picks the root package, which checks its links. The packages that import a changed one are left out.
func jobsFor(files []string, jobs []*job) []*job {
	ownsFolder := func(j *job) bool { return j.dir != "." || len(j.tests) > 0 } // a command in the root is of the whole tree
	touched := map[string]bool{}
	for _, file := range files {
		dir := path.Dir(file)
		for dir != "." && !slices.ContainsFunc(jobs, func(j *job) bool { return j.dir == dir }) {
			dir = path.Dir(dir)
		}
		touched[dir] = true
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool {
		return j.step() != "lint" && (!ownsFolder(j) || !touched[j.dir])
	})
}
