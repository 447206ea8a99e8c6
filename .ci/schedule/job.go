package main

import (
	"strings"
	"time"
)

// A class says which jobs may share cores.
type class string

const (
	noClock   class = "no real clock" // it only takes longer on busy cores
	realClock class = "real clock"    // it has timeouts, so it needs slack
	spareTime class = "spare time"    // it has no clock, and runs at idle priority on any core that nothing else wants
	alone     class = "alone"         // it has every core, after the other classes
)

// A job is one process, with its children.
type job struct {
	name    string // its first word is its step
	class   class
	dir     string
	command []string
	env     []string

	// tests are the tests that must each report a verdict. A job that is not a test program has none.
	tests []string
	// after must end first, unless -only has left it out.
	after *job
	// needed, if set, says whether there is still anything to do once after has ended.
	needed func() (bool, error)
	// leastWeight is for a job whose bursts are much higher than its mean use of processors.
	leastWeight float64

	measured bool    // the file of times has it
	seconds  float64 // how long it is expected to take
	weight   float64 // how many cores to set aside for it
}

func (j *job) step() string {
	step, _, _ := strings.Cut(j.name, " ")
	return step
}

// A result is what became of a job.
type result struct {
	err       error
	needless  bool // the job that it waited for did its work
	output    string
	wall, cpu time.Duration
	verdicts  []verdict
}

// A verdict is the end of a test or a subtest.
type verdict struct {
	test    string
	action  string // pass, fail or skip
	seconds float64
}
