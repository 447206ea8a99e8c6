# Tests that were changed after they failed

This is an independent check, at 4c3f745. [Earlier ones](changed-tests.md) have their own page.
It asked of each test whether it was itself wrong, and whether its replacement is as strict. Each planted fault ran once, unless a count is given.

## The receipts with too few copies were a false alarm

In four of its author's trials of `lost-quorum`, the judge reported a receipt that a majority had not synced. It searched only the last 16 MiB of each disk.
A search of 160 MiB found a majority, but that does not settle it. The judge looks for a payload, and a resent entry is also in earlier packs that no block lists.

So the check looked for the receipt's own pack, at the moment of the receipt. A copy had to be a whole synced record, with the pack's id and the hash of its body.
It also had to be still readable from its file. There were eight runs: two seeds, with `overtakeFor` and `StallAfter` each as it is and raised.

| | Count |
|---|---|
| Packs with a receipt | 14,840 |
| Those with a record of their own on a majority | all but 24 |
| Those 24 | were small enough to ride in a block. The search for a payload found each on a majority |
| Copies that were synced, and no longer readable | 0 |
| Receipts that the old judge found short | 11, in five runs. It saw 0 to 3 copies |
| Their true copies | 4 to 6 |

In each of the 11, the copies that the judge missed were those with 16 MiB or more synced after them. That is the whole explanation, and no data was lost.
No machine loses power in these stories, so this shows what was synced, and not what a restart recovers.

One of the 11 came with the constants as they are. No one saw it, because the story ends at a wait that runs out, before the judge speaks.
The judge also never looked at the backlog's entries.

## The verdicts

| Test | Was it wrong? | Is it as strict? | Planted |
|---|---|---|---|
| `filtered-read` | Yes. With no filtered read, each acceptor takes 1.0 to 2.1 MB/s from the archive. The draft gave 1.62, and then 1.19, which is within the bound | At a replica, yes. No story now reads with a filter at an acceptor | Asking for every pack, or for whole segments, gives 4.5 against 1.25. The first **passes** if only acceptors do it. Leaving out one pack in ten **passed** |
| 100,000 writers | Yes. One client has no room for them, and the promise is a hospital's | Yes | It fails with a table of 90,000, by making no progress. With 180,000 writers it fails with the documented error |
| `across-anchors`: the offence | Yes. Either offence is true, by which side was higher | Yes, but it stages only one order. With the other forced, the audit names the same liar for a broken yield | An auditor that ignores a charter's base names no one, and it fails |
| … its reader | Yes, by reasoning: the receipt must begin at an anchor, and the attack checks that it does | Yes | |
| … what the runner skipped | Memory, a new append and the disks need a node. The check for crashes does not | **No** | It **passed** with an honest node killed |
| … `TestEveryHonestNodeFindsTheFork` | The skip is right, since no node is left. The test would check nothing | Yes | |
| The fake nodes' addresses (dcfb8dd) | Yes, by reasoning | Yes. No assertion changed | None |
| The copies' tests (46d0933) | Yes. A lag of 0 did not mean that all was archived. The status's fault was fixed in the node | Stricter | It fails if the status never owns up. The race itself was not planted, and has no test of its own |
| `frame` (36fb400) | Yes. It could hang while staging | Yes | Harm in 3 runs of 3 without the fix, and in none of 3 with it |

The fake nodes use 202 addresses in a run, and never give one back. So a `-count` of many dozens would run out of ports, and loop for ever. That was not tried.

## The four stories behind `-missed`

Their bounds are the same in every log that their author kept. The first drafts were not committed.

| Story | Its bounds, against the targets | One more run |
|---|---|---|
| `lost-sources` | 3 s and 0.5 s are the targets. It times the next source's entries, which is stricter than the leaving | passed, with 0.37 s |
| `late-reader` | A minute, 50 ms and four fifths are the targets | failed, with 59% |
| `lost-quorum` | The target is the best rate, and it allows a tenth less. It allows waits of 17 s for an outage of 5 | failed on both seeds |
| `restock` | The targets have no figures for these: four fifths of the rate, and a mistake of a quarter and 5 s. Its disks hold 256 MB at most, not 20 GB | passed, with 0.19 and 0.23 |

The flag mends nothing, and these remain faults of the system. [Their page](../design/readers-and-recovery.md) says plainly that they fail, with one exception.
It calls the 0.5 s "met", though the story that measures it fails. The 0.3 s is the timeout's value, and was not measured.

Nothing in the README or under `docs/` says that they fail. `docs/use/api.md` still gives the reader's timeout as 0.4 s.
CI does not give this package `-long` either, so it runs neither `filtered-read` nor the two stories of silence.

`restock` has no upper bound on the rate, and one newcomer took in 1.35 times the background rate, live traffic included. If the status never mentions copying, its check of the forecast passes.

## What was made stricter

The check made these changes itself, so it cannot vouch for them.

- `across-anchors` fails if an honest node crashed. It catches the killed node, and passed 3 runs of 3 without it.
- `filtered-read` requires as many entries as the hospital had receipts. It catches the packs that were left out.
- The judge looks for every receipt's own pack, the backlog's too, and speaks even when a story ends early. Small packs are still sampled and searched for.
  It no longer forgets old syncs, so it passes what the old one wrongly failed. It catches a store that does not sync, and `voter-trusts-the-leader`.
  The 21 other stories passed with it. In four runs of `lost-quorum` it found no receipt short.

## A check of the checks' own changes

Another independent check read those three changes, and the two of [the eighth check](changed-tests.md#an-eighth-check), at 3fb191d.
It planted no fault, and ran only `filtered-read`. The rest is reasoned. No bound was widened, and no seed changed.

| Change | Is it as strict as before? | What can still pass |
|---|---|---|
| The floods (95b2bf5) | Stricter. Both old floods still run, with the same bound, and six turns are added | An acceptor that answers no gossip at all, since the count has no lower bound. A key that may save up too many requests: the first turn now spends them before any answer is counted |
| The garbage fault (a5a20ff) | Yes. The seed draws the same frames, and more of them arrive | A fault that needs two topics' nonsense on one connection, which it no longer sends. Nonsense closes the connection, so that was rare. Nothing checks that any frame arrives |
| `across-anchors` (02dff00) | Stricter. Erasing a node first notes whether it had crashed, and the runner now asks. Every other attack has the same checks, two of them in the other order | A node that uses too much memory in this attack |
| `filtered-read` (096f490) | Stricter. It only adds a bound | A filter that leaves out a few entries. It compares counts, and later entries make up for those left out. The read returned 0 to 8 more than were confirmed |
| The judge of "saved" (f72d6fc) | Stricter, but for one case. It checks every large pack where it sampled, takes no earlier pack for it, and covers backlogs and stories that end early | **Newly:** a copy that was synced, and dropped or overwritten before the receipt, counts for ever. Before, it counted for 16 MiB. As before, it does not look for the block that lists a large pack |

The judge's lost case could not have been told from its false alarms. To close it, the judge would have to read each copy back, as the first check did once.

`filtered-read` passed six runs of six, two of them with nothing to spare. Its read is not fresh, and a receipt can come before the replica has the entry.
So it may one day fail with no fault in the system. A fresh read, compared with the receipts' positions, would mend both that and the count.

Since the first check, [the figures](../superseded/earlier-figures.md#readers-recovery-and-age) say which targets are missed, and `docs/use/api.md` has the reader's timeout right.
CI still runs neither `filtered-read` nor the bugs that are planted for this judge.
