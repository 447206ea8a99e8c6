# Are liars still caught?

An independent check of [shorter waits](../design/shorter-waits.md) and [audits at any age](../design/audit-at-any-age.md).

## A longer rival branch

A lying leader has the acceptors vote for a block, and hold a longer branch beside it. They then commit the block, and every promise names a tip that no round can build on.
Four honest acceptors of five take no append, though the liar is gone. They do hold a proof. It has [since been fixed](../bugs/consensus/bug-longer-rival-branch.md).

A late certificate does it in versions 6 and 7, and in the source of `0161e2d`. Late votes do it in version 7.
The same schedule with an honest leader stops nothing. By reading, a tip that outranks a commit and does not descend from it needs a double proposal, or a quorum that gave a false account.

## The audit

We compared it with the auditor of `cac5a1a4` on 300 random forks, in 3,601 audits, with holes, false headers, forged votes and ranges. It forgot blocks after every 1 to 20.

| Found | Now |
|---|---|
| `--quick --to-block` called a fork clean: the range cut off the last block, from which the descent begins | `--quick` takes no range |
| `--to-block` called a rival receipt clean beside a data folder that had dropped all those headers | undecided |
| An audit ended early on lost state alone, where the rest of the log showed another node's lie | only a lie ends it early |
| A certified block above height 2^62 was passed over, where it used to leave a break | undecided |

It still names more nodes for lost state in a few of the forks, perhaps since it holds other certificates. Each such node had signed two statements that contradict each other, and each proof verified.

On real processes a rival receipt was convicted from a sealed tile alone, from the segments alone, and from a live node or a folder of `0161e2d`.
With the header gone or damaged in both kinds of object, the audit was undecided. So was `--quick` with a live node of `0161e2d`.
A restore from a sealed archive was only read, and run as its own test runs it.

## Changed tests

| Test | Judgement |
|---|---|
| The simulator's ghosts | As strict for hidden ghosts. But no voter made a ghost's certificate any more, so a new test plays that |
| The attacks that cut voters apart | As strict. `fat-join`, `fat-read` and `ghost-unanimous` did harm without their fixes, and none with them. So did `ghost-double`, `-hidden`, `-ack`, `-gateway` and `-duplicate`. One run each. The longer cut avoids the stall above |
| All clocks wrong for a moment | It excuses only the refusal of a block dated a year ahead, which is right, and still needs an append |
| A full uplink | The draft's 1 s is missed in many runs. 2 s still fails every partial fix in the journal. But the seed does not fix the run: of 77, none failed, and the worst took 1.63 s |
| An audit that fetches charters | The same assertions, after a wait on a condition |

## The single sync

By reading, a client releases an answer only once its commit is synced or, if the folder fails, confirmed by two hospitals.
No node passes an append stream or its header on: a gateway packs the entries itself. An acceptor ignores the header.
Under strace, an append through its own hospital's replica synced before it printed its position. With the folder broken it still succeeded. No power was cut.
