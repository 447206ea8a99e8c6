# An independent check of the stores' witness, and of holes

The checker wrote none of this. It read the code, and then used the features on real processes, beside the program of `55d34d04`.

## What was wrong

| Found | Now |
|---|---|
| After a restore past lost outlines, **scoped reads left out entries that were owed**, and ended well. Even entries of the new era were hidden, for patients from before the hole | [Mended](../bugs/recovery/bug-lost-outline-stops-a-restore.md#going-on-past-the-hole): those reads are refused. That lasts for one period, which is a known issue |
| Such a restore took an undo whose link was lost. **The next lookup of either key then panicked.** A link that was made again stood twice, so its undo left it in force | Mended, in the same entry. This was found by reading, and shown by a unit test |
| A Go client of `55d34d04` that reads by hospital or key gets `a bad proof` just before a lost outline. That release's `archive read` says that it lacks the entries of a segment with a tail | The changelog gives the step. Its plain reads and its audit work there |

## Buried blocks, on paper

The claim is that an honest node has committed the block 256 below a certified one of its round. It holds.

- `Chain.Add` and `outrunsCertificates` are the same in `0161e2d`, `0a5b7b2` and `55d34d04`, and in each a block weighs a 256th of the bound at least.
- Three paths pass that bound by. A leader's own blocks have a bound of their own. A span's blocks are under a certificate that is checked first. Blocks from the disk get no vote.
- The exempt block opens a round, so it buries nothing of its own round. The reader compares the rounds of both ends.
- A corrupt leader and minority can still have one honest node commit a second branch. That is a fork. A node would serve that branch only if no store had the true block at that height either.

## What held, on real processes

| Tried | Result |
|---|---|
| The `audit`, `archive read` and scoped and filtered reads of `55d34d04`, on a log with spines and groups. The first two also on MinIO, and after a restore past a hole | As before. Its `archive read` uses no spine, so it stops short of a hole as it always did |
| A roll from `55d34d04`, appends and a replacement, and a roll back before the switch | All 1,600 entries were read, from the nodes and from the store |
| A drill of either folder, and of a bucket under the runbook's policy | No loss. With a segment taken out, it names the loss |
| With five hospitals: add a bucket, replace an acceptor, drop `main`, start cold with only the bucket, restore from it alone | The bucket was filled, `main` left, and all 701 entries were read |
| A restore past a hole from the second store alone, beside links and a scoped node | Old marks were refused, lookups were incomplete, `orphans` named the positions, and the wiped store was filled |
| The same, with only the scoped node's disk left | Its outlines closed the hole, and its reads were whole |

Of 23 reproductions of earlier bugs in storage, recovery and membership, 22 no longer show. Two of those first needed `copies 1`.
The other loses objects from a log's only store just before the nodes drop them. It shows with and without its trigger, an old `lost=`, and is the limit of `copies 1`.

Not tried: objects under `index/`, which take a far longer log; a buried block on real processes; a restore past a hole in a log that discards.

## The tests that changed

| Change | Verdict |
|---|---|
| Waivers in the tests that release leavers while a store is away, and in `archive-away` | As strict. A waiver gives up no copy, and the checks are the same. Other tests require the wait without one |
| Vouches in two HL7 tests | As strict. Promises 31 and 35 ask for them, and the restart with one store left takes none |
| `archiveAroundTwoLosses` had gone to one store | Its staging was wrong, since the second store got what was to be lost. It now takes both away, and passed 10 runs of 10 |
| `writtenoff_test.go` for `unsound_test.go` | As strict. The guess that the old tests held is gone, and the tests on real processes now require the positions |
| A lost block moved from 10 to 12 in `copy_test.go` | It asserts more. The case of block 10 stays in the test above it |

The limits on founders' keys, a lookup at one node, a replayed JSON read, a process resumed twice, and images with no store were agreed beforehand to have no fix.
The two limits of holes each have a proof in the journal. Copies from before the first start, with no store, are a limit with no such proof: a first start could take a vouch.
This check did not judge the other new limits.
