# Are the fault tests as strict as they were first written?

This is an independent check of the tests from 0ec0944 to a43ed21. [Earlier](changed-tests.md) [ones](changed-tests-3.md) have their own pages.
[A later check](changed-tests-5.md) put back the limits that this page finds looser, or made them expected failures, and says which remain.
It compared the numbers and the assertions of every function in the tests and the lab that both commits have, matched each of the 26 tests whose names are gone with its successor,
and read the changes to `.ci/run`, the Makefile and the lab's checker. It would not see a change that keeps every number and assertion, unless this page names it, nor a limit that was loosened before its first commit.

## The tests that were looser at 0ec0944

All have their first limits and workloads again, but for the two marked. Each passed one run.

| Test | Now |
|---|---|
| `TestRogues` | 10 s, and 40 s only for three acceptors after a restart, as at first. The liar is not switched off. Only seed 802 was run |
| `TestABacklogOnUnevenNodesMakesNoMoreUploads` | 83 uploads, and the first read times. 10 runs of 10 passed |
| `TestLatenessMakesNoMoreBytes` | both squeezes, and 8 s |
| `…SaysWhenItIsSecondsBehind`, `…NeverFetchesItsOwnPacks`, `TestWithNoArchive…`, `TestHistoryYields…` | 2 s, 150 ms, 150 ms and 30 ms |
| `TestAFailedForwarderCostsUnderASecond` | 16 replicas and three victims. It runs for 8 s, where it first ran for 4. That diluted its bound on bytes, which now holds at both times |
| `TestAFloodOfAsksHurtsNoOneElse` | the whole flood |
| `TestEachNodeMovesTheLogAboutOnce` | 35 replicas and 200 ms. **Still looser**, below |
| `…IsExcused`, now `TestAReplicaThatWritesMuchDoesNotCarry` | the first times and limits. **Still looser**, below |

## Looser than first written

Each bounds bytes, time or load. None is about lost data or a wrong answer, and the earlier pages declare all but those marked †.

| Test | Was, and is | Why |
|---|---|---|
| `TestEachNodeMovesTheLogAboutOnce` | with 35 replicas the acceptors sent the log once, and each at most a quarter of it; twice, and a half | design |
| `TestGroupsAreBoundedShallowAndLocal` | the acceptors fed one group; three | design |
| `TestAReplicaThatWritesMuchDoesNotCarry` | a replica was spared for serving a reader, and two of eight busy ones were; it is spared for writing, and none of eight is | design |
| six tests of the mempool | 3 copies of a pack, and up to 0.4 more; 5, and as many more | design |
| `TestASmallPackOnAQuietLogRidesInItsBlock` | no copy; 1, the packer's own | what is counted |
| `TestLostCopiesAndOffersAreSentAgain` † | 7 copies in all, with the packer's own; 8 | design |
| `TestAPackerKeepsToItsOwnNodeUntilThatLeaves` † | it also required a full node's packs to be shared evenly | the mechanism is gone |
| chaos, when a clock jumps over 12 hours | the clock stayed wrong; it is set back before health is demanded | a promise was narrowed |
| stories `slow-bucket`, those in which all are short, and `log-stops` | the archive's bytes were 1.5 times the log; 1.75 and 3. `log-stops` may send more | the first two bounds fail now and then |
| stories of whole nodes | entries sent while the start's backlog drains have no bound on their waits | |
| `make race` | packages with a virtual clock get one processor, and fewer clusters run at once | the race detector crashes |

**Gone with their mechanisms, and with no successor:** `TestCongestionWindowReopensWhenTheLogStaysSlow` and `TestTheAssuredRateHoldsWhileOthersBookTheSpareLink`. `TestARefusedCopyDoesNotMakeItsHolderSeemLate` has since come back.
`TestBackfillHurriesOnlyForASlowRelease` has a successor that tests another rule. The other tests whose names are gone are above, or were renamed and are as strict or stricter.

**Not run by CI.** The four stories behind `-missed` (`lost-quorum`, `lost-sources`, `restock` and `late-reader`) fail in some runs or in all. They are marked as known to miss, and skipped. CI runs short forms of `lost-quorum` and `late-reader`, which are expected to fail.
CI does not give `internal/lab/sim/whole` the flag `-long`, so it also skips ten stories there, `silent-leader` and `filtered-read` among them, and the bugs that are planted for their judge.

## Tests that were changed to make them steady

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| The attack `trim` holds the clocks until the trim is proposed (a43ed21) | Yes: a starved rogue is rightly deposed | Yes. It demands the same, and did its harm in 3 runs of 3 without its fix |
| The attack `pad` campaigns until it has sent its charter (a43ed21) | Yes, likewise | Yes. Only the staging repeats, and the verdict is taken once. Harm in 3 runs of 3 without its fix |
| `TestReadOfDiscardedEntriesNamesTheFirstAvailable` silences the other nodes (8a544fd) | Yes: they had the entries, and a reader may turn to them | Its assertion is the same, and it gains a case. It no longer shows that a reader believes its own node while others answer. Read, not run |
| `TestReadNeverCrossesToAnotherBranch` silences the other node until the first is killed (8a544fd) | Yes: the other could rightly be read first | Yes. Read, not run |
| A killed fake node's address is refused, and a fake's list says who is a replica or a gateway (8a544fd) | Yes: the port could be used again | Yes. No assertion changed. Read, not run |
