# An independent check of outlines off, the upgrade in place and gaps

It began with what [becoming light](../design/becoming-light.md) had left. Each fault was found by reading, and its test fails with the fix taken out.

| Fault | Cause | Fix |
|---|---|---|
| After a fork within one round and a recovery, a light node gave an entry of the branch that was given up | no hash joined the blocks below a gap to the run | blocks of an earlier era are read there only once a descent from the latest era reaches them. A binary search finds the fork. Nothing is deleted |
| A fork at the tip cost up to an epoch of true blocks, which the log may have discarded | the cut went to the epoch's start | it goes back by one block, then two, then four |
| A rival block below a gap made a recovery cut off the true run above it | the search took the blocks that stand for the lowest | a base that stands keeps the run |
| While its feed lagged, a light node called entries discarded that it had | it passed the read on, and the refusal back | it says to ask again |
| A Go client that did not name the node was told that entries from before the upgrade were discarded | it asked only for lists | after that refusal by other nodes, it takes its light node's word for just those positions |
| Two of five acceptors could hide an entry from a read that a light node passed on, as it does in a gap | the node asked two hospitals | it asks most acceptors |

Not chosen: to prove the descent as the gap is made, which misses a gap from before the recovery. Nor to delete what is refuted, since one liar could then destroy a last copy.

## What held

- A consumer that is held to the node delivered every owed order across the upgrade, whether the replica ran, was away, or had an empty disk.
- By reading, a Go client's unlisted page needs most acceptors, or its own hospital's node and another's.

## What is left

- If no node has the headers for a descent, blocks below a gap are believed unless a recovery knew of a fork, is missing from the lineage, or a source has a rival. Then they stay on the disk, and are a gap to readers. A proof is not saved.
- The doubling cut may still take as many true blocks as the branch had false ones.
- Not tried: the HL7 bridge's cursor and a folder of `55d34d04` across the upgrade, links beside a gap, sources' excerpts, and new ways for a scoped key to learn of a stranger.
