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

**Rejected.** Waiting for every live member's answer: one with an empty disk never gives any.

## Why no fix is possible for a true disk that is silent

Take five nodes, A to E, that hold the same log. E leads.

1. C and D are cut off for a while. As that begins, E's machine is destroyed, and A and B are switched off. Then A to D restart from their own sound disks.
2. C and D are cut off for as long. E commits an entry with A and B, as promise 43 says it must, and its writer gets the receipt and leaves. A and B are restored from backups taken just before.
   A to D restart, and nothing that E sends arrives for a time T.

Until T, A to D have the same disks and get the same messages in both. So whatever the protocol, they do the same in both.
In the first, one disk of five is lost and more than a bare majority is up, so they must take appends within 45 s and with no operator
([promises](../../../docs/reference/promises.md) 31 and 43). Let T be longer than that. In the second they then give the entry's position to another.
So "any minority may be lost, unaided" and "any minority may be old, however slow the rest" cannot both hold. The second is kept for every true disk that some node can hear.

Nothing else can tell the two apart. A file beside the key is restored with the machine. A restored disk's last time of writing is that of a machine which was switched off then.
The archive and the replicas may not have the entry yet, since no append waits for them. A counter in hardware that no restore takes back would do, and Kestrel assumes none.

A claim to an uncommitted block lapses after 3 s of silence for the same reason. Let E be heard once in both stories: in the first with a block that no one else got, as a leader that dies usually has,
and in the second with the entry's block, before it has noted the commit on its disk. A claim to a commit has no such twin, and never lapses.

`margin` in genesis chooses which promise gives way. At the largest minority (2 of five, 3 of seven) both stories wait, and no entry is lost. The price is a vouch in the first.
`TestOnlyTheMarginChoosesBetweenASilentTrueDiskAndADeadOne` plays both and checks that the four disks are the same. `TestKnownBugTwoOldDisksAndASilentTrueOneLoseEntries` shows the loss under the default.

**An independent check** finds the argument valid, once C and D are cut off in both stories, as they now are: a protocol could have noted that on their disks.
But no command sets `margin`. `kestrel consortium genesis` always writes 1, so a wider one is no remedy that a hospital has today.
