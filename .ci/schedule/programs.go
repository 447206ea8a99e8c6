package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A program is the tests of one package, as .ci/build has built them.
type program struct {
	pkg          string // its folder, from the root of the tree
	raced        bool
	path         string
	virtualClock bool     // it is the consumer or under internal, and imports synctest
	tests        []string // with its examples, and its fuzz targets for their seeds
}

var testName = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\S*$`)

// listPrograms asks each package's two programs for their tests.
func listPrograms(ctx context.Context, tools string) ([]*program, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}} {{join .Imports " "}} {{join .TestImports " "}} {{join .XTestImports " "}}{{end}}`
	packages, err := exec.CommandContext(ctx, "go", "list", "-f", format, "./...").Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	var programs []*program
	var group errgroup.Group
	group.SetLimit(max(1, runtime.NumCPU()/2))
	for line := range strings.Lines(string(packages)) {
		fields := strings.Fields(line)
		for _, build := range []string{"plain", "race"} {
			p := &program{
				pkg:          filepath.Clean(fields[0]),
				raced:        build == "race",
				path:         filepath.Join(tools, build, fields[0], "test"),
				virtualClock: (fields[0] == "./consumer" || strings.HasPrefix(fields[0], "./internal/")) && slices.Contains(fields, "testing/synctest"),
			}
			programs = append(programs, p)
			group.Go(func() error { return p.list(ctx) })
		}
	}
	return programs, group.Wait()
}

func (p *program) list(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, p.path, "-test.list=.")
	cmd.Dir = p.pkg
	out, err := cmd.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s -test.list: %w\n%s", p.path, err, out)
	}
	p.tests = testName.FindAllString(string(out), -1)
	return nil
}

// exactly returns a pattern for one level of -test.run or -test.skip.
func exactly(names ...string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, regexp.QuoteMeta(name))
	}
	return "^(" + strings.Join(quoted, "|") + ")$"
}
