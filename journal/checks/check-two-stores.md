# An independent check of the archive's two stores

This is of `f644e7b4`, by a reader who wrote none of it. It found [two ways in which a dropped store left too soon](../bugs/archive/bug-a-store-left-too-soon.md). Both are fixed.
Each trial below was run once, on real processes with folders for stores, on a busy machine.

## The roll from `55d34d04`

`outside/upgrade.py` ran with 5 s of history, where its default is 150. `55d34d04` founded five acceptors, two spares, a replica and a scoped node, with 2 MB of retention. Its writers, follower and HL7 bridge ran throughout.

| Step | Result |
|---|---|
| each node rolled, one back and forth, and a replacement while both programs ran | healthy within 2 s of each step; released in 0.4 s |
| `kestrel upgrade 9` with one store | refused, with the step and the nodes that had yet to take it |
| a second store, the switch, and another replacement | released in 0.7 s |
| drops under the old program, under both, and after the switch | every acceptor dropped a new block within 4 s |
| 29,028 entries | each was in the log once, at every full node, and in each store alone, to both programs |
| then, by hand: every disk and `main` lost | `second` restored all 29,028, and `main` was filled again |

An old node cannot have a second store, so the switch beside one is now refused for that reason, before its version is judged.

## Restores

Each had three acceptors, and lost every disk. Drops went on after each.

| Stores | Result |
|---|---|
| `main` is a stale backup. `second` is ahead, and is away only for the restore | the new era used the heights again. Each store alone then gave the new log, and an audit named what was given up |
| the same, but `second` comes back empty | it was filled, and each store alone gave the log |
| `main` is a backup of an earlier era, and `second` is whole | nothing was lost, and each store alone gave the log |
| `second` is wiped | the same |
| `expire=20s`, with old objects deleted. A third store is added, `main` is dropped and an acceptor is replaced, beside a scoped node. Then only the third is left | its audit passed. The log went on from its end, which lacked the 40 entries of the last 1.2 s |

## Only read

Nothing was found in write-offs, `discard`, the dropping and search of records of access, swapped addresses, a store that is seeded with a copy of another, or what a lying leader or archiver can have witnessed.
No bucket was tried.
