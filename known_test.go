package kestrel_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

// matches returns what the pattern's first group matches, each time that the pattern is in text.
func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// testsNamed returns the rest of the name of each Go test that begins with prefix.
func testsNamed(files map[string]string, prefix string) (names []string) {
	for path, text := range files {
		if strings.HasSuffix(path, "_test.go") {
			names = append(names, matches(`(?m)^func `+prefix+`([A-Z]\w*)`, text)...)
		}
	}
	return names
}

func TestEachKnownBugAndLimitIsListed(t *testing.T) {
	files := textFiles(t)
	for _, list := range []struct{ page, prefix, row string }{
		{"docs/known-issues.md", "TestKnownBug", "(?m)`([A-Z]\\w+)` \\|$"},
		{"docs/design/threat-model.md", "TestLimit", "`TestLimit(\\w+)`"},
	} {
		tested := testsNamed(files, list.prefix)
		for _, name := range tested {
			if !regexp.MustCompile("`(" + list.prefix + ")?" + name + "`").MatchString(files[list.page]) {
				t.Errorf("%s lacks %s%s", list.page, list.prefix, name)
			}
		}
		for _, name := range matches(list.row, files[list.page]) {
			if !slices.Contains(tested, name) {
				t.Errorf("%s names %s%s, and there is no such test", list.page, list.prefix, name)
			}
		}
	}
}

func TestTheReadmeNamesEachLossAndWrongAnswer(t *testing.T) {
	files := textFiles(t)
	_, section, found := strings.Cut(files["docs/known-issues.md"], "\n## Data can be lost, or an answer can be wrong\n")
	if !found {
		t.Fatal("the known issues have no section on lost data and wrong answers")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	rows := matches(`(?m)^\| (.*)`, section)
	for _, row := range rows[min(1, len(rows)):] {
		if title := matches(`^\*\*(.+?)\*\*`, row); title == nil || !strings.Contains(files["README.md"], title[0]) {
			t.Errorf("a row must begin with words in bold that the README repeats: %s", row)
		}
	}
}

func TestEachTestThatIsCitedAsACheckExists(t *testing.T) {
	files := textFiles(t)
	tests := testsNamed(files, "Test")
	for _, page := range []string{"docs/reference/promises.md", "docs/design/threat-model.md"} {
		named := matches("`Test(\\w+)`", files[page])
		if len(named) == 0 {
			t.Errorf("%s names no test", page)
		}
		for _, name := range named {
			if !slices.Contains(tests, name) {
				t.Errorf("%s names Test%s, and there is no such test", page, name)
			}
		}
	}
}
