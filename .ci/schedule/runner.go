package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
)

// jobTimeout ends a job that hangs. Test programs have shorter limits of their own.
const jobTimeout = 65 * time.Minute

// A runner runs jobs as processes.
type runner struct {
	ctx       context.Context
	scratch   string // holds a temporary folder for each job
	test2json string
}

func newRunner(ctx context.Context) (*runner, error) {
	test2json, err := exec.CommandContext(ctx, "go", "tool", "-n", "test2json").Output()
	if err != nil {
		return nil, fmt.Errorf("go tool test2json: %w", err)
	}
	scratch, err := os.MkdirTemp("", "ci") // short, since a socket's path is limited
	return &runner{ctx: ctx, scratch: scratch, test2json: strings.TrimSpace(string(test2json))}, err
}

// close leaves the folders of the jobs that failed.
func (r *runner) close() { _ = os.Remove(r.scratch) }

func (r *runner) run(j *job, cores []int) result {
	temp, err := os.MkdirTemp(r.scratch, "")
	if err != nil {
		return result{err: err}
	}
	res := r.runIn(temp, j, cores)
	if res.err == nil || r.ctx.Err() != nil {
		res.err = errors.Join(res.err, os.RemoveAll(temp))
	} else {
		_ = os.Remove(temp) // unless the job has kept something to look at
	}
	return res
}

func (r *runner) runIn(temp string, j *job, cores []int) (res result) {
	log, err := os.CreateTemp(r.scratch, "log")
	if err != nil {
		return result{err: err}
	}
	defer os.Remove(log.Name())
	defer log.Close()

	ctx, cancel := context.WithTimeout(r.ctx, jobTimeout)
	defer cancel()
	arguments := []string{"--cpu-list", coreList(cores)}
	if j.class == spareTime {
		arguments = append(arguments, "chrt", "--idle", "0")
	}
	cmd := exec.CommandContext(ctx, "taskset", append(arguments, j.command...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = filepath.Clean(j.dir), log, log
	// With -p, a job that compiles does not take all of its class's cores.
	cmd.Env = slices.Concat(cmd.Environ(), []string{"TMPDIR=" + temp, slowtest.Variable + "=1", goFlags("-p=4")}, j.env)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return result{err: err}
	}
	res.err = errors.Join(cmd.Wait(), ctx.Err())
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // whatever it has left running
	res.wall, res.cpu = time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()

	output, err := os.ReadFile(log.Name())
	res.output = string(output)
	if err == nil && len(j.tests) > 0 {
		err = r.readVerdicts(&res, j.tests)
	}
	res.err = errors.Join(res.err, err)
	return res
}

// readVerdicts requires a verdict for each test, and drops the output of those that passed.
func (r *runner) readVerdicts(res *result, tests []string) error {
	convert := exec.Command(r.test2json)
	convert.Stdin = strings.NewReader(res.output)
	lines, err := convert.Output()
	if err != nil {
		return fmt.Errorf("test2json: %w", err)
	}
	type event struct {
		Action, Test, Output string
		Elapsed              float64
	}
	var events []event
	actions := map[string]string{}
	for line := range strings.Lines(string(lines)) {
		var e event
		if err := json.Unmarshal([]byte(line), &e); err != nil {
			return fmt.Errorf("test2json: %w", err)
		}
		events = append(events, e)
		if e.Test != "" && slices.Contains([]string{"pass", "fail", "skip"}, e.Action) {
			actions[e.Test] = e.Action
			res.verdicts = append(res.verdicts, verdict{e.Test, e.Action, e.Elapsed})
		}
	}
	// A crash can be printed under any test's name, so only a plain failure has its output cut.
	crashed := !slices.ContainsFunc(res.verdicts, func(v verdict) bool { return v.action == "fail" })
	var kept strings.Builder
	for _, e := range events {
		passed := actions[e.Test] == "pass" || actions[e.Test] == "skip"
		if (crashed || !passed) && !strings.HasPrefix(e.Output, "=== ") {
			kept.WriteString(e.Output)
		}
	}
	res.output = kept.String()
	if missing := slices.DeleteFunc(slices.Clone(tests), func(test string) bool { return actions[test] != "" }); len(missing) > 0 {
		return fmt.Errorf("no verdict for %s", strings.Join(missing, ", "))
	}
	return nil
}

func coreList(cores []int) string {
	return strings.Join(names(cores, strconv.Itoa), ",")
}
