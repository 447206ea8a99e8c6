# CI's schedule

## The problem

CI took 52 minutes on 32 cores, and that limited how much could land. Its steps ran one after another, and most waited
on a few cores: 81 attacks in a row kept about one busy. The aim was 25 minutes, with the same checks and no retries.

## What was built

`.ci/build` builds each test program once, plain and raced. `.ci/schedule` takes jobs from `-test.list` and from the
catalogues, and starts the longest first, by `.ci/times`. Each job is in one class.

| Class | Jobs | Cores |
|---|---|---|
| real clock | the README's command, most tests, attacks, chaos, hunts, Python, the rehearsal | its own, with 1.7 for each that a job keeps busy |
| no real clock | tests of pure code and of the replicator, lint, fuzzing, mutants, the release | its own, kept full |
| spare time | the simulator's seeds | any, at idle priority |
| alone | `swap` and the plain demo, which pick their rates by the number of cores | all, at the end |

When one of the first two classes ends, the other takes its cores. Under 16 cores they take turns.

## Where the work is

These figures are from one run on 32 cores with a cold build cache, while other work kept the load average over 100.
Building took 81 s. The run was stopped 25 minutes later, with only work of no real clock left.
The totals below suggested 22 to 24 minutes on a quiet machine, which was [a little too hopeful](#whole-runs).

| Step | Before, minutes (estimated) | Jobs | Processor, s |
|---|--:|--:|--:|
| race, less most packages with no real clock | 13 | 152 | 5,866 |
| hunts, stories and chaos | 7 | 50 | 7,157 |
| the README's command, and the slow tests | 6.5 | 65 | 3,593 |
| attacks | 9.5 | 84 | 1,167 |
| `TestForks` | 8.5, with the next two rows | 5 | 2,582 |
| `TestExplore`, at 1.65 s for each of the 2,600 seeds that ended | | 50 | 16,500 if whole |
| rogues, ghosts, fuzzing, mutants and Python | | 12 | 1,185 |
| release, lint and rehearsal | 5 | 5 | 1,055 |

With the raced tests that did not run, that is about 42,000 s, where the first guess was 32,000. A seed takes 1.2 s on
a quiet core and 1.65 s on a full machine, probably because its 32 processors are not 32 whole cores. The later work on
the quorum rule made 16 seeds 22% cheaper. That leaves about 38,000 s, or 20 minutes of every core.

## The options

**The simulator on cores of its own** was the plan, and the run above had it. But 18,000 s of the work has real clocks.
With that much slack beside it, no division of the cores ends in under 25 minutes. Taking the slack away is worse:
on overloaded cores one raced story took 47 s and 120 s of processor time, against 10 s and 46 s alone, since its load
goes on for as long as the story does. Two other stories ran out of time there.

So the simulator uses the slack, at idle priority. A raced story of seven nodes on eight cores, in turns:

| Beside it | Seconds |
|---|---|
| nothing | 6.1, 6.0, 5.9 |
| eight threads of the simulator, at idle priority | 6.9, 6.2, 7.0 |
| the same, at normal priority | 9.1, 9.8, 10.4 |

That costs a story about 12%. Compilers and mutants have limits of their own, so they keep their own cores.
`-apart` gives the first design, to compare with.

**The race detector no longer watches the standard library's `edwards25519`.** One raced story fell from 10.3 s and
46 s of processor time to 7.2 s and 26 s, in one run of each. The package computes on its own variables. A race that
only its reads of the caller's bytes would show is now missed, but the keys, messages and signatures are also read by
the watched code round it.

**A process for every test** was rejected unbuilt. A raced program sleeps for a second as it ends, and `client` starts a
cluster in `TestMain`. A raced test gets its own job once it has taken 20 s. The others of its package share one.

**The README's command is not paid for twice.** `slowtest` lists what it skips, and only those tests run again.
`go test -json` would have given the list too, but `GOFLAGS` would pass that flag to the tests' own calls of `go list`.
The command gets `GOMAXPROCS=4`, or it would start sixteen packages at once beside the clusters.

**The simulator's parts.** Sixteen seeds took 17.0 s of processor time with four threads, 15.4 s with one, and 14.8 s with
one and `GOGC=1600`. So `TestExplore` runs as a hundred parts of two threads. `TestForks` was split at first, and passed.
But it demands that two thirds of its histories fork, and 66 of the first 100 do, so a part could fail by its seeds alone.

**Wrong guesses.** The rehearsal was to run alone, for its fixed ports, but those are below the ones that clusters draw.
The first times were taken on overloaded cores, and were up to four times too long.

## The same tests

The old Makefile's commands and the new jobs were listed on one commit.

| List | Before | After |
|---|--:|--:|
| plain tests, examples and fuzz targets | 1,660 | the same |
| raced ones | 1,514 | the same, each in one job |
| tests and subtests of the 63 tests that are wholly or partly slow | 289 | the same, with the same verdicts |
| attacks, stories and hunts | 81, 18 and 23 | each ran |

The counts that followed the number of cores are now those of 32 cores. The fifty replacements still need eight.

`make check` took four minutes on four shared cores with no cached results, and 735 s of processor time.

## Whole runs

Both ran at `30a291f`, on 32 cores, and passed. The Debian packages were installed already.
With Go's build cache warm, the run took **24.4 minutes**, of which building took 38 s. With the cache empty it took **24.8**, and building 73 s.
The old schedule took 52 minutes at `0161e2d`. Its steps were never timed, so the column "Before" above is an estimate.

| Step | Jobs | Warm: processor, s | ended at, s | Cold: processor, s | ended at, s |
|---|--:|--:|--:|--:|--:|
| simulator | 103 | 14,597 | 1,394 | 14,025 | 1,384 |
| race | 184 | 8,349 | 1,278 | 8,256 | 1,292 |
| hunts | 23 | 4,276 | 1,228 | 4,342 | 1,199 |
| stories | 22 | 2,610 | 1,277 | 2,546 | 1,291 |
| slow | 67 | 2,156 | 1,274 | 2,158 | 1,289 |
| chaos | 7 | 2,129 | 856 | 1,912 | 863 |
| tests | 2 | 1,632 | 1,192 | 1,750 | 1,222 |
| attacks | 85 | 1,364 | 1,278 | 1,339 | 1,291 |
| release | 1 | 389 | 278 | 573 | 376 |
| fuzz | 1 | 222 | 176 | 534 | 335 |
| mutants | 2 | 166 | 505 | 177 | 627 |
| python | 1 | 148 | 213 | 145 | 217 |
| rehearsal | 1 | 110 | 556 | 108 | 422 |
| demo | 1 | 103 | 1,420 | 101 | 1,410 |
| swap | 1 | 99 | 1,405 | 98 | 1,396 |
| lint | 3 | 73 | 536 | 414 | 655 |

The simulator ends last, and is over a third of the work. Its profile is flat: allocation takes a fifth, and heartbeats' claims a tenth.
The cores were over nine tenths busy in most samples, so a shorter run needs less work, and not a better schedule.

The first run on the merged changes failed, for three real faults: the program did not build for Windows, a released use of `read --hospital` was refused, and a planted bug no longer applied.
No job failed by chance in it, though an independent check of the promises ran beside it. It was stopped once only the simulator and the two jobs that run alone were left.

## On a host that takes two fifths

One run met a host that took 35 to 41% of the processors. `go test ./...` took 1,337 s in place of about 500, and three tests ran into their limits on time:
`TestALongReadKeepsLittle`, `TestRunbook` and the fifty replacements. The runbook's script takes 60 s without the race detector, and had 74 s with it before it gained the drill of a drain. It now has three minutes in place of two. The other two keep their limits.

`TestRecovery/lost-state` failed for another reason. The two nodes that had forked from old disks committed one more block after the kept node halted, so `recover` rightly refused.
The test now requires that both halt, and passes over them with `--despite`. An independent reading asked for the first of those.
