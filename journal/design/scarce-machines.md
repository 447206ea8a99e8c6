# Whole nodes on scarce machines

**The problem.** The maker, the router, the mempool, the replicator, the archive's rota and the background rate each had tests of their own.
Our collapses came from two of them at once, on a machine that was short of something, and only the rehearsal ran them together.

**The choice.** `internal/lab/sim/whole` runs `node.Run` and the Go client, unchanged, on a virtual clock (`testing/synctest`).
Each machine's processor, disk and link is a queue with a speed, and a story makes some of them scarce.

The other way was to rewrite the replicator and the rota as pure state machines, and add them to the seeded simulator. We only reasoned about that.
It would replay exactly, but it is a second rewrite, and would leave out the goroutines, streams and queues between the parts.

**A run cannot be replayed.** A seed fixes the distances, the load and the shortages. It does not fix the order of goroutines, or the keys.
A busy host changes only that order, since no real time counts. So the bounds are the promises, with room to spare, and not what one run gave.

## What is checked

Seven acceptors, two spares and four to sixteen hospitals commit 3 MB/s, a fortieth of the peak. Every hospital follows the whole log.
Times are not scaled, and nor are the nodes' constants. A run is calm, has its trouble, is mended, and gets 2 s to settle.

| Promise | Bound |
|---|---|
| Every hospital makes progress | no wait over 300 ms (600 on a narrow uplink). If all are short, none longer than the shortage and the 2 s |
| Delivery is bounded | 1.5 s, with the same allowance |
| No state outlasts its cause | once settled, those bounds with no allowance |
| A receipt means a majority | each receipt's pack is looked for, by its id and its hash, in all that the acceptors have synced. Of packs small enough to ride in a block, one entry in 64 is looked for in the last 16 MiB |
| Lateness costs nothing | for each committed byte, bytes, processor time and disk time are at most 1.4 times the calm's |
| The archive takes the log once | 1.5 times its bytes each way, and the last entries within 5 s |

A run has about four pieces. So when all are short the archive may take three times the log, and 1.75 in `slow-bucket`. At 1.5 about one run in a hundred fails. The rehearsal's 1.1 is not shown here.

## Planted bugs

`go test ./internal/lab/sim/whole -long` builds them in, and requires a story to find a named promise broken, within five seeds.
These are single runs, on a 32-core virtual machine that was shared with other work.

| Rule taken out | Story | With the bug | Bound |
|---|---|---|---|
| the spare copy | `holders-stall` | a wait of 0.47 s | 0.3 |
| no more than five copies | `two-holders-thin` | 7.3 bytes for each | 6.25 |
| keep to the same holders; leave one that lags | `two-holders-thin` | waits of 0.48 and 2.3 s | 0.3 |
| one copy when five do not fit; a window of several packs | `narrow-uplink`, `narrow-and-far` | a backlog that never drains | |
| a voter counts what it heard itself | `thin-uplinks`, under a hasty leader | a receipt with no copy synced | 4 copies |
| send again only on no progress | `log-stops` | 2.0 times the bytes | 1.4 |
| the retry budget | `slow-disks` | 7.1 bytes for each | 6.25 |
| fetch again only on no progress; blame none when all are late | `thin-downlinks` | 1.8 and 2.1 times the bytes | 1.4 |
| the window | `log-stops` | 45 MB sent | 30 |
| the background rate; its floor | `history` | 3.2 times the link; no whole copy in 20 s | 1.4 |
| the table of health; passing over a slow carrier | `thin-carrier` | median deliveries of 0.33 and 0.26 s | 0.25 |
| a carrier far behind takes the place of an earlier one | `carriers-in-turn` | a delivery of 2.1 s | 1.5 |
| the rota | `two-holders-thin` | 10.7 uploads of the log | 1.5 |
| the stand-in; only for one far behind | `slow-uploader`, `slow-bucket` | none in 20 s; 2.2 uploads | 15 s; 1.75 |

The hasty leader lists packs that nobody holds yet. With sound voters it breaks nothing, and a test requires that.

## What it found

- **Two wrong guesses shielded a thin carrier.** At most two mates are passed over, for 4 s each. Two that lagged for a moment kept a third in place, and deliveries took up to 2.9 s.
  One that lags twice as long as it may now takes the earlier one's place.
- **A window of two packs never caught up.** On a link of 12 MB/s the window was 1 MB. A backlog made the packs full, and the link then stood idle between answers.
  With one seed, 50 runs of 64 had waits over 1 s, with no fault at all. With a floor of 4 MiB, none of 48 had one over 0.45 s.

Two more were first [hidden by changing their stories](../checks/changed-tests.md#whole-nodes-on-scarce-machines), and then fixed:

- **The archive fell up to 10 s behind**, in about one run of thirty after a shortage. A node that saw the log stand still closed its piece, and gave the next blocks a number of their own.
  Other nodes closed theirs elsewhere, or not at all, so each waited for another's turn. Now a block's number follows from the log alone. The worst of 168 runs then took 2.8 s.
- **A newcomer fetched the blocks since its snapshot unpaced**, as if they were the live end, and filled up to 1.5 times its stated link. Now they are history. The worst of 60 runs filled 1.003.

A third took longer to explain:

- **A log of large entries was taken for a quiet one.** With sixteen hospitals and one thin, the others' longest delivery was over 1.5 s in one run of five to eight.
  Many sound forwarders were being passed over. We first blamed new connections, and then the length of the backoff.
  With a first backoff of 0.5 s for 4, none of 16 runs failed. But the median delivery stayed at 340 ms, and twice as many were passed over, so that was no cure.
  The cause was the rule that gives a quiet log one forwarder for 128 ms at a time. It counted a block's entries, and these were few and large.
  One replica after another therefore forwarded the whole log. The rule now counts the block's bytes.
  In 8 runs the median delivery was 96 to 122 ms, and the longest 0.8 s.

This is still open:

- When the bucket becomes slow for all and few pieces are under way, one or two are sometimes uploaded twice.

## Left out

No packet is lost, no node dies, and TCP is a fixed window. The index and kept commits do not run. A processor is charged only for what it sends and receives.
Reads of the disk cost nothing, and only the live journal waits for its syncs.

A goroutine that waits for a mutex stops a virtual clock. A node that came to hold one while it waited for the network would hang these tests.
`make race` leaves them out, since each story takes about a minute under the detector.
