# Each lookup verified its archived segments again, and HL7 orders stalled (partly open)

**How it showed.** In [the runs of thirty minutes](../../checks/thirty-minutes.md#the-hl7-waits-again), on starved processors, with a bridge that was killed every few seconds.
Orders waited up to 323 s, some with under ten earlier messages. That broke promise 55.

**Cause.** To serve one archived entry, a node checks every signature of its segment. It kept only the last 16 segments, for all its readers together.
So each new bridge, and every other client's lookup, had it check the same segments again.

**Fix.** The archive's reader remembers which segments' evidence and outlines have passed, by their names, which hold their hashes.
It still fetches each object and compares it with its hash, so it skips the check only for the very same bytes. It remembers no failure, and always checks a second copy of the outlines.
What can change is judged each time, as for a cached segment: whether the segment is of the node's branch, and whether a later era has given it up. Bodies are checked as before.

**Tests.** `TestALookupThatIsRepeatedChecksNoSignatureAgain` fails without the fix. The others in `verified_test.go` guard it: altered bytes, a forged twin, a later era, and the bound.

These ran on real processes, once each:

| | Before | After |
|---|---|---|
| A node's processor time for its first lookup of 36 archived entries | 600 ms | 590 ms |
| The same, for each of the next five | 290 to 340 ms | 110 to 130 ms |
| The first eight minutes of `thirty-minutes`, seed 604, on two cores | promise 55 broken: of 306 messages, one waited 137 s and one 176 s | no promise broken: 437 messages |

The machine was overloaded by other work in both scenarios, and more so in the first. So that pair proves little. The whole thirty minutes were not run again.

**Cost.** Up to about 5 MB for each reader, for 16,384 segments. When that is full it forgets them all. No format or protocol changed.

## What is left

A node still verifies each segment once after it starts, and fetches its evidence and outlines for each lookup.
A bridge that restarts sooner than it can read a patient's messages, as from a slow bucket, still makes no headway (`TestKnownBugABridgeThatKeepsRestartingHoldsAnOrderUp`).
