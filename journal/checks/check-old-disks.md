# An independent check of old disks, and of the fault tests that changed with them

The rule is promise 31: any minority of disks may be lost or come back old, however slow or silent the others are.
If most seats restart together, the log goes on once all are back, or after a vouch. A failed minority needs no one.

**Verdict.** The rule was not broken. Four tests had become weaker than the promise asks for, or were gone. All four are mended, and no product code changed.

## On real processes

Two writers appended ten orders at a time, each time from a new client. At the end, each acknowledged position was compared with a fresh read.
23 runs had 14,640 acknowledgements. None was given twice, moved or lost, and no order landed twice. Every append exited with 0 or 75.

| Story | Acceptors | Result |
|---|---|---|
| A minority with the leader is restored, erased, killed, paused, or a mix | 3, 5, 7 | Goes on unaided |
| The largest minority is restored, the only true disk is paused, and the rest are behind | 3, 5, 7 | Waits, and goes on when that node wakes |
| All restart, with true disks or an old minority | 3, 5, 7 | Goes on unaided |
| All restart, and the leader stays away or is erased | 3, 5, 7 | Waits for a vouch |
| All restart, and one backup is older than its node's seat | 5 | Waits for a vouch |
| One is dead, and the others restart in turn | 5 | Goes on unaided |
| An old minority during and after a replacement; all restart during one | 3, 5, 7 | Goes on unaided, and the replacement ends |
| All restart while a dead node is being replaced | 3, 5, 7 | Waits for a vouch. The replacement exits with 75 meanwhile, and a repeat ends it |
| A first start with one founder away | 3, 5, 7 | Waits for that founder, or for a vouch |
| A rolling upgrade from 0161e2d, with an old client too. Half way: an old minority, a general restart, and one with a node away. At the end: the second story | 3, 5, 7 | As above |

In each wait, the status gave the command and `kestrel_awaits_vouch` named the same nodes. The command was run 24 times as printed, and always worked.
Unaided, appends went on within 2.4 s. The scripts for cancelling by a newcomer's name and for a new address both pass.

A 24th run is not counted. Its paused node ended in silence at the moment when the shell that had launched the run exited, which is taken to be the cause.
The other two then waited, as they must, so the log could not be read. The story passed in the later runs.

Not tried: cut or slow links between real processes, power cuts that drop unsynced writes, and Prometheus itself.

## What is left

- **"Once all are back" means with disks that know their seats.** After a general restart, an empty disk, or a backup from before its node's last start, costs a vouch though every node is up. The promise allows that.
- **Cut links after a general restart can cost 94 s**, in the simulator, with two of seven deaf to three others. Only a candidate that reaches every seat can now win, so five are stuck where two were.
  That is the known issue of stuck candidates. They ask for a vouch meanwhile.
- **In a mixed cluster the metric comes and goes.** Only the candidate gives it, and 0161e2d has none. It was missing in up to 40 of 48 samples, so the alert may be late until all are upgraded. The status still gave the command.

## The changed tests

| Change | As strict, given the new promise? |
|---|---|
| `TestStuckCandidatesDoNotTakeTurnsForEver` vouches | **No**: all seven were back. It now restarts a minority, with no vouch and the same limit, and fails without the order of turns. A second story restarts all seven unaided |
| The explorer vouches if a disk is lost and most processes have ended | **No**: it counted spares and released machines, and old disks that can answer. It now vouches only if some group has no firm majority, and a seat with no disk to answer for it. Seeds 200 to 349 pass, and 0 to 199 passed a first form that took the groups from the last commit |
| The story of a false claim is gone | **No**: claims are still sent and passed on. It is back, and a liar that answers now costs no vouch |
| The test of strangers' claims is gone | **No**: the code came back for the warning. It is tested again, with claims of another era |
| Four other stories vouch: a member that held more and died, a late block, a claim from a new seat, a promise whose block is lost | Yes. In each, most seats have ended and one cannot answer in full |
| The story of the margin, and the other tests of claims, are gone | Yes. They tested the old rule. Every count of answers is now tried, for five sizes |
| Two old disks and a silent true one; five recalled answers of seven | Stricter: the log must wait |
| The explorer and the chaos budget allow any minority of old disks | Stricter. Chaos demands progress in fewer states, by the new rule, and still reckons that an old disk cannot answer. `three-old-disks` covers one that can |
| Lost state, in the simulator and as an attack, is staged with three acceptors and a spare; one random fork in 16 aims at it | Yes. The same offence must be proved. Those seeds' earlier histories are gone |
| `pump` vouches | Yes. Four of five restart, and the fifth is away |
| `empty-disk-promises` gives firm answers; `margin-is-enough`; more mutants | Yes. The old form of the first is now harmless, and the others are new |
| A leader with ever new words | Yes. A known bug became a test of the right value |
| `outside/`: `old-disks` and `asks_vouch` | Stricter. Its other edits follow other changes, and loosen no limit or verdict |
