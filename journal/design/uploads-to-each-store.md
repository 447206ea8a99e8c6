# Uploads to each store

[Two stores](two-stores.md) each need the whole log, soon, and once. These are the choices in `internal/archive/upload` and `internal/archive/archiver`.
The figures are from the whole-node stories, on a virtual clock: a log of 3.3 MB/s as archived, so a segment is 2 s of it, where at the peak it is a sixteenth of a second. Each is of one or two runs.

## One uploader for each store

| Option | Why not, or why |
|---|---|
| One rota, whose uploader puts a segment in every store | One turn then waits for the slowest store, and a stand-in repeats the work for the others |
| **A cut, a rota and a lock for each store** | A store that hangs holds up no other. Each would read every outline, so they share the blocks' sizes |

The work begins at the first block from `KeepFrom` that the store lacks. With one copy and two stores, `KeepFrom` goes by the faster, and would cancel the slower one's uploads, which would then be copied.
So the work follows a block for 10 s after `KeepFrom` has passed it, and only then jumps. The filling leaves such blocks for 15 s.

Only some pairs of hospitals count for a store, so an uploader may have no live checker, or only an idle liar. It is then passed over. A change of members can deal the pairs anew, and a pair that no longer counts is checked again, and not uploaded again.

## What the stores send

| | Bytes sent for each byte of the log, in `full-retentions` |
|---|--:|
| the bound while each acceptor read back what it dropped | 8.5 |
| two stores, as first built | 3.1 |
| with the scrubs' first readings spread | 2.3 |

A scrub pays for a segment after it has read it. So seven acceptors each began with 6 MB from each store. Each now waits a random part of a turn whenever the log's segments have doubled in size.

Three replacements of two acceptors in a minute raised it to 2.5 to 2.8, before the changes below. A newcomer takes from the stores what its peers have just dropped, in whole segments.

## A store that carries 2.5 times the log

`capped-stores` gives each store that rate, in and out together, and replaces two acceptors three times.

| Step, each with those above | Greatest lag, s |
|---|--:|
| a cap of 2.5 times the entries alone, which is 2.25 times the log | 17, 19 |
| the true cap. While the store is 5 s behind, each node cuts its spare work to a tenth | 14 |
| filling, the scrub and a newcomer's cache wait instead | 15 |
| a newcomer dates the lag by the headers, and each stand-in is given twice as long as the last | just under 10, twice |
| the cache waits between lots, and the scrub slows down and does not wait | 8.8, 6.9 |

The third step did nothing by itself. A newcomer counted the lag from when it first saw a block, so the node that read most was the one that did not know. And two slow checks had an upload done again, on a link that was full.
Scrubs that waited all went on at the same moment.

### A refill under that cap

At first this was not met. A story wiped one of two capped stores. Its uploads took 80 s to catch up. One lot of 33 MB had not been filled after 180 s, and the other store's lag once reached 11.6 s.
About 1 MB/s is spare there, each segment puts the store behind again, and a lot counts only once all of it is copied and read back. A trace of the lag and of each link, second by second, showed two faults.

- **The filling waited for what hardly came.** At that cap the lag is a sawtooth from under 3 s to about 5, so the store nearly always counted as behind. Each transfer then also rested for up to 10 s.
- **Nothing bounded its bursts.** A source that had not been behind for a minute gave a whole lot at once, to each of up to 16 workers. That accounts for the other store's lag.

Filling now goes on at the foot of each tooth, with no rests. A task begins with one segment, and doubles its step only while steps take under a second. The leader's window begins at two lots, and grows only while no store is behind.

`capped-refill` has 11 s of log to fill. Writing it and reading it back take 44 s of what the link has left, or about 53 beside the scrub. Each row is one run.

| | Written after, s | Its large lot recorded after, s | Greatest lag, s |
|---|--:|--:|--:|
| before | over 56, when half was | not in 120 | 7.6 |
| going on under a lag of 3.5 s; the lot had two readers, since its first blocks were from before the deal | 45 | not in 94, when it was stopped | 6.9 |
| **under 4 s, and a lot is cut where the deal began** | 34 | 62, and all in 74 | 7.0 |

The story once failed with a lag of 10.07 s. Six more runs had 8.9 to 9.8, and two slower paces of the filling changed nothing: a rest after each step gave 8.8 to 10.1 in ten runs, and with 3.5 s too, 9.0 to 9.7 in six.
In the traces every peak came after the filling had ended, while the story's own inspector read the store back through the capped link. In those six the lag was at most 6.7 to 7.3 s until then.
So the story now watches for 20 s after the filling, and inspects the store only then. Fourteen runs had 6.3 to 7.6 s in the wiped store, and 6.3 to 8.8 in the other.
An independent check found it as strict about the filling. It no longer shows the lag beside a reader that is no node.

The story caps the wiped store only once its uploads have caught up, which on that link takes four times the outage. The steps and the window were not measured apart, and none of this was tried at the peak's scale.
The slow start costs an ample link little: in the seeded simulator a new store got 543 lots in its first 30 s, with two readers for each, where it had got 736 with one.

## Rot comes in runs

`lasting-damage` rots seven segments in a row. The scrub reads a sample, and had not found them all after two minutes. It now reads on from a rotten segment in both directions.
The sample could also miss the whole run, in about one story of twenty by arithmetic. So the stories that need rot to be found set `scrub_period`.

A wiped store waited 10 s for its new marker to be written, and then 10 s more for that marker to stand. It now waits once.

## In detail, at protocol version 9

### The rota, the pairs and the classes of work

The **archivers** are the acceptors, and the earliest replicas that have the archive's address, of which few may be of one hospital.
The replicas take the work in rotation, which spares the acceptors' links. The acceptors other than the leader join in if there are fewer than four, and otherwise take what is beyond 32 MiB/s of uploads for each replica.

Each store has a rotation of its own, so one that is slow or away holds up no other. There is no coordinator. Every node cuts the log into the same segments, by size, by the headers' times and at each new round,
and a segment's number gives its uploader and its checker. Each signs an **attestation**: the store's marker, the first height, the last block's tip and the evidence's hash.

Each pair of hospitals counts for only one store, so two corrupt hospitals can vouch for one store at most. Any majority of the hospitals has a pair for every store.
That takes archivers of twice as many hospitals as there are stores. With fewer, stores share pairs, and the status says so. If all the acceptors are of one hospital, two of its nodes are enough.

The pairs are **dealt** anew when a store comes or goes, and when the archivers' hospitals change while there are fewer than six for each store. A replacement within a hospital deals nothing.
The log remembers the last two deals, and a pair counts for a block only under the deal at that block. An older block takes a second checker, of a third hospital. So does stocking, and all that a new store is filled with.

The next in the rota stands in only for a node that is silent, cannot reach the store, or is far slower than the other nodes. So a store that is slow for all makes no more work.
While 16 other archivers are ready and the lag is under 10 s, each is *at ease*: it moves at most 48 MiB/s, and one that is short of processor or link leaves its turns to the rest.

A replica has a certificate for only some blocks, so an acceptor sends the uploader that of the segment's last block. Without it the segment runs on past its tip, to the next certificate.
Such a segment is checked only once the checker has committed all of it. If `KeepFrom` falls behind, the acceptors [fetch every pack](../../docs/design/scale.md#what-acceptors-fetch) meanwhile.

A store's link has three classes of work. **Uploads** never wait, and **checks** come next. Scrubs, filling and reads of old blocks share what is left. While the store is 5 s behind, scrubs and reads all but stop, and filling goes on only at the moments when the lag is under 4 s.
So a store that carries 2.5 times the log, in and out together, keeps up. It is then filled with a second of the log in about seven, and more slowly where each byte is read back twice.

## The rota, in short

There is no coordinator. Every node cuts the log into the same segments, and a segment's number gives its uploader and its checker, who each sign an **attestation**.
The next in the rota stands in for a node that is silent or slow. Each store has its own rota, so one that is away holds up no other.
