# An independent test of the last fixes

A tester who wrote none of them read `963fa85`, `8c6b313`, `9456ce3`, `fe48b02`, `5d51b8e`, `c752120` and `c00c7c3`, and attacked them at `c00c7c3`, with each node as its own process on a busy machine.
Each case was run once, unless a number is given. No read was wrong.

## What broke

1. **After a restore, one lost segment made every earlier entry unreadable from the log** (promises 35 and 42; older than these fixes). The recovery named only that segment as lost.
   `kestrel archive read` proved and printed the earlier entries, since skip links passed over the gap. A node begins its descent at the block just above the gap, and so walks into it.
   It showed in five runs, and not when the segment kept its evidence. A trial build that descends from the head read them all.
   Below such a gap, a segment with only its bodies was not mended. And `--history` copied nothing from a folder that ended inside the gap, even when repeated as it advises, though the wanted blocks could be linked.
2. **The HL7 bridge gave up an order that the listener never saw again** (promise 56; new with `8c6b313`). A retry hangs up and dials at once. The listener served one connection at a time, and closed any that came within 20 ms of the last one's end.
   Each retry was a strike, and the order was given up after 28 s, in two runs of two. The earlier bridge delivered it, as did this one when the listener queued connections.

## What held

- **Old segments with only their bodies:** two in a row, and four, were mended after a restore, and all 1,160 entries were read from the log and the archive.
- **`--history`:** a folder that ended below the plan, alone or beside the node's own, supplied lost bodies and a wholly lost segment.
- **Stops:** six that were aimed at an upload left the archive whole. With a hung bucket, every node obeyed SIGTERM within 3 s.
- **A recovery's check:** an acceptor with no quorum, a spare, a replica and a gateway all answered, and did not stop it. A gateway that runs alone stops it, and `--despite` passes that.
- **A restarted bridge** recognised a resend at the very edge of its window.
- The earlier testers' cases of a running node of an old root, and of a bar that a recovery gave up, now pass.

## The changed tests

| Change | Verdict |
|---|---|
| `TestARetryCountsOnlyIfItReachesTheListener` replaced `TestAMessageThatBreaksTheListenerStillCostsATry` | Stricter: it requires the giving up itself, and the opposite case. Both halves fail without `sendAfresh` |
| `FuzzStep`'s request is by a dated operator | No weaker, by reading |
| The helper `replaceRoot`, and the fake index's `End` | Their callers check what they did, by reading |
| Python's test of a second opinion | It only gained a check |

One new test has a hole. `TestAStopFinishesTheSegmentThatItHasBegun` sets `stopping` itself, so the archiver's tests all pass without the line in `Run` that turns the fix on. `TestAKeeperKnowsThatItsRunHasEnded` now closes that.

## Not tried

Read only: the replica that greets its seeds, two slow lookups of one patient, the check of the root key against the registrar's records, the lock, and Python's order of nodes. Not tried: forks, and liars.
