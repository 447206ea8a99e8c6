# An independent check: what any source proves committed is kept or listed

[The rule](../design/kept-or-listed.md) was tried on real processes, by the runbook's last resort. Recovery kept to it in every run. `kestrel orphans` broke it in two ways, and both are fixed.

## What was tried

Go, JSON and command-line writers recorded each acknowledgement, 1,500 to 33,000 a run. Every node was then killed, and the log recovered.
Each acknowledged entry had to be at its position or on a list, or `orphans` had to fail and name blocks. No entry that is in the log could be called lost.
The Go writer saved only its latest receipt, and the others all of theirs. There were 25 clusters of 3, 5 or 7 acceptors, and 28 recoveries.

| Survivors | Clusters | Outcome |
|---|--:|---|
| Every folder, or one, with and without `--evidence` | 5 | All kept. One was first refused, for a plain start |
| A minority, or the archive alone, and a plain `dev restore` | 3 | It succeeded. What it gave up was listed, or named |
| One folder with 8 KiB of zeros | 3 | In a pack: all kept. In blocks: refused until `--give-up`; the rest was listed, and three blocks were named |
| An old disk, or a stale archive | 2 | Refused until `--give-up`; the blocks were named |
| An old disk, and no client's kept folder for `orphans` | 3 | Finding 1 |
| Two recoveries in a row | 3 | As above |
| Folders that 0161e2d wrote | 4 | As above. One did not become healthy: see below |
| Set-aside folders, with a retention of 4 MiB | 2 | 41 and 22 files were shared. After 24 s of load and another kill, none was shared and none had changed |

Forks were staged 11 times, by four attacks, with each side kept in turn. Given the set-aside folders, `orphans` listed all three entries of the other branch each time.

## Findings

| | What happened | Verdict |
|---|---|---|
| 1 | Receipts were not taken as proof of other entries. Given a stale folder and the receipts, `orphans` exited 0 with 1,462 acknowledged entries on no list | Breaks the rule. Fixed: `TestOrphansSaysWhatAReceiptProvesAndNoSourceHolds` |
| 2 | After a fork, a client's folder proved an abandoned empty block, which began below the kept branch's end. `orphans` said "These sources hold no orphans", in 8 forks of 8. Three entries were lost below that block | Breaks the rule. Fixed: `TestTheAncestorsOfAnAbandonedBranchAreNamedIfNoSourceHasThem` |
| 3 | A plain `dev restore` from one disk gave up 2 to 11 acknowledged entries, with `known_lost` 0 | Limit L1. They were above `may_be_lost_from`, and listed as orphaned |
| 4 | `--declare-lost` could not keep what followed three rotten blocks of the only disk | Limit L1. It says so, and the entries were listed |
| 5 | `orphans` exits 1 if one folder lacks entries, though the archive had them and every receipt was listed | Left. It errs on the safe side, and the message says so |
| 6 | A `dev` cluster of 0161e2d with a folder for its archive never became healthy | Another change had fixed that meanwhile. The repeat passed |

Given only receipts, `orphans` still exits 0, since a hospital then asks about its own. It now names the other blocks that they prove.

`kestrel node recover` removed one to five pack files of each folder before it set the folder aside, and altered none that we could compare. By their numbers they were
the spare segment and those that retention had dropped. We did not read them.

## The changed tests

Each of the first four was also run with its fix taken out, and failed.

| Test | Verdict |
|---|---|
| A second copy of the bodies | Stricter: one file with two names, and a whole folder |
| Withheld bodies | Stricter: the base, the lost range, and failure without the flag |
| Withheld outlines | As strict. The old failure is required without the flag, and the exact base and top with it |
| A block that a fork superseded | As strict under the rule, but narrower: it now gives a certificate. With none the block is still not listed, and no test shows that |
| `NewRemains` in two tests | No assertion changed |
| `outside/recoveries.py` | As strict: ten minutes was the default. It passed, with 0 broken |
| The runbook's drill | It adds a refusal. Its `\|\| true` would hide a missing one, which the test of a stale copy would not |
| A new era replaces a stolen root | As strict about charters, which it now counts. Exit 0 takes a data folder too, since the audit's rule changed |
