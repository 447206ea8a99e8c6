# The second format

**Problem.** In the first format nothing but a node's word said who had sent an entry. One corrupt member forged another hospital's order.
Mending that changes every receipt, and receipts must last for decades. So everything else that needed new bytes had to be found first, and
changed at the same time. All of this page was reasoned about, except where it gives a figure.

## Who signs an entry

| Option | Cost at 120,000 a second | Proves |
|---|---|---|
| each entry, by its system | about 7 cores at every checker | the system |
| each pack, by any acceptor | next to none | nothing new |
| **each pack, by the hospital's node or by the system** | a few thousand signatures a second | the hospital; and the system, on its own word or its hospital's |

A signed pack cannot be cut up, so the leader can no longer drop a resent entry from it. A listing therefore names the entries that it *skips*, with a reason.
That turned out to give conditional appends for nothing: a failed condition is one more reason, and its refusal is a receipt.
Positions then depend on the skips of every earlier pack in the block, so the block's Merkle tree carries counts, and a receipt's position is derived and not claimed.

## When is a pack dead?

A maker must know when it may sign entries again, and a holder when it may delete a body.

| Option | Against |
|---|---|
| remember the id of every listed pack | no bound |
| a last height alone | on an idle log the leader must make empty blocks to let a pack expire, and the state holds 4,096 blocks' ids |
| **a rising number for each process, and a last height** | packs that overtake each other wait at the leader, for up to 400 ms |

## What an independent review of the draft changed

The draft was reviewed before anything was built on it. These ten faults were found, and all were mended in the rules.

1. A body that was fetched in order to vote was checked only against its hash, and not unpacked.
2. An anchor did not say which era's root key had signed it.
3. The pack store could confuse two packs that a corrupt maker had given one number.
4. Nothing bounded the packs that one key could leave on a holder's disk unlisted.
5. A custody statement named heights, which mean different blocks on two branches. It now names a block.
6. A body that rode in a block could be dropped under a weaker rule than a holder's.
7. A writer that signs its own pack could move a condition's mark in the summary, and leave the entry saying otherwise.
8. One jump of a majority's clocks would have made every later block too early to accept.
9. "This pack is void" could have reached a client as "this entry is not in the log".
10. A leaver's last block was taken from the last round only, though an earlier one may have seated it.

## What else came with the break

The header gained a skip link and a root of readers' nonces ([believing-no-node.md](believing-no-node.md)). An enrolment gained the right to a seat, and
genesis a recovery key. A pack's header holds a plain hash of its compressed body, so that replicas and the archive check a body without unpacking it.

## A million writers

The session table was copied and hashed whole at each checkpoint, on the core's goroutine. With a million writers that took 58 ms, and a clone 36 ms.
Most writers are idle, so the table now has two levels: sorted rows that snapshots share and that are hashed once, and a small map of recent changes.
The same benchmark, `go test ./internal/consensus/state -bench AgedState`, now gives 3.5 and 3.4 ms, on one 32-core machine shared with other work.
Writers' ids are hashed to 16 bytes, so long ids cost nothing.

A snapshot is still sent in one piece. With a million writers and a full window of keys it is about 64 MB, or a third of a second of a 180 MB/s link.
