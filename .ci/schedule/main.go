// Schedule runs CI's jobs side by side. .ci/run starts it, once .ci/build has built the test programs.
//
// A job is one process: a command, a test, or some of a package's tests. Jobs with no real clock keep their cores
// busy, which would make tests with real timeouts fail by chance. So the two kinds get separate cores, and the cores
// of the second kind are not filled. Only the simulator may use that slack, at idle priority, so it gives way at once.
// The longest jobs start first, by the figures in .ci/times. No job is run twice, and a failure stops no other job.
// The reasons and measurements are in journal/design/ci-schedule.md.
//
// To refresh the figures from the output of a whole run:
//
//	sed -n 's/^\[.*\] took //p' OUTPUT | sort -k 3 >.ci/times
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

var (
	tools    = flag.String("tools", "", "the `folder` that .ci/build has filled")
	only     = flag.String("only", "", "run only the jobs whose names match this `pattern`")
	changed  = flag.Bool("changed", false, "run only the linters, and the jobs of the packages that have changed since this branch left main")
	listOnly = flag.Bool("list", false, "print the jobs, and run none")
	// Off, since the clusters' slack then goes unused, which is reckoned to cost five minutes on 32 cores. Turn it on to
	// learn whether the simulator has a part in a test's failure. See journal/design/ci-schedule.md.
	apart   = flag.Bool("apart", false, "keep the simulator off the cores of the jobs with real clocks")
	results = flag.String("results", "", "write the verdict of each test and subtest to this `file`")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if *tools == "" || flag.NArg() == 0 {
		log.Fatal("usage: schedule -tools FOLDER [flags] -- TEST COMMAND")
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	jobs, err := chooseJobs(ctx, len(cores))
	if err != nil {
		return err
	}
	if *listOnly {
		for _, j := range jobs {
			fmt.Printf("%s\t%s, %.1f cores, %.0f s\t%q\n", j.name, j.class, j.weight, j.seconds, j.command)
		}
		return nil
	}
	runner, err := newRunner(ctx)
	if err != nil {
		return err
	}
	defer runner.close()
	report := newReport(os.Stdout)
	schedule(ctx, jobs, cores, runner.run, report)
	err = report.conclude(jobs)
	if *results != "" {
		err = errors.Join(err, os.WriteFile(*results, report.verdicts(jobs), 0o644))
	}
	return err
}

// chooseJobs returns the jobs that -only and -changed ask for, with their times and weights.
func chooseJobs(ctx context.Context, cores int) ([]*job, error) {
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(timesFile)
	if err != nil {
		return nil, err
	}
	times, err := parseTimes(string(text))
	if err != nil {
		return nil, err
	}
	programs, err := listPrograms(ctx, *tools)
	if err != nil {
		return nil, err
	}
	p := planner{tools: *tools, cores: cores, programs: programs, times: times}
	if err := p.plan(flag.Args()); err != nil {
		return nil, err
	}
	jobs := slices.DeleteFunc(p.jobs, func(j *job) bool { return !pattern.MatchString(j.name) })
	if *changed {
		files, err := changedFiles(ctx)
		if err != nil {
			return nil, err
		}
		jobs = jobsFor(files, jobs)
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("no job matches %q: -list prints their names", *only)
	}
	for _, j := range jobs {
		times.estimate(j)
	}
	return jobs, nil
}

func allowedCores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}
