package kestrel_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const module = "example.com/kestrel/"

// A row is one line of the table of packages in docs/design/architecture.md.
type row struct {
	number  int
	root    string
	shipped bool
}

// rowOf returns the row of a package, or of the nearest folder above it.
func rowOf(t *testing.T) func(pkg string) row {
	doc, err := os.ReadFile("docs/design/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(doc), "## Packages")
	table, _, _ = strings.Cut(table, "\n## ")
	var rows []row
	for number, line := range strings.Split(table, "\n") {
		names, _, _ := strings.Cut(line, " | ")
		for _, name := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(names, -1) {
			rows = append(rows, row{number, name[1], !strings.Contains(line, "never shipped")})
		}
	}
	return func(pkg string) row {
		var nearest row
		for _, r := range rows {
			if strings.HasPrefix(pkg+"/", module+r.root+"/") && len(r.root) > len(nearest.root) {
				nearest = r
			}
		}
		if nearest.root == "" {
			t.Fatalf("%s is not in the table", pkg)
		}
		return nearest
	}
}

func goList(t *testing.T, args ...string) []string {
	out, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func TestImportsPointDown(t *testing.T) {
	rowOf := rowOf(t)
	for _, line := range goList(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...") {
		packages := strings.Fields(line)
		for _, imported := range packages[1:] {
			// A subfolder may hold helpers for tests, which can need anything.
			if !strings.HasPrefix(imported, module) || strings.HasSuffix(packages[0], "test") {
				continue
			}
			if from, to := rowOf(packages[0]), rowOf(imported); from != to && to.number <= from.number {
				t.Errorf("%s imports %s", packages[0], imported)
			}
		}
	}
}

func TestNoLiarOrPlantedBugIsShipped(t *testing.T) {
	rowOf := rowOf(t)
	for _, pkg := range goList(t, "-deps", "./cmd/kestrel") {
		if strings.HasPrefix(pkg, module) && (!rowOf(pkg).shipped || strings.HasSuffix(pkg, "test")) {
			t.Errorf("kestrel links %s", pkg)
		}
	}
}

func TestTheVerifierNeedsOnlyTheStandardLibrary(t *testing.T) {
	got := goList(t, "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", "./audit")
	if want := module + "ledger " + module + "audit"; strings.Join(strings.Fields(strings.Join(got, " ")), " ") != want {
		t.Errorf("the auditor needs %v", got)
	}
}
