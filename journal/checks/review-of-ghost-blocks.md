# A review of ghost blocks

A *ghost* is a block that was certified, and that the log went on without. An independent check had one aim: to make an honest node act on one.

## What it found

Each test failed before its fix. The attacks run on real processes: `kestrel-lab abuse --attack NAME`, and again with `--without-fix`.

| | What happened | Fix | Test |
|---|---|---|---|
| 1 | **An acceptor served a ghost for good, with no fork alarm.** It held the true blocks as pending, was sent the ghost, and then a snapshot. The store adopted the pending blocks, which closed the hole. A backfill could do the same | Nothing is adopted or filled unless it joins the committed blocks beside it (`blockstore/join.go`) | `ghost-skip`; `TestUndecidedBlocksCloseNoHoleOverAGhost` |
| 2 | A ghost at the end of a span with too few certificates was not counted as evidence. The backfill wrote the true header over its own, and the node went on serving the ghost | The same | `TestEvidenceIsNotFilledOverAGhost` |
| 3 | **A recovery put an archived ghost in the new era.** A ghost checkpoint stopped the recovery, and a later snapshot of another branch overruled the folders | The folders' branch is kept, or with none the archive's highest. Pieces and folders' runs are linked to it by hashes | `TestAnArchivedGhostIsInNoPlan`, `TestTheArchiveDoesNotChooseTheBranch` |
| 4 | Whoever carried a signed plan could add a ghost to it | A plan carries the headers that link each of its blocks to its base | `TestNoGhostCanBeSlippedIntoASignedPlan` |
| 5 | `kestrel archive read` printed a ghost, and with `--limit` ended well | It links each span to the archive's highest block first | `TestAnArchivedGhostIsNotPrinted` |
| 6 | A forwarded duplicate lookup passed on a ghost's receipt and kept nothing, so no one was named | It keeps, as other forwarded calls do | `ghost-duplicate` |
| 7 | A gateway-only node passed on a false order beside a true commit, and a page that began later than was asked | It checks whole receipts, and where each page begins | `false-receipt` |

The first two have one cause. `Store.Unbroken` took neighbouring heights for parent and child, and only one of the ways to fill a height checked that.
The rule is now the store's own. `JudgeCommit` would have stopped none of the seven: it cannot tell a ghost from a true block.

## What held

These were read, and not attacked on processes.

- History's reads from peers and the archive, the index, and custody's checks link each block to the node's own chain.
- A charter that rides on a pack stream is verified like any other. The commit that it comes with is still judged and kept.
- The working state's tables are deep copies, and the committed state takes them only from a block that it commits.
- A node that feeds a ghost to another from its disk gives it a head that gossip compares.

## What is left

- A node still commits a ghost on its certificate, and serves it until gossip halts the log. It holds the evidence.
- With the archive alone, a ghost that follows the archive's true end can become the base. Nothing there contradicts it.
- A piece below a gap in the archive is judged by the charters, and as if the archive ended at the gap. A plan still takes no block that is not linked to its base.

What else was left then is [since closed](../design/the-last-single-words.md).
