# An archive that two hospitals answer for

**Partly superseded** by [two stores](two-stores.md): no node looks at the archive before a drop. The rota and the attestations are in force.

## The problem

The first archive had one acceptor upload, and all seven read everything back. Independent checks found three faults.

- **It could not keep up.** Checking doubled what each acceptor took in. On links of 180 MB/s it ended a minute of the peak
  [31 to 44 s behind](honest-benchmark.md). Now that an acceptor holds only some of the packs, it could not even upload without gathering first.
- **It lost acknowledged entries.** With the archive unmounted, nodes filled the empty mount point and dropped their copies. The
  status said healthy, and a read of 69,335 entries stopped at 16,000.
- **A link to `/dev/zero` in its folder killed every acceptor**, at every start.

## Who checks

| Option | Bytes read back | |
|---|---|---|
| every acceptor | 7 times the log | measured: see above |
| a majority of the acceptors | 4 times, on the links that appends need | reasoned: still over the link |
| no one: trust the store's checksum | none | reasoned: it shows that the store has what was sent, not that a corrupt uploader sent the log |
| **one node of another hospital** | once, 16 MB/s on each of eight replicas | built |

Two hospitals together can sign for a piece that is not there. That is outside the promise, but it costs little to catch: each node
looks at the archive itself before it drops anything. `kestrel-lab abuse --attack custody` does harm only with both defences out.

## Who does what, with no coordinator

The leader could have dealt the pieces out, but then one key could stop the archive. So each node works them out from the log.

- Cutting from `KeepFrom` by size seemed obvious, and fails on paper. Two nodes that start at different heights never agree
  again, and each one's finished pieces move `KeepFrom` off the other's cuts.
- Cutting at fixed heights gives pieces of 0 to 8 GB, and cutting by time alone gives ten objects a second on a quiet log, or 260 MB ones on a busy log.
- We cut by size between **seams** that every node sees alike. A disagreement ends at the next seam, and costs a piece or two.

A name holds its object's hash. We first meant every uploader to make the same bytes, so that a repeat would be free. But then a corrupt
node can take each name first, in just the kind of store that we ask for. So each object holds random bytes.

## Lateness must not make more bytes

A stand-in that goes by a piece's age would repeat every piece after an outage. So a piece is late only when it holds others up.
That was not enough. In the first run with a stall of 0.5 s at the peak, the archive's lag grew for good. We found two causes by reading, and mended both.

1. Transfers beyond their assured rate queued for the spare link, behind other users who book it for seconds. The assured rate went unused meanwhile.
2. In a backlog fast nodes run ahead, which makes slow nodes' pieces late. The stand-in and the owner then both did them, and the
   stand-in fell behind with its own. Now a node says what it is at, and the others leave that alone for a bounded time. On a
   simulated clock, with nodes that differ fourfold, 81 pieces took 107 uploads without this and 85 at most with it.

The first form of that mend let a liar say that it was at each next piece in turn: 14 s for nine pieces. A node that overstays is now not heeded for 10 s.

Our first pace was a flat 32 MB/s. It is harmless at the peak on 180 MB/s, but most of a link of 45 MB/s, so the pace follows the log's rate and the link's queue.

## At the peak

`kestrel-lab swap --rate 120000 --payload random --replicas 8 --archive s3` at 3f71cfa, on one 32-core machine that ran nothing else, for 20 to 36 s.
Each row is one run. Seventeen nodes, the load and the bucket leave that machine no idle core.

| Run | Acknowledged a second | Median wait | Archive lag after the first 3 s | Leavers released |
|---|---|---|---|---|
| no cap | 119,687 | 70 ms | 1.3 to 3.5 s | 2.8 s |
| `--link 180` | 117,848 | 204 ms | 2.8 to 8.5 s, rising | 5.4 s |
| `--link 180` | 87,289 | 4.1 s | 3.5 to 10.8 s, rising | 7.4 s |
| `--link 180 --stall 500ms` | 117,530 | 210 ms | 3 to 7.8 s, level | |
| `--link 180 --control`, the bucket frozen for 5 s | 102,821 | 1.8 s | 10 to 15 s after the freeze, level | |

**On capped links the archive is not the two seconds behind that we wanted, and it did not catch up after the outage.** The lag climbs for
some seconds and then drops, so single pieces hold it up. We guessed that three uploads at once were too few, and tried six, with an assured
rate of 1.5 times the share. Three runs were no better (up to 7, 9.5 and 13 s), so that is not kept. Two guesses are untested. A replica that lacks
a piece's bodies says that it is at the piece, and is left alone for three waits. And a busy processor looks like a full link, so no node takes more than its assured rate.
These runs do not tell how much of the appends' own waits is the archive's doing.

## Noticing before the drop

A marker tells the archive from its mount point. It has to be in the log: a node with an empty disk has nowhere else to learn it.
It rides in the first trim, which a majority witnesses, and so needed no record of its own.

`KeepFrom` passes a block within seconds, but nodes keep it for hours. All the damage of those hours can be mended, if it is found in
time. Reading everything again before the drop would bring back the first design's cost. So every node lists what it is about to
drop, which finds whatever is missing or has the wrong size, and acceptors read as much as 4 MiB/s allows. **At the peak that is 3%:
a flipped bit in an object of the right size is then the store's to prevent.**

Each story does its harm with its fix taken out, and `kestrel-lab chaos` then reports acknowledged entries that cannot be read:

```
kestrel-lab chaos --story archive-unmounted --plant marks-any-place
kestrel-lab chaos --story archive-swapped --plant any-marker-will-do
kestrel-lab chaos --story archive-damaged --plant archive-unwatched
kestrel-lab abuse --attack archive --without-fix      # each acceptor takes 1 to 1.6 GiB
```

## What is left

- Anyone who can write to the store can fill it with false objects. Readers pass over them, but slowly, and one with a true-looking name hides a gap from a listing.
  Names that carry their two signatures would end that.
- A node drops blocks only from the bottom, so a gap that no one can mend stops its drops until an operator writes the gap off.
- No real bucket has been used. Conditional puts and encryption were checked only as requests to an imitation.

## In detail, at protocol version 9

### Segments, their readers, and their lost parts

An object is never changed. Its name begins with its era and its last height, so one listing for each era finds any block, and a short one finds every era.
An archive of an earlier layout is refused, and left as it is.
An object counts as lost only if the listing agrees.
An **archive segment** is three objects for the same blocks, so that each reader takes only what it needs. Its evidence holds the other two's sizes and hashes.
A segment ends on a certified block, so it can be verified with `charters/` and no other segment. An uploader stores the charters first. Segments may overlap.
The blocks just before a declared loss may have no certificate short of it. Their segment then has a **tail**: the outlines of the later blocks up to that certificate, or their bare headers from an outline that is lost. Its name claims only the blocks that it has whole.
Each segment also has a **spine**: its bare headers, which are read only if the segment is lost, to link the blocks before it. It is made anew with each copy of the segment, and copied by itself once that is lost.
If the spine is lost too, a block still counts as the log's if it is **buried**: 256 blocks under a certified one of its round, so that an honest voter has committed it. That does not hold across a recovery that knew of a fork, or beside a rival block.
If only its evidence is lost, a reader works that out from the outlines and verifies it in the same way. The acceptors then store the segment again, so that an audit has it too.
If only its outlines are lost or withheld, a reader takes the copy at the end of its bodies, and the acceptors store it again from that.
If only its bodies are left, a restore takes it and the acceptors store it again. Other readers fail there until then, since an audit would not see it.

| Reader | Takes |
|---|---|
| `kestrel audit` | `evidence/` and `charters/`, which hold nothing of any patient and are all that it needs. If the store lets it, it also reads `headers/`, and with any keys that it needs works out the evidence of every object under `outlines/`, as a reader would, and keeps nothing else of them. If not, it says so |
| a lookup, a receipt or a narrow filter | a segment's evidence and outlines, and then only the packs that it needs, by ranged reads |
| a read that goes through several segments in a row | whole segments, with more fetched ahead of it, so that it gains on the log. It takes no bodies from a segment past its end |

`kestrel archive read --genesis FILE URL [--from N] [--raw] [--receipt FILE]` prints verified entries with no cluster. It fails at a gap, and says where the archive goes on.
A stale copy of an archive looks like a whole one. So it prints the last block's time on standard error, and fails if a given receipt is beyond that block. Give it your newest.
Entries that a gap cuts off from a later recovery may be of a branch that it gave up. They are printed only with `--unlinked`, and only if that recovery knew of no fork.
It also fails after the last sound block, if outlines or bodies show that the log went further, or there are objects above that it cannot verify. That upload is unfinished or damaged.
A restore counts the first as lost, and refuses at the second unless it is given `--declare-lost`.
It also names the older blocks that no survivor has, as far as a minute of listing and then of reading shows them, and says which it has not read.
