# An independent attempt to make nodes drop the last copy

The promise is that no entry or header leaves a disk until the archive has just been shown to hold it. The code was read, and each suspicion was tried on keepers with a virtual clock.
None of the findings was reproduced on real processes.

## Found and fixed

Each has a test in `waited_test.go` that failed first.

| What happened | Version | Fix |
|---|---|---|
| A check was kept while other damage held up its drop. An object that rotted meanwhile was then dropped. So was one that was deleted, since the blocks counted as let go and were not listed again | 7 | only blocks that were really let go are excused a fresh check, and damage ends that |
| The same, for rot, on a node that reads for itself | 6, and 7 with under three hospitals | it forgets its readings when damage that lasted over 30 s eases |
| Such a node kept its readings while the archive was away | the same | it forgets them |
| An acceptor can hear the leader's proposals before its status has the leader's height. It then dated the log by its own, so every check of its time off was fresh | 7 | it waits for the leader's height |
| Headers from before the log had an archive were dropped by the listing, though the sealed object is their only copy | 7 | each node reads those tiles back |

The first test passed twice without the fix. Damage that is there from the start stops the check from being made. And on an idle log the mend's own check is not fresh, so all is read again.

The cost is that after damage a node has all that is due checked again, and so it does if a lower lot takes longer than a check stays fresh. With a sound archive, `full-retentions` still sends 2.41 times what it stores.

`lost=`, `from=`, `expire=` and `discard` on the node whose turn it is do not make it vouch for a rotten block.

## Left

- An object that rots just after its check is dropped by every node for which that check is still fresh: 30 s, or a sixteenth of the time that it held the block. That is the design.
- Other sealed headers go by the listing alone. Below `ExpiredBelow` nothing reads `evidence/` before a drop either, which version 6 did. If both copies rot, only the scrub can find that in time.
- A replica dates the log by its parent's height, and a process that wakes from a pause by its last status. If that is far behind, older checks pass for fresh.

## The changed tests

They are as strict. Those of a node's own reading are unchanged at version 6, and `recheck_test.go` has the shared rule. The four `inBucket` tests run only at version 6, so cold storage has no test of a shared check.
The planted bug `archive-unwatched` was caught at the first seed, in one run.

`rot-before-a-drop` failed in one of two runs with the fixes. It waited for the next rise of `KeepFrom`, which comes after the object's check if the last rise has just passed it.
With that timing forced, it failed in the same way without the fixes: the check was at 15.3 s, and the rot at 16.2 s. It now waits only until `KeepFrom` has passed the object.
It then passed with the forced timing, and still catches `drop-by-the-listing`.

## The crash

Under the race detector all the timers of one `synctest` bubble share a race context. A timer that is already due is run by the goroutine that selects on it, so two processors can use that context at once.
Eight goroutines that select on `time.After`, with none of Kestrel's code, were run five times each way:

| Timers | Processors | Runs that crashed |
|---|--:|--:|
| already due | 4 | 5 |
| already due | 1 | 0 |
| 1 ms ahead | 4 | 0 |

Those ended in a failed check of the race detector, and not in the SIGSEGV that was seen. CI races the archiver, and every other package under `internal/` that has a virtual clock, on one processor.
The tests of `client`, `cmd/kestrel` and `.ci/schedule` have bubbles and many processors, but no timers that are due when set were found in them.
