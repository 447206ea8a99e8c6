# An HL7 patient with many archived messages got `AR` for ever (partly open)

**How it showed.** [The fifth independent check of the promises](../../checks/promise-check-5.md) found it. A patient had 100 archived messages, and a sound bucket took 250 ms a request; or 190, and 80 ms.
After the bridge restarted, the next order got `AR` ten times in 100 s, with words that blamed the quorum. That breaks promises 35, 43 and 55.

**Cause.** The bridge reads the patient's earlier messages to tell a new one from a resend. A node fetches four of their blocks at once, with about four requests for each.
The Go client's lookup gives up only when it makes no progress. But the bridge gave the whole message one deadline, and then threw away all that it had read. So each resend began again.
The lookup for a delivered mark had the same fault, and so had the search for resends in a refused batch. Other hospitals' archived entries count too, since the node reads their outlines.

**Fix.** `LookupOptions.Progress` tells the caller of each page, even an empty one. The bridge keeps what a lookup has read if it fails, or takes over a tenth of `--timeout`, and the next goes on from there.
The `AR` now says that the patient's entries were not all read in time.

A resend is still applied once. Committed entries do not change, the rest of the log is always looked up, and the append is conditional on that lookup's mark.
A history that ends up incomplete is not kept, so one node's short index does not go on refusing the patient.

**Tests.** `TestResendsGetThroughALongArchivedHistory` fails without the fix in each of its seven cases. `TestAResumedLookupFindsACopyThatLandedMeanwhile`,
`TestAHistoryThatIsCutShortIsNeitherBelievedNorKept` and `TestKeptLookupsAreBounded` guard the fix.
The tester's two cases, on real processes, now get `AA` in 26 s, at the third try, and in 17 s, at the second.

**Cost.** Up to 128 MiB of the bridge's memory, in 4,096 lookups, of which the oldest goes first. No format or protocol changed.

| Option, only reasoned about | Why not |
|---|---|
| Let a message wait while its lookup makes progress | A sender with a timeout of its own would hang up each time, and its resend needs the whole lookup again |
| Fetch more blocks at once | It only moves the number at which the bug begins, and one call would hold more of a node's memory |
| Keep only hashes of the control ids | They cannot judge a cancellation, or tell a resend from a clash |

## What is left

- A bridge must still [read each archived message once](bug-hl7-waits-for-archive.md). At 90 ms each, 500 take 45 s. If a history is over 128 MiB, or those being read together are, resends may make no headway.
  `TestKnownBugAVeryLongArchivedHistoryHoldsAnOrderUp` shows a long history and a large one.
- A bridge that restarts forgets what it has read, so [one that keeps restarting](../../checks/thirty-minutes.md#the-hl7-waits-again) may make no headway (`TestKnownBugABridgeThatKeepsRestartingHoldsAnOrderUp`).
- An order with a delivered mark makes two lookups. If the log cannot show the patient from position 0, the first is not kept once it ends, so a slow one is read again.

[The console's lookup](../client/bug-console-slow-history.md) and [Python's](../client/bug-python-slow-history.md) had the same fault, and are fixed.

## What a second tester found

- Two orders for one patient, of which one read from 0 and the other from the window's start, replaced each other's progress and got `AR` for ever. A kept lookup is now replaced only by one that covers it (`TestTwoLookupsOfOnePatientKeepEachOthersProgress`).
- A bridge that had just started knew no end of the log, and so read from 0 whatever its window. That is older than this fix. It now asks for the end first, which costs one call (`TestANewBridgeReadsNothingBeforeItsResendWindow`).
- An order with a delivered mark reads and keeps the history twice, so it meets the limits above at half the size. That is not fixed. With 105 MiB of history the bridge took 565 MB.
- Three guards had no test. `TestAKeptLookupAnswersOnlyForWhatItCovers` now fails without each.
