# An independent check of declared gaps and the undecided audit

Two rules were tried on real processes: [a position is gone only inside a declared range](../design/gone-only-by-declaration.md), and a timeout or a missing copy never reads as "no",
[in an audit either](../design/audit-undecided-without-headers.md). One break and one weakened test were found. Both are fixed.

## What was tried

Each cluster had three acceptors, two spares, a retention of 1 MiB and up to 1,800 entries of 4 KB. Every answer was compared with a copy of the log that was read as it grew.
Each "gone" was compared with the declared range, by the heights in the receipts. Calls went to any node, to an acceptor and to a spare.

| Log | Faults |
|---|---|
| `discard` | a paused acceptor; a newcomer and a killed acceptor; rot in the packs of every node |
| `discard`, nodes of 0161e2d among new ones | old and new clients; a paused acceptor |
| archive | a segment's bodies lost, or all of it: undeclared, with `lost=` and with `from=`; a paused acceptor; the archive unmounted |
| archive with `expire=` | objects deleted and one rotten, before and after they may expire; a killed acceptor |
| archive | some headers lost on every disk and in the archive |

These are the counts of the last run, in 25 states, with both fixes:

| Call | Right | Gone, or incomplete | Try again | Wrong |
|---|--:|--:|--:|--:|
| read | 202 | 175 | 58 | 0 |
| `read --since` | 242 | 111 | 82 | 0 |
| filtered read | 35 | 55 | 20 | 0 |
| lookup | 14 | 77 | 19 | 0 |
| resend | 23 | 17 | 10 | 0 |

No read or lookup was told "gone" outside a declared range. Two resends were untraceable outside one: see the first item under "Left as it is".

Of 37 audits of honest logs, 30 were clean: all those with a data folder, a node, a whole archive or a profile. Seven were undecided, and rightly: five of receipts alone,
one of an archive that lacked a segment, and one with a paused node as a source. In the lab's 12 forks, 105 audits of one or two sources named no honest node.
Two receipts named the liar in nine of the ten forks that leave two. Across anchors they are undecided until the lineage is added, as with 0161e2d.

The first run had mistakes of its own. It took `KeepFrom` for fixed, though it rises on an idle log, and so reported false breaks. And `dev up` stops a cluster that is not healthy, so four states asked no node.

## Findings

**A resend from below a `lost=` range was called untraceable.** Once one body was gone, the duplicate lookup gave up on every earlier entry of the call, since "bodies go oldest first".
That is false of `lost=`. With the bodies of blocks 79 to 98 written off, an entry just below them was refused, though it could be read. The shortcut now holds only inside the range
(`TestAResendFromBelowADeclaredGapGetsItsFirstAnswer`).

**`read --since` gave up below headers that are lost and not declared.** It need not. A binary search can use any header in its range, so it now tries the middle and then halves the way to each end.
That is exact for one run of lost headers, and it never guesses a position. Between two runs it can still be unavailable, if no probe falls there.
With headers 81 to 119 of 167 lost, three times in blocks 18 to 51 were unavailable before, and are found now. The test again requires every time outside the gaps.

## Left as it is

- If a written-off segment has lost its outlines too, a resend from below it is untraceable. The lookup follows each writer's runs backwards, and the link was in those outlines. The answer is "outcome unknown", never "not in the log". Every copy is lost (L1).
- A spare holds no evidence. Asked alone for a discarded or expired time, it says "try again" every time. Other nodes say "gone".
- `lost=`, `from=` and `expire=` are each node's settings, so the log itself declares only `KeepFrom`.
- After headers were lost everywhere, a client that had kept unconfirmed commits waited on the acceptors, one of them in `AwaitOneBranch`, and the status still said healthy. Reads of the gap stayed unavailable, since it cut off blocks that were not written off. 0161e2d gave the same answers on the same folders. The cause was not traced further.

## The changed tests

| Test | Verdict |
|---|---|
| five removed tests of the search for what is left, and the known-bug test | The promise no longer has that search. `history_gone_test.go` requires the exact end, reads there, and requires that strays are served. As strict |
| `TestWhatIsLeftOfAPartlyDiscardedBlockIsRead`, removed | Allowed, since the block is inside the range. But a read across such a block now gets none of it, and only one that needs no lost pack is served |
| `TestADiscardedReadNamesTheEndOfTheDeclaredGap` | Stricter: exact positions, and nine cases for six |
| the four with new exact starts | As strict. The dropped check of `Locate` required a failure where the node has the answer |
| `TestASilentPeerIsWaitedForOnlyOnceAtADiscardedBlock` | Stricter: 3 s for 5 s. The removed half tested deleted code |
| `TestATimeIsFound…`, declared gaps | Stricter: it bounds the position that is named |
| `TestATimeIsFound…`, undeclared gaps | **Was weaker.** Restored |
| `TestALongLineageIsFetchedOnceAndMendedIfItRots` | Stricter |
| `TestANewEraReplacesAStolenRoot` | As strict about charters. Exit code 0 now rightly needs headers |
| the mutant `archived-is-not-discarded` | Removes the same guard in its new place. Read, and not run |
| three known-bug tests that became ordinary ones, and the selection test that now names its node | As strict |
