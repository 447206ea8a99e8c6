# The Python client kept no commits

**Found by** a review of the evidence (K25).

**How it showed.** By reading: if its node's disk was erased before two hospitals had a block, no one had the commit that shows a fork.

**Cause.** Only the Go client and the nodes kept commits.

**Fix.** The client syncs each commit to a bundle in `PROFILE.kept`, which `kestrel audit` reads. It drops a commit once signed heads of two hospitals descend from it, and reports a fork if a node shows other blocks.

**Left.** A JSON or HL7 caller runs none of Kestrel's code, and so can keep nothing but its answers. Its hospital's node keeps the commit, as does the HL7 bridge, which is a Go client (`TestTheHL7BridgeKeepsTheCommitOfAnOrderThatItAcknowledged`).
An append's answer has a receipt, and a plain read's has nothing signed. So each such answer now [waits until a second hospital has the block](../../design/covered-answers.md).

**Cost.** A sync for each new commit, and a call of up to 2 s in `close()`.

**Test.** `test_a_commit_is_kept_until_two_hospitals_have_it`.

**A lead that did not hold.** Python thins its commits only within a round, and Go across rounds. That loses no fork, since the charters that lead to the later commit are kept.
For each of ten offences, on either side, 64 later rounds and a thinning left the fork and a culprit: `TestThinningAcrossRoundsLeavesAForkItsCulprit`. Of two culprits, only one may then be named.
