# An election waited for a block that had come after its holder's promise

**How it showed.** `go test ./internal/lab/sim -run 'TestExplore$' -seed 2266 -seeds 1`: one of seven was dead, some had restarted, and no leader came in 40 s.

**Cause.** A candidate uses no doubtful quorum while a node claims a block above its base ([why](bug-slow-true-disk.md)). The base is the highest tip
in a promise, and only a seat's first promise was kept. But a node goes on taking blocks after it has promised, though it votes for none. A late proposal does it.
So does the candidate's own fetch of the base, when that fills a gap below proposals which had come early. The node then claimed more than it had promised,
the others passed the claim on, and nothing could raise the base. Only another candidate ended the wait, and in that history each one met the same fate.

**Fix.** While a claim holds a campaign up, every seat whose node claims more than the base is asked for a promise, the candidate's own too,
and a promise with a higher tip takes the place of the first. No claim is waited for any less.

**Test.** `TestABlockThatComesAfterAPromiseDoesNotStallTheElection` in `internal/lab/sim`. Both stories stalled for good before.

**Cost.** One more round trip in such an election. No message changes.

**Rejected.** Ignoring the claim of a node that has promised: hearsay does not say whose claim it is, and the block may be one that old disks have lost.
Always keeping the highest promise: a liar could then keep any campaign fetching.

**An independent check** found no harm in a second promise: no offence sets two promises against each other, and the base is at least as high as every promise in the charter.
It found the same wait where the holder's disk had been erased: its claim held up the old seats' promises, and its new seat was not asked again until those were enough.
Now any claim that holds up the promises has the seats asked (`TestAClaimFromANewSeatDoesNotStallThePromisesOfTheOld`).

Another check saw that test fail without the fix. By reading, every seat that was asked before still is, and no more often.
