# Showing a log at eleven years

Anchors and chunked snapshots were built for an old log, and then the data path changed. Nothing had been shown since.
So each promise about age got a command or a test on real processes. [The benchmark's page](../superseded/earlier-figures.md#eleven-years-old) has those, and their figures.
All was measured on one 32-core machine, which other work kept at a load of 35 to 480.

## The worst seconds were the first five

`swap --aged --rate 20000` had twice the p99 of a young log, and three times its worst second: 131 ms for 41.
The replacement was not the cause. From the tenth second on, the two runs were alike.

A profile showed the session table. The lab's million writers have all just written, so each of sixty hospitals had up to 8,192 recent rows.
Each hospital's rows had a bound, and their sum had none. A checkpoint encodes them all, and the table is copied up to four times a second.
Both happen in the consensus loop. A copy took about 12 ms, and settling one hospital 4 ms.

| Option | Verdict | How known |
|---|---|---|
| Have the lab settle the rows before the run | It would hide a state that sixty busy hospitals can really reach | reasoned |
| Copy a hospital's rows only when it next writes | Copying an idle table took 2 µs for 300. But with all hospitals writing, an entry cost 400 to 470 ns for 330 to 390, and a checkpoint cost no less | built, measured and dropped |
| Sort by plain keys when settling | 1.1 to 1.7 ms for 2.6 to 3.5, for 8,192 rows | kept |
| **Beyond 32,768 recent rows in all, each block settles the fullest hospital** | The worst second was 32 to 47 ms, where a young log's was 45 to 207 | kept |

The peak's 10,000 writers never meet that bound, and one hospital cannot reach it alone.

## A new client on a thin link

The lab runs the shipped program behind a link that the kernel shapes to 5 Mbit/s. That found two faults.

- **`kestrel append --writer` gave up after ten seconds**, and blamed the quorum. Every other call counted the copy of the lineage as progress, and appends did not.
  A writer with a made-up id had hidden that, because it first asks for the head.
- **Seven nodes were each asked for the same page of 256 KB.** The first node had 100 ms before the others stood in, and the link needs 400 ms.
  Stand-ins now ask for 32 KB. With a recent anchor, a first append fell from 3.4 s and 2.4 MB to 1.4 s and 1.1 MB.

The client still takes in 9% more than the lineage's 189 MB. We did not find out where all of that goes.

## A fork across anchors

Only a made-up log had shown this. `fork --attack across-anchors` has a real liar, the real registrar, and three anchors.
The two receipts have no charter in common, and without the published lineage the audit names no one and does not say that the log is clean.
With it, the liar's block is compared with the base of the next charter, which the liar also signed. Their positions overlap.

The first staging was wrong twice. It expected a broken yield, but the offence depends on which side was higher when the leader yielded, so the attack now fixes that.
And it read from a node that the registrar had not told. A node asks its peers for anchors only every ten seconds.

## 100,000 writers

One client cannot have 100,000 entries in flight. Each takes at least 1 KB of `MaxInFlightBytes`, so `Send` blocks at about 64,000.
The first test assumed that it could, and hung. The test now uses four clients of one hospital.

With 100,000 writers in turn, nearly every entry needs a search of the settled rows. Applying then took 2.7 µs an entry, before the sort was made cheaper.

## What is left

At 120,000 appends a second the aged log had the higher p99 in three pairs of three, with the same processor time for each entry.
The machine was overloaded, and the young log's own p99 ran from 63 to 381 ms. So that is not shown, and needs a quiet machine or separate ones.

Each newcomer checks 40,000 certificates and writes 230 MB, in the background. At the peak that was over a quarter of its processor time, and nothing stood out in a founder's profile.
On one machine that takes from the other nodes' processors and disk.
