# A slow node with the only true disk was passed over, and the log forked

**How it showed.** Two of five disks were restored from backups, and all five nodes restarted. The intact node answered at once, but its
blocks took over 3 s to come. A round opened below 900 acknowledged entries, and position 0 was acknowledged twice.

**Cause.** Four timers each let a candidate go on without a live member, and count recalled answers in its place: the fetch of the base, the wait
for the base's packs, the second of grace for an answer, and the two seconds without a suspect's answers.

**Fix.** Every heartbeat carries its sender's tip and bookings, beside its committed height (`paxos/olddisks.go`). A quorum is *doubtful* if a minority of old disks
could have made it. None is used while a seat that it leaves out claims a block above the base or a booking that it does not list, or while any
seated member has claimed a commit above the base. The timers still run, and now decide only whom to ask.

**Tests.** In `internal/lab/sim`, `TestASlowTrueDiskCostsTimeAndNoEntry` and `TestASlowVoteThatOnlyOldDisksSawCommittedIsKept`: all four stories forked before.
`olddisks_test.go` in `paxos` has each rule.

**Cost.** A heartbeat has about 150 more bytes. When two of five have restarted, or three of seven, a liar, or a node that is heard and cannot hear, can hold up
the election until an operator vouches. A member that held an uncommitted block and then died is waited for 3 s, where it was 1 s.

**Two more ways, found by an independent check.** The true disk had taken its seat after the backups, so the old disks did not know it for a member. Or three nodes heard it, and the candidate did not.
Both forked. Now the word of any node whose enrolment has the right to a seat counts, unless it is released, and a heartbeat passes on the most that its sender has been told.
The tests are `TestATrueDiskThatJoinedAfterTheBackupsIsWaitedFor` and `TestATrueDiskThatOnlyTheCandidateCannotHearIsWaitedFor`. It costs about 100 more bytes in a heartbeat,
and a corrupt spare can now hold up such an election too, until a vouch (`TestAFalseClaimCostsAVouchAndNoMore`).

**What cannot be closed.** Five of seven have restarted, and two are wholly silent. Either those two are dead, and the log must go on unaided, or they are
cut off, and hold what two old disks have lost. The five see the same in both cases. `margin` in genesis chooses between the two promises.
For the same reason a claim to an uncommitted block lapses: a leader that dies nearly always leaves one.
`TestKnownBugTwoOldDisksAndASilentTrueOneLoseEntries` shows it.

**Rejected.** Waiting for every live member's answer: one with an empty disk never gives any.
