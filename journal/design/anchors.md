# Anchors, and the lineage at age

**The problem.** Each replacement or restart adds a charter of 4.7 KB, and everything began from genesis. An independent check aged a log by
10,000 charters: a receipt was 63 MB, a start took 7 s, and a new client's first append 7 s, or for ever on a 50 Mbit/s link. Eleven years is four times that.

## What an anchor is

The design had an anchor hold a certified block, two hospitals' signed heads, and a Merkle root of all charters. We reasoned about these, and kept none.

| Part | Why it went |
|---|---|
| certificate, heads | The root key signs the anchor, and can enrol whoever signs those. They would prove nothing more, and add about 2 KB and a page of rules. The registrar still requires both before it signs |
| Merkle root | A charter's hash covers its base, which names the charter before. So the anchor already fixes all earlier charters. The root would give a short proof that one old charter is an ancestor, but skip links do that for blocks, and an old receipt can start from an old anchor |

So an anchor is the root key's signature on a charter's hash, with the recovery that named that key. It is an optional field of the charter, outside
its hash. A separate type would have needed a new case in receipts, bundles, the journal, fetches, the relay and the archive. As a field it needed none.

The price is real: before, the root key could not forge a receipt, and now it can. That is why a new era can replace it.

## Three costs, three cures

**A start** verified and held every charter. We reasoned that reading and hashing 190 MB would take about half a second a node, and
hold 300 MB. So charters now stay on a *shelf*, a bundle with an index of 141 bytes each, and are read when used. The same shelf is a
client's cache and the registrar's published lineage.

**A newcomer** starts from the latest anchor, and copies the earlier charters afterwards, newest first. Each is named by the hash in the one after,
so that takes no signature checks. It does not count as holding the evidence until it has them all, or the archive has.

**A client** with no anchor must verify everything. The fetch outlives the call that began it, counts as progress, and is saved as it goes.

## Figures

40,000 charters and seven acceptors, on one 32-core machine that other work kept at a load of 50 to 100. Each is one run, or the range of two or three.
`kestrel-lab age` makes the log.

| | With anchors | With none |
|---|---|---|
| a start, until the node serves | 0.2 s; 0.4 s with a million writers | `dev up` of nine nodes, 1.3 s |
| a new client's first append | 0.10 to 0.16 s | 35 s; then 0.17 s |
| the same at 5 Mbit/s, shaped by the kernel | not measured | killed after 30 s, resumed, and done 380 s later; then 0.25 s and 0.15 MB |
| a receipt | 8.6 KB just after an anchor; 604 KB after 95 charters | 250 MB, by arithmetic |
| two newcomers, from the request to the switch | 0.13 s; 0.7 to 0.8 s with a million writers | under 36 s to verify, which they had done beforehand |
| their copy of the earlier charters | 9 s, in the background | |
| the registrar's anchor | 35 s the first time; then 0.2 s | |
| an audit of two receipts and the whole lineage | 30 s, 730 MB | |

## What we got wrong

- **Clients did not learn of anchors.** We sent the latest with each page of charters. A client that already had the present charter fetched no page, so its
  receipts stayed at 598 KB after a new anchor. It now asks, at most once a minute, when it is about to write out a lineage.
- **An exhibit could be the whole lineage.** Any client could name an old block that differs, and a node would load every charter since. Exhibits now leave out long stretches.
- **The first aged log was guilty.** Its last charter held matches that the founders' disks did not record. The log ran, and the auditor rightly named four nodes for lost state.

Pages are not compressed. Most of a charter is keys and enrolments that repeat, so we guess that would save two thirds on a thin link.
