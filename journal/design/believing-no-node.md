# A client that believes no single node

Independent checks broke three promises with one corrupt key each.

- **A ghost.** A leader had a block certified, showed it to one reader, and went on without it. Two default readers held "morphine
  100 mg" and "10 mg" at one position, the status was healthy, and the audit was clean. Clients compared only heads, and kept nothing.
- **A capture.** Another hospital's replica listed every other node as revoked. Clients took the list, and the replica then gave them an old
  head as fresh. Six fresh reads of seven missed a cancellation.
- **A jam.** One frame of 32 MiB kept the fork alarm busy for half an hour.

`kestrel-lab abuse --attack NAME` replays each: `ghost-double`, `ghost-hidden`, `ghost-unanimous`, `capture`, `capture-own` and `jam`.
With `--without-fix` each does its harm again. Figures here are from one 32-core machine, shared with other work.

## What to keep

| Option | Cost at the peak | |
|---|---|---|
| keep every commit, as `--evidence` does | 10 GB a day | measured by the checks; it is why that was off |
| keep only the highest | under 1 KB | reasoned: a ghost is lost when the reader moves on, unless each move is proved |
| have two hospitals confirm before each answer | a round trip and a sync more in every wait | reasoned, and refused |
| **answer at once, and keep until two hospitals have confirmed** | 10 µs a commit, or 0.25% of a core | `go test ./client -run x -bench Keep` |

In 20 s at 120,000 appends a second, 230 blocks a second, a follower's folder held 1.2 MB at most. Eight clients that shared one profile held 7.6 MB
together. Each left 878 bytes, and the next command left one such file in place of the eight.

**A write is not free either.** The first plan was to `write` each commit before acting on it, with no sync, so that a kill lost nothing. But a
write can wait for a file system that is busy syncing for others. We did not measure that; we moved the write to its own goroutine.
The price is that a kill can lose 10 ms of commits.

**A child can stand for its parent**, since a block that is not in the log has no descendant there. That would bound the folder with no
confirmation at all. It is not enough alone: if the liar shows blocks 10 to 20 and the true log idles at 12, block 20 contradicts nothing that
can be checked, and block 10 does. So the client thins only beyond 2 MB, and always keeps the lowest. If a commit is above the end of an idle log, the client makes the log
grow, by fresh reads, until nodes can judge it.

**Shared profiles.** One file for all processes needs a lock around every write. One file each needs someone to clear up. Each process holds its own
file locked, and a new process takes over the ones that are not. That also gives a killed client's commits a second chance to be confirmed.

## Showing descent

A Merkle mountain range in each header gives shorter proofs, but every node would have to store its inner hashes, and a newcomer copy them. A
skip link needs nothing beyond the headers, which nodes keep for ever anyway. A descent is at most 3 log₂ n headers of 280 bytes, and about a dozen
over one second of the peak. Evidence grew by 64 bytes a block, for this link and the root of nonces. All of this was reasoned, not compared by measurement.

A node sends a descent as a bag of headers, and the client follows hashes through the bag and through what it holds itself. A reader that has seen every
block is sent almost nothing, and a false header simply links to nothing.

The descent is in the answer whenever a client takes a node's head. It is not in each acknowledgement: that would put old headers
on the append path. So on an open stream a commit is acted on first, and its descent is proved within about a second.

## Fresh reads

A barrier was a node's own counter, which showed a reader nothing. It is now a Merkle root over readers' nonces, and it hashes in the node's barrier
before it. So the leader needs one place in its queue for each node, and whichever barrier commits serves all the earlier readers.

**The proof hid two planted bugs.** The fault runs stopped catching a node that skips its barrier, because the Go client now refused the answer and tried
again. Callers of the plain API still take the node's word, so those runs gained a reader that does.

A nonce does not make a filtered read complete, and we saw that only after `capture` passed. Such a read, from another hospital's node, now fetches every entry.

## Whose word on the members

Revocations are in the replicated state, and a proof of one would need that state to be a Merkle tree. Instead a client takes the word of two hospitals, of which one
key cannot be both. It counts only acceptors and its own hospital's nodes, since two machines that were thrown out are easier to find than two seated ones.

The first design let any list say that a node was leaving. One acceptor could then make itself every client's first choice, stall, and be chosen again five seconds
later. Only a node's own word, or a charter, now demotes it. A refusal was the same kind of hole: one "permission denied" ended a call for good. It now takes two nodes.

## Time

Time never falls, so a leader could fix it in the far future for ever. Refusing to vote for such a block is not enough. A node that holds it names it in
its promise, the next leader must build on it, and then no one votes again. So a node refuses to hold it. But that makes a node with a slow clock as good as dead, and the
fault runs set clocks wrong by hours. A slack of a minute would need leaders to work out a majority's time. We took a slack of a day. A corrupt leader can make time stand still that long,
and a read from a time then starts too early, which loses nothing.

## The alarm

The reader of bundles looks for the next record byte by byte, so that damage costs little. In the junk, every eight bytes claimed a record of 16 MiB, and each
claim was checksummed, under the one lock. A peer's exhibit has no excuse for damage, so it is now read exactly. That cures only the instance, since valid
evidence can be slow too. So evidence is verified before the lock is taken, and each sender may use a tenth of a processor.
