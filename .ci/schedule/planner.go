package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// othersName stands for the tests or subtests that have no job of their own.
const othersName = "(others)"

// By default the race detector maps its shadow memory anew for each allocation over 64 KiB. That interrupts every
// processor, and in a virtual machine takes longer than all the rest of a story that moves megabytes. This has it clear
// the memory instead. The figure must stay under heap.pieceBytes, or each node's untouched pieces would take 1.6 GB.
const raceOptions = "GORACE=clear_shadow_mmap_threshold=4194303"

func jobName(step, pkg, test string) string { return step + " " + pkg + " " + test }

// goFlags returns a setting of GOFLAGS that keeps the caller's flags.
func goFlags(more string) string { return "GOFLAGS=" + os.Getenv("GOFLAGS") + " " + more }

func (p *planner) command(name string, c class, command ...string) *job {
	j := &job{name: name, class: c, dir: ".", command: command}
	p.jobs = append(p.jobs, j)
	return j
}

func (p *planner) lab(name string, c class, arguments string) *job {
	return p.command(name, c, append([]string{filepath.Join(p.tools, "kestrel-lab")}, strings.Fields(arguments)...)...)
}

// program returns a package's plain test program.
func (p *planner) program(pkg string) *program {
	at := slices.IndexFunc(p.programs, func(program *program) bool { return program.pkg == pkg && !program.raced })
	if at < 0 {
		p.err = errors.Join(p.err, fmt.Errorf("%s has no tests: if it has moved, change .ci/schedule/plan.go", pkg))
		return &program{pkg: pkg}
	}
	return p.programs[at]
}

// testJob runs a test program as `go test` does. A later flag overrides an earlier one.
func (p *planner) testJob(name string, program *program, tests []string, flags ...string) *job {
	command := []string{program.path, "-test.v=test2json", "-test.paniconexit0", "-test.timeout=10m", "-test.parallel=4"}
	j := &job{name: name, class: realClock, dir: program.pkg, tests: tests}
	switch {
	case withoutRealClock.MatchString(program.pkg):
		j.class = noClock
	case withClusters.MatchString(program.pkg):
		j.leastWeight = clusterCores
		command = append(command, "-test.parallel=2")
	}
	j.command = append(command, flags...)
	if program.raced {
		j.env = []string{raceOptions}
	}
	p.jobs = append(p.jobs, j)
	return j
}

// test runs one test, or one subtest.
func (p *planner) test(step string, program *program, test string, flags ...string) *job {
	var levels []string
	for level := range strings.SplitSeq(test, "/") {
		levels = append(levels, exactly(level))
	}
	flags = append(slices.Clone(flags), "-test.run="+strings.Join(levels, "/"))
	return p.testJob(jobName(step, program.pkg, test), program, []string{test}, flags...)
}

// eachTest gives a job to each test that matches a pattern. A test with a catalogue gets a job for each subtest in it,
// and one more for any other subtests.
func (p *planner) eachTest(step, pkg, pattern string, catalogues map[string][]string, flags ...string) (jobs []*job) {
	program, matches := p.program(pkg), regexp.MustCompile(pattern).MatchString
	for _, test := range program.tests {
		if !matches(test) {
			continue
		}
		j := p.test(step, program, test, flags...)
		jobs = append(jobs, j)
		if subtests := catalogues[test]; len(subtests) > 0 {
			j.name += "/" + othersName
			j.command = append(j.command, "-test.skip="+exactly(test)+"/"+exactly(subtests...))
			for _, subtest := range subtests {
				jobs = append(jobs, p.test(step, program, test+"/"+subtest, flags...))
			}
		}
	}
	if len(jobs) == 0 {
		p.err = errors.Join(p.err, fmt.Errorf("no test of %s matches %s: if it has moved, change .ci/schedule/plan.go", pkg, pattern))
	}
	return jobs
}
