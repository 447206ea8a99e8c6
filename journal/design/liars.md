# Liars

**Problem.** Show that real forks are attributed, with corrupt nodes that use real keys against unmodified honest ones, and
with no hook for lying in the core or in `kestrel`.

**Options** (reasoned; only the last was built).

| | Against it |
|---|---|
| a script for each offence that speaks the protocol | a second implementation, which finds only the forks that its author thought of |
| a node built with source edits, as the planted bugs are | needs the Go toolchain, and breaks whenever the core is edited |
| a node run twice from a copy of its disk | a restart draws a new seat, so it can show only lost state |
| two unmodified cores with one key and one seat, each honest with its own side | cannot tell a lie that no core would |

**Choice.** Two faces. Every offence then comes from what the sides go on to do: both append (double proposal, double vote),
one holds an election (hidden vote), one is handed over (broken yield), both are (hidden round), or both replace a member
(double succession). The simulator covers the weakness by also altering answers and signing them again.

The demo takes the third option, since it needs no liar's code. Its verdict is therefore lost state, and it points to the lab.

## Real processes

`internal/lab/liar` keeps its two cores in step until it is given sides. Each of the 11 attacks of `kestrel-lab fork` takes 1 to 4 s.
Run four at a time on 2 cores of one 32-core virtual machine, shared with other work, 132 of 132 runs passed, in 9 s at most.
In the 120 that left both branches on honest nodes, every one of those had raised the alarm a median of 130 ms after the sides
could talk, and 590 ms at most.

Under the race detector one attack then failed: a slow gateway resent the batches that the liar held, and the repeats split
the full block. The liar now merges them into one batch.

A liar can take the lead at will: nothing shows that the leader consented to a planned bid. It can also ask for any replacement.
Neither is an offence, and both are among the disruptions that are not promised against.

## The simulator

Two worlds with one seed are the same until they split, so a fork needs no copy of a core's insides. Honest nodes live on in one
world and liars in both. In over half of the histories messages also cross between the worlds, and no alarm halts anyone, so
honest nodes meet both branches. A history counts as one fork if two honest nodes committed different entries at one position.
Three such pairs of receipts are each audited alone, and then everything that was ever signed.

`go test ./internal/lab/sim -run TestForks -seeds 15000 -v` takes about 15 CPU-minutes on that machine. These counts are
from before the alarms and pledges were added:

| Histories | Forks | Double proposal | Double vote | Hidden vote | Broken yield | Hidden round | Double succession | Lost state | Wrong vouch |
|---|---|---|---|---|---|---|---|---|---|
| 15,000 | 11,147 | 5,365 | 2,050 | 2,724 | 2,001 | 2,392 | 563 | 495 | 1,441 |

Every fork was attributed, and no honest node was named. A fork may show several offences. A wrong vouch names the operator,
who in those histories vouches for a liar that pretends to have restarted.

## Two ways to frame an honest node

Both were found by reading the core while planning the attacks, and confirmed as stories in `internal/lab/sim/fork_test.go`. The argument in
the threat model had taken for granted that an honest node stays on one branch, and that its commits only raise its tip.

1. **A second stop.** A snapshot does not show which branch of a round it is of. A corrupt leader let a matchmaker sign
   its stop, made it skip to a branch with another successor, and asked again. The two firm stops *convicted it* of double
   succession. Its memory now holds the successor that it named. Checking the snapshot's ancestry would need every header
   in between, which a skip exists to avoid.
2. **A forgotten vote.** A vote's only record was its block. A longer branch of an earlier round displaced that block, and
   after a restart the node denied the vote. Two such nodes could be named for lost state with no disk ever rolled back.
   The tip is now written to the memory before such a commit, which never happens unless the log has forked.

**A wrong guess** was that random histories would find such things. The first 6,000 found neither. With an ambush added, in which
a liar shows the other branch to a node that has just signed, 4 of 3,000 find the first when its fix is taken out. None finds the second.

## What the crash-only audit missed

It took statements only as they were sent, and votes only one by one, so it could never have found lost votes. It lacked
the enrolments of spares that were in no charter. It now takes every statement that a core hands over, whole certificates and every
enrolment. It also requires that each recalled statement is true unless that disk was rolled back, which no audit can, since one such falsehood convicts no one.

That failed at once, in 8 of 100 histories: statements were signed before their sync, and one that a crash kept from being sent
contradicted what the node later recalled. With a vouch, the pair convicted a blameless operator. The core now hands over
a pledge, which is signed only after the sync.
