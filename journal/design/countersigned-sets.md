# Countersigned sets of patients

## The problem

Once outlines are gone, the sets of patients are the only record of who is owed what. If lost disks left one hospital with them, [the other nodes took its word](../bugs/scopes/bug-last-copy-of-the-sets.md#what-is-left).
A test gave them empty sets, and they called those whole. A scoped hospital would have missed orders in silence. Lookups had since come to skip the stretches that a key's visits rule out, so they could have missed entries too.

## Options

**Never believe one hospital, and ask an operator.** This was built first. All twelve seeds of the two tests that strike with every fault in turn then failed: with three acceptors, one lost disk after a discard that the third had missed needed a person.
The tests were right, and are unchanged. The command stayed for sets that no signature covers, and [was later removed](../bugs/scopes/bug-accepted-copy-was-unchecked.md).

**A hash in the trim, with a visit as the first entry of a UTC day.** Not built. Every witness must hash the day's visits at the leader's height before each trim, and trims come several times a second.
Trims of whole days avoid that, and keep a day of the peak on each disk: 12 TB. It also lengthens every scope, and covers no expiry, which is not a trim.

**A hash that the state works out,** as for the index. A visit stands for many entries, so the state would need a table of the day's hospitals and keys.

**A second hospital's signature on the visits as they were.** Honest nodes differ. A recovery or a copy ends a visit late, and a late end decides whether the next entry begins a visit.

**Chosen: part visits at noon and midnight, and countersign their beginnings.** A visit's hospital, key, first position and first time then depend on the log alone. Only its last time can differ, and that lies in its half-day.
The rule of who is owed what does not change, and nor do the files. The log gains one number, the time of the switch, since programs of version 8 join visits across noon.

## How it works

- A node hashes each half-day by itself, and keeps the hashes of those that are over. So a sum reads only the runs of the present half-day.
- It asks one acceptor of another hospital to sign that acceptor's own sum, and keeps the signature if the sums are equal.
- A discard waits until that has been tried for its blocks. The height is half way to the log's end, so there are two sums in each period of retention. A failure lets the discard go: a full disk is worse than a call for an operator.
- A copier that finds no two sources asks a holder for its signatures, reads all that one covers, and keeps what is in its hole. It ignores the holder's last times, and takes each half-day's end.
  It first waits for silent seated nodes, since two sources would give the exact ends. The first version fell back only on the first page, and one run in 24 of a seeded test found two sources that differed on a later one.

## What it costs after a year of the peak

This is arithmetic, but for the rate of a sum, which is `BenchmarkASumOfTheSets`: 376 ns a visit, in ten files, in one run on a busy machine.

| | |
|---|---|
| Hashes kept | 730 of 40 bytes, and two signatures |
| A sum | the half-day's visits, whatever the log's age. Ten million take 4 s |
| The worst sum | every entry of the peak on a new key is five billion visits. A discard then waits for two sums of half an hour each, of a retention of six hours |
| Rows | a patient who is written on all day takes two a day, where a whole stay took one. Others take what they did |
| A new node, or a recovery that gives up the last sum's block | reads all the sets once more |

## What is left

- A proved copy's scopes last up to twelve hours longer, as after a recovery. If only two hospitals then answer a copier, either can lengthen a visit to its half-day's end.
- A lone copy cannot be taken for visits up to the first noon or midnight after the switch, for a write-off in the present half-day, and after a recovery that gives up over half of the retention.
- A lone copy of under twelve hours, above a hole that stays, is not offered. Nodes that began their sets a moment apart would otherwise ask for an operator for ever.

**Tests.** `TestALoneCopyThatNoSecondHospitalSignedIsRefused`, `TestALoneCopyCannotEndAVisitEarly`, and with real nodes `TestTheLastCopyOfTheSetsIsTakenOnASecondHospitalsWord`.

## In detail, at protocol version 9

### Visits, and holes in the sets

The rule may look back further than any disk or index does. So every acceptor and replica keeps each hospital's *visits* for good: a key's hash, a first position, and two times.
A visit is a hospital's entries on one key that are at most twelve hours apart, and takes 40 bytes. From protocol 9 it also ends at noon and at midnight UTC. A log with no scoped member keeps none until a scoped reader asks, or until its acceptors may discard outlines or leave them to the archive.
An acceptor discards an outline only once its visits are on the disk. Once any outlines are gone, a newcomer is not whole, and agrees to no release, until it has copied what can be copied of the sets.

| A node whose sets have a hole | Does this |
|---|---|
| of up to a million entries | reads those outlines |
| that is larger, or whose outlines are gone | copies the sets, on the word of its own hospital or of two others. Failing that, it reads the outlines, newest first |
| meanwhile, as a source | gives the entries that it can show to be owed, and sends the asker elsewhere for the rest |
| meanwhile, as a scoped node | refuses reads as *incomplete*, and says so in its log. Its clients use other nodes |

A hole does not count once it is older than the period. Nor does it count for a hospital that had not written by its end, so a new hospital is served at once on an old log.
A later node learns which hospitals those are as it does the sets. If its sources reach back to different blocks, it copies as much as two of them have.
A recovery cuts the sets at its base. A node that still has a hole agrees to no release while a silent node may have the sets, and the status names that node.

No copy rests on one other hospital's word. From protocol 9 every node's visits begin at the same entries, so [they can be hashed](countersigned-sets.md).
Each acceptor keeps a second hospital's signature on that hash. It asks for one twice a day, and before it discards an outline that the last does not cover.

| If only one hospital still has some of the sets | The other nodes |
|---|---|
| and they match its countersignature | copy them, once every seated node has answered. A scope that began there may last up to twelve hours longer |
| and nothing covers them, as for visits from before protocol 9 | never take them, and stay incomplete for one period. That node's release takes a waiver |

A hole that no node can fill, as when entries were discarded before any node kept the sets, leaves the hospitals that had written by then incomplete for one period.
