# An independent check of the work on the peak

The check covered the speed changes since `5613b0a3`. It read their diff, ran real processes under faults, and repeated the new tests.
It found no lost entry, no wrong entry and no stale fresh read.

## What was found, and fixed

| Finding | How it was found | Fix |
|---|---|---|
| A replica sent on the acceptor's whole page for a passed read. So `leaving` was the acceptor's, and a lying acceptor could set `scope`, for which a client blames its own node | by reading; a test of `leaving` then failed both ways | the replica puts the proved entries in a page of its own |
| A client that froze inside a message kept an upgraded stream's quota and place for good. HTTP/2 ends such a client by its pings, and a pack stream by a deadline | by listing what HTTP/2 had done for the old stream; a test then waited 60 s in vain | the stream ends after 30 s with no byte of a message that has begun |
| The tests of upgraded streams left a connection behind at each refusal. If a place was slow to come free, they used up the key's connections, and could never pass | the test of the second fix still failed with that fix | the tries share one connection |

My own first test of the passed read failed in 2 runs of 10 with pauses of 0.3 s. I had guessed that its replica would answer for itself
when the acceptor was late, but it had no log. The test now waits for a page that was passed.

## Real processes

Three acceptors, an archive in a folder and a retention of 64 MB, on five crowded cores. The waits therefore say little.
Each run had `bench` of both programs, and four pairs of clients: one appends, and the other at once reads fresh, mostly at a replica, in five forms.
The first two also had `append --receipts`, and Python's batches with 1 MiB payloads, failing conditions and resends.

| Run | Acknowledged in `bench` | Append, then fresh read | Wrong, stale or unanswered |
|---|---|---|---|
| A cluster of `0161e2d` rolls to this program, node by node | 240,000 | 2,199 | 0 |
| An acceptor and a replica paused, the leader killed, a replacement, all acceptors killed at once | 422,500 | 2,247 | 0 |
| Protocol 7, eight replicas: one starved, one killed, all acceptors killed at once | 220,000 | 2,626 | 0 |

- 253 sampled receipts verified with this program, and 50 with the old one.
- After the second run the archive alone gave all 631,294 entries. The nodes were no longer counted on for the first 536,605.
- Only the starved replica shed. A busy replica had lowered threads, and an acceptor had none.
- An append took 0.37 s just after an idle leader was killed.
- `kestrel access` shows a passed read twice: at the replica, and at the acceptor through the replica.
- In the second run the new `bench`, at 6,000 a second with conditions, waited up to 9.7 s after all acceptors were killed. The old one, at 500, waited 3.9 s.
  I suspected the new stream. The third run gave both 2,000 a second, and they waited 2.0 and 2.1 s.

## Only read

Killing a process drops no unsynced write, so the order of syncs and answers was checked by reading.
The archive is paced, and archivers are excused, only with over sixteen of them. That was read, and its tests repeated.
