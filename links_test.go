package kestrel_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"unicode/utf8"
)

var (
	// notSource matches what builds and tools leave in a clone: what git ignores, and hidden files other than CI's.
	notSource = regexp.MustCompile(`^(bin|dist|python/build)$|(^|/)(__pycache__|[^/]*\.(egg-info|test|prof)|\.[^/]+)$`)
	codeBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	// notInAnchor matches what a heading loses in its anchor: links' targets, and punctuation.
	notInAnchor = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
)

const (
	markdownLink = `\]\(([^)\s]+)\)`
	namedPage    = `\b((?:docs|journal)/[\w/-]+\.(?:md|png|svg|jsonl)(?:#[\w-]+)?)`
)

// textFiles returns the text of each of the repository's source files, by path.
func textFiles(t *testing.T) map[string]string { return readText(t, os.DirFS(".")) }

func readText(t *testing.T, tree fs.FS) map[string]string {
	files := map[string]string{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		skipped := name != "." && name != ".ci" && notSource.MatchString(name)
		if err == nil && skipped && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || skipped || !entry.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(tree, name)
		if utf8.Valid(data) {
			files[name] = string(data)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// anchors returns the anchors that GitHub gives a page's headings.
func anchors(page string) (all []string) {
	seen := map[string]int{}
	for _, heading := range matches(`(?m)^#+ +(.*\S)`, codeBlock.ReplaceAllString(page, "")) {
		anchor := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
		if repeats := seen[anchor]; repeats > 0 {
			all = append(all, fmt.Sprint(anchor, "-", repeats))
		} else {
			all = append(all, anchor)
		}
		seen[anchor]++
	}
	return all
}

// targets returns what a file points at, as paths from the root, each with its anchor if it has one.
func targets(name, text string) (found []string) {
	if strings.HasSuffix(name, ".md") {
		prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
		for _, link := range matches(markdownLink, prose) {
			if strings.HasPrefix(link, "#") {
				found = append(found, name+link)
			} else if !strings.Contains(link, ":") {
				found = append(found, path.Join(path.Dir(name), link))
			}
		}
	}
	// The journal's prose may name pages that are gone.
	if !strings.HasPrefix(name, "journal/") {
		found = append(found, matches(namedPage, text)...)
	}
	return found
}

func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	files := readText(t, tree)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		for _, target := range slices.Compact(slices.Sorted(slices.Values(targets(name, files[name])))) {
			file, anchor, hasAnchor := strings.Cut(target, "#")
			if _, err := fs.Stat(tree, path.Clean(file)); err != nil {
				broken = append(broken, name+": no file "+file)
			} else if hasAnchor && !slices.Contains(anchors(files[file]), anchor) {
				broken = append(broken, name+": no heading "+target)
			}
		}
	}
	return broken
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS(".")) {
		t.Error(broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const docs = "docs" + "/" // in two parts, or the test above would follow these paths
	got := brokenLinks(t, fstest.MapFS{
		docs + "a.md": {Data: []byte("# A\n## `Two`, [words](b.md)\n## A\n```\n# Code\n[x](fenced.md)\n```\n[x](#a-1) [x](#code) `[x](quoted.md)`")},
		docs + "b.md": {Data: []byte("[x](a.md#two-words) [x](a.md#three) [x](c.md) [x](..) [x](https://example.com/c.md)")},
		".ci/run":     {Data: []byte("# See " + docs + "a.md#a and " + docs + "d.md.")},
	})
	want := []string{
		".ci/run: no file " + docs + "d.md",
		docs + "a.md: no heading " + docs + "a.md#code",
		docs + "b.md: no heading " + docs + "a.md#three",
		docs + "b.md: no file " + docs + "c.md",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEachPageOfTheJournalIsInItsFoldersIndex(t *testing.T) {
	files := textFiles(t)
	for name := range files {
		folder, page := path.Split(name)
		if strings.HasPrefix(name, "journal/") && strings.HasSuffix(page, ".md") && page != "README.md" &&
			!strings.Contains(files[folder+"README.md"], "("+page+")") {
			t.Errorf("%sREADME.md lacks %s", folder, page)
		}
	}
}
