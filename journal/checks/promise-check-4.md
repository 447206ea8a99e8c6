# The promises, checked from outside a fourth time

An independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md), at 0ffb7cc, on 8 of 32 cores.
It changed no product code, limit, scenario or rule. Later commits were not checked.

**`races` broke 7 and 43, while the check had overloaded its own cores.** No run lost an entry or gave a wrong answer.

| Run | Appends | Result |
|---|--:|---|
| `outside/run 403` | 1,027,706 | 38 held, **7 and 43 broken**, 22 not exercised |
| `outside/run 403 anchors revocations moves all-moved gateways failing-reads` | 183,829 | none broken |
| A scenario of slow disks, described below | 22,150 | none broken |
| `outside/run 403 races`, as a control with less load beside it | 70,429 | none broken |

Held: 1 to 6, 10 to 14, 19, 25 to 27, 29 to 35, 41, 44 to 50, 52 and 54 to 60. The rest were not exercised. As [before](promise-check-3.md), 56 holds only with the listener's allowance for new control ids.
Power cuts still undo writes: 58 in the fifteen scenarios, of which 35 were in `blackout`. Full disks refused 28. The self-test noticed all 79 spoiled records.

## The failure

Nothing was acknowledged for 25.7 s during one replacement, and for 21.4 s during the next. Of 182,787 appends, 16,132 waited over 45 s, the longest for 90. All were answered in the end, and the cluster healed.

Two other clusters and a Go build had the same eight cores in those 90 s. The likely cause is that the harness, which forwards every packet, was starved.
Dials to running nodes timed out, though the kernel answers those. The network was up to 788 ms late, against 64 in the control, whose replacements took under 4 s.

That is not proof, and the control does not cancel the failure. Clients resent over 100,000 times, which may have prolonged it.
Older code was not put under the same overload, so it is not known whether it would have done better.

Two bugs were found later that prolonged it: [timeouts that followed timeouts](../bugs/client/bug-timeout-follows-timeout.md), and [a backlog that crawled](../bugs/client/bug-resent-backlog-crawls.md).

## Slow disks

Clients and nodes now [sync the commits that they keep](../bugs/blame/bug-power-cut-loses-evidence.md). The check took the load of `moves`, and slowed each sync for 8 to 12 s at a time:
by 200 ms at every node, by 1.9 s at the leader and a replica, by 12 s at both replicas, and by 700 ms at every node.
No promise broke. At 700 ms, writers' 2 s timeouts passed, and the status said for about 4 s that there was no quorum.

The harness slows no client's disk, and undoes no write in a folder `kept`. So it does not check that those commits survive a power cut.

## Who is given `--addresses`

The harness used to give an anchor every node's address after any move. It now gives one, and only in `all-moved`, as the runbook says. That is stricter, and no limit or rule changed.
The other five scenarios run the same command as they did at first. `all-moved` at first gave no address. It now checks the runbook's new step instead, and no longer the bare command.

## The first reproductions

[They](reproductions.md) were run again as ported there: 79, and the changed script for M4. **76 pass, and none shows its bug.** N1 and N4 passed once they had been given port (a) again.

- The original M4 could not be staged, as before. The changed one passes.
- M7 could not be staged, though it passed earlier. Its read is no longer told that entries have expired. In a second look it gave all 6,000 entries, from the first. Where the deleted ones came from was not found.
- L8 and L13 were stopped for lack of time, with no verdict. L13 failed last time.

## Not run

`outside/recoveries.py`, planted bugs and the reproductions of earlier findings; and, as before, liars, hostile keys, wrong clocks, expired certificates, S3, lost renames, age and speed.
