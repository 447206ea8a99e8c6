# Is any old bug back?

An independent check ran every reproduction of the earlier bugs and reported faults against f6794e27. No loss or wrong answer was back there. **One came back later, [with outlines off](#with-outlines-off).**
Up to eight scripts shared four cores of a very busy machine. Most nodes had one processor, and their disks were in memory. Only one control was run, V18's.

## Counts

| Scripts | In all | Gone | Show | Not staged |
|---|--:|--:|---|---|
| The bugs of `0a5b7b2` | 184 | 179 | P01, V18 | O04, V02, K59 |
| Unsafe defaults of `55d34d04` (Y) | 9 | 9 | | |
| Ordinary troubles (Q) | 16 | 16 | | |
| Stress (Z). Z01, Z03 and Z04 ran on 15d5b7dc | 4 | 4 | | |

- P01 is a listed restriction: an expired number beside the present one gets `AE`.
- V18 expects that entries from before a hospital's care need no user. Promises 74 and 75 now say that they do, so its control fails too.
- O04, V02 and K59 need a renewal that the registrar refuses. Y01, Y02 and Y09 have `0a5b7b2` make it, and are gone.
- B21, which showed at `55d34d04`, is gone.

**Two scripts showed once on starved cores, and were run once more.** The cause of neither was proved.

| Script | First run | Second |
|---|---|---|
| C08 | With over half of the processors' time stolen, the instance lost its lease, logged that it could not save its place, and gave one entry three times | It came once |
| Z04 | Beside Z03 its 11 nodes got under a third of a core. The longest wait was 7.8 s, where 7 are allowed, with no storm of dials | With no other script, 2.1 s |

C01, B21 and B22 ran out of time beside that C08, and were run again too.

## With outlines off

From 93654ceb a new consortium has no outlines, so its scoped replicas are light nodes. There 135 of the quicker runs were repeated: 128 were gone, and four stories have no verdict of their own.
The other three are gone only in a consortium that is founded with `--outlines`.

| Script | With a light node |
|---|---|
| O03 | **It shows again.** Twenty acknowledged orders survive only in the light node's folder. The recovery says that it gives them up, and `kestrel orphans` lists none and exits 1. [Fixed since](../bugs/recovery/bug-light-folder-gave-no-orphans.md) |
| V12 | Not staged: after a discard, a JSON lookup there is refused, though a read gives both entries. So its restore was not reached |
| O13 | Not staged: a light node takes no recovery, and sets no folder aside |

Of eight slower scripts with scoped keys, seven were gone. V15 was not staged, since the light node dropped nothing. The rest were not repeated.

## Users' stories

| Story | What came |
|---|---|
| A drill's node meets production | It still halts the log. `recover --disown 1` goes on with every acknowledged order |
| A site gains a majority | The replacement is refused. `status --wait` still exits 0 with a replica down, and names it, if its hospital has another node |
| Refused lookups | They are recorded, and 98 of 300 were busy. They no longer tell the hospital, and still tell positions |
| A first load of 12,000 patients, on 15d5b7dc | The live cancellation came after 1 s |
| A clinical day, on 15d5b7dc | A search has HL7 orders and linked charts. An ended order takes no dispense, and one that is passed on is not stored again. **Any hospital still cancels another's order with no user, and a withdrawn order on the wrong patient still gains that patient.** Both are now [known issues](../../docs/known-issues.md#one-key-can-do-too-much) |

## Upgrades

| Run | Verdict |
|---|---|
| `outside/upgrade.py` from `55d34d04` | Nothing was broken: 114,829 entries were read back, from each store too. Nor on 93654ceb, with 52,763 |
| What `0161e2d`, `0a5b7b2` and `55d34d04` stored: 400 entries each, with an archive, drops and a replacement | Archives, receipts and disks open, and the audit passes. Each log switched to 9 and filled a second store. The old programs still append, read and look up |

## What was ported

The judgements are unchanged, but for S06's.

| Scripts | Change |
|---|---|
| Those that recover, or read an archive | Shares in place of the recovery key. New logs stay sealed |
| S01 to S15 | A second, sound store, and a read of every acknowledged entry at the end. **None lost an entry.** S04's loss is then never reported, so it also ran with one store, as did S06 and S13. S13 awaits a new sentence |
| S06 | It failed as written: with two stores, an empty folder on the same file system is a wiped store, and is filled. That store was read whole. With a real unmount, or one store, the status misses it |
| The others that have an archive, if founded by hand; B21, B22 | `copies = 1`, so that the fault meets the only store |
| B07, B08, B16, B19, K19, K40, V04 | A log that may discard, since no other has a short index. B20 ran without that |
| N05, N07 | The store is rolled back with the disks. Otherwise the copies wait, and there is no fork to audit |
| O10, Y03 | No node runs beside protocol 6 or 7. O10 rolls from `55d34d04`. In Y03 all nodes stop, and the stolen key asks before and after |
| The clinical day; refused lookups | Links are allowed first. There are three acceptors, and the 300 lookups share a connection |

**Not run:** the scripts that only measure, and two buckets together: the second store was always a folder.
The untrue lines that users had listed in the manual were mended already, but for one in the changelog.
