# After a crash, a voter could not give out a body that its vote rested on

**Found by** [an independent review of the data path](../../checks/review-data-path.md).

**How it showed.** A node was started on a disk that had a pending block, with a small pack's body riding in it. Its pack store lacked the body, as it does
after a crash within half a second of the vote. It still lacked it after the start, and peers fetch bodies from there alone.

Only that much was run. By the code, it does harm if a lying leader has given other acceptors the block without the body. They then
cannot vote on top of that block. And if it is committed, and the voters skip past it by a snapshot, they may fill it in from a copy that lacks the body.

**Cause.** The body went to the pack store when the block was written, but the vote waits only for the block's sync, and a start writes no block.

**Fix.** A start puts the bodies of its pending blocks again.

**Test.** `go test ./internal/node -run TestABodyThatRodeInAPendingBlockCanBeFetchedAfterACrash`

**Cost.** None: a body that is there already is not written twice.
