package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/slowtest"
)

// sampleVariable has TestSample act. The tests below run this very program as a job.
const sampleVariable = "SCHEDULE_SAMPLE"

func TestSample(t *testing.T) {
	act := os.Getenv(sampleVariable)
	for _, name := range []string{"a", "a-b", "c"} {
		t.Run(name, func(t *testing.T) {
			t.Log("this is", name)
			switch {
			case name != "c":
			case act == "fail":
				t.Fail()
			case act == "exit":
				os.Exit(0)
			case act == "slow":
				slowtest.Mark(t)
			}
		})
	}
}

func sample(t *testing.T) (*planner, func(j *job, env ...string) result) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cores, err := allowedCores()
	if err != nil {
		t.Fatal(err)
	}
	r, err := newRunner(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.close)
	p := &planner{programs: []*program{{pkg: ".", path: self, tests: []string{"TestSample"}}}}
	return p, func(j *job, env ...string) result {
		j.env = append(j.env, append(env, "GORACE=atexit_sleep_ms=0")...)
		return r.run(j, cores)
	}
}

func TestEachSubtestRunsOnceEvenIfItsCatalogueLacksIt(t *testing.T) {
	p, run := sample(t)
	ran := map[string]int{}
	for _, j := range p.eachTest("step", ".", "TestSample", map[string][]string{"TestSample": {"a", "c"}}) {
		res := run(j)
		if res.err != nil {
			t.Errorf("%s: %v\n%s", j.name, res.err, res.output)
		}
		for _, v := range res.verdicts {
			ran[v.test]++
		}
	}
	if ran["TestSample/a"] != 1 || ran["TestSample/a-b"] != 1 || ran["TestSample/c"] != 1 {
		t.Errorf("these ran: %v", ran)
	}
}

func TestAJobFailsUnlessItsTestsRanAndPassed(t *testing.T) {
	p, run := sample(t)
	for _, c := range []struct{ test, act, shows string }{
		{"TestSample", "fail", "this is c"},
		{"TestSample", "exit", "unexpected call to os.Exit(0)"},
		{"TestSample/d", "", "no tests to run"},
	} {
		res := run(p.test("step", p.program("."), c.test), sampleVariable+"="+c.act)
		if res.err == nil || !strings.Contains(res.output, c.shows) || c.act == "fail" && strings.Contains(res.output, "this is a") {
			t.Errorf("%+v ended with %v:\n%s", c, res.err, res.output)
		}
	}
	p.eachTest("step", ".", "TestGone", nil)
	if p.err == nil {
		t.Error("a step with no test was planned")
	}
}

func TestASlowSubtestThatWasLeftOutMakesItsTestNeeded(t *testing.T) {
	p, run := sample(t)
	list := filepath.Join(t.TempDir(), "list")
	j := p.command("readme", realClock, p.program(".").path, "-test.skip=^Test([^S]|Sp)") // -test.run would ask for slow tests
	if res := run(j, sampleVariable+"=slow", slowtest.Variable+"=", slowtest.ListVariable+"="+list); res.err != nil {
		t.Fatalf("%v\n%s", res.err, res.output)
	}
	for test, want := range map[string]bool{"TestSample": true, "TestSam": false} {
		if got, err := leftOut(list, ".", test); got != want || err != nil {
			t.Errorf("%s is needed: %v, %v", test, got, err)
		}
	}
}

func TestSpareTimeIsIdlePriority(t *testing.T) {
	p, run := sample(t)
	if res := run(p.command("policy", spareTime, "sh", "-c", "chrt --pid $$")); !strings.Contains(res.output, "SCHED_IDLE") {
		t.Errorf("it ended with %v:\n%s", res.err, res.output)
	}
}

func TestTheOutputOfARunGivesTheNextItsTimes(t *testing.T) {
	var printed strings.Builder
	others := &job{name: "race client (others)", class: realClock, tests: []string{"TestLong", "TestShort"}}
	newReport(&printed).ended(others, result{
		wall: 100 * time.Second, cpu: 150 * time.Second,
		verdicts: []verdict{{"TestLong", "pass", 80}, {"TestLong/part", "pass", 80}, {"TestShort", "pass", 1}},
	})
	var lines string
	for _, match := range regexp.MustCompile(`\] took (.*\n)`).FindAllStringSubmatch(printed.String(), -1) {
		lines += match[1]
	}
	times, err := parseTimes(lines)
	if err != nil {
		t.Fatal(err)
	}
	p := planner{times: times, programs: []*program{{pkg: "client", raced: true, tests: []string{"TestLong", "TestNew", "TestShort"}}}}
	p.racedTests()
	var got []string
	for _, j := range p.jobs {
		got = append(got, j.name+": "+strings.Join(j.tests, " "))
	}
	if want := "race client TestLong: TestLong, race client (others): TestNew TestShort"; strings.Join(got, ", ") != want {
		t.Errorf("the jobs are %q", got)
	}
	times.estimate(others)
	if others.seconds != 100 || others.weight != 1.5*slack {
		t.Errorf("it is expected to take %v s on %v cores", others.seconds, others.weight)
	}
}
