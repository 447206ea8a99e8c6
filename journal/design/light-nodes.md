# Light nodes

## The problem

A scoped node applies and indexes every outline, so its cost follows the log and not its hospital, and it learns where every patient was treated.
Full nodes now work out what each hospital is owed, and most acceptors sign that. This page is the hospital's half: the push, the node, and the Go client's check.

## What was built

One proof serves all three. A *list* (`internal/owed`) is the owed positions up to a signed root. A full node makes it from the feeds, a light node from its store, and the light node and the Go client check it with the same code.

| Choice | Not chosen | Why |
|---|---|---|
| positions come first, and entries are checked against them | tally the entries as they come, and check at the root | an old epoch has only its last root. A busy hospital would have to hold a gigabyte unchecked, and a short read of an old range would fetch the rest of the epoch |
| a list begins with the last block that owed something before the read | give the tally at the read's start | that tally is one hash, so a liar could fold the read's first entries into it. One open link shows that it lies before the start |
| the client asks for outlines *or* a list, and the node chooses for each page | ask whether the log has feeds | both forms prove themselves, so nothing is agreed. Older nodes ignore the flag, and a full node falls back on outlines if no root comes in 200 ms |
| no read wakes the feeds | lists for every scoped client | the table costs each full node memory that a log with no light node should not spend |
| a full node sends outlines for a filtered read | a list | a list has no keys, so the client must be sent all that is owed, and the record of access would then name every patient. A light node does so |
| the node keeps its own packs, and the feed only places them | send every owed entry | see below |
| the store is one unbroken run of blocks | ranges with holes | one comparison then says whether it can answer. The price is that a node which no source can feed from its tip begins again. That takes offers from as many sources as a majority of the acceptors |
| a restore cuts the store to the end of the epoch before the base | to the base | that block has a witness and a commit that still hold. The rest of the epoch comes again |
| a commit for each write, and a signature for each block | a commit for each block, as charts have | a page of *n* blocks would store *n*²/2 headers |
| the newest root is shown to one more node twice a second, and each epoch's last once | every root | the node requires each list to go on from its own tally, so a root vouches for its epoch's earlier ones |
| revoked readers come with the list of members, on two hospitals' word | in the root | the state cannot say who was barred as of an earlier block. The roster had only members' keys, since an acceptor judged each caller |
| a node that lags by a second passes reads on | wait for the feed | too few signers then slow deliveries, and do not stop them |

The node leaves a source at an error, at a false response, after 600 ms of silence, or when another node's head of a second ago has not come and the lag is not shrinking. The last two waits double while the node gets nowhere, in case its own link is what is slow.

## Wrong guesses

- **The first feed sent a hospital its own entries back.** With four hospitals that wrote most of the log, their nodes took in 1,817 bytes for each append of the log, against the old form's 989. At the peak the sources would have sent the whole log again.
- **That the node can check that each entry is owed.** It cannot: a link that was made before the hospital gained the patient is never in its feed, and nor is an own entry from before its store. It checks what is conclusive, which is that another's entry has a key, and that its own packs are there. No minority can add an entry, since the list is signed.
- **That node info could say "light".** Its byte for a scoped node implies a replica. So a Go client tries any gateway-only node of its hospital for a read that takes lists. A plain one passes that on.

## Measured

Three acceptors, a replica, a node of each form and the load shared four cores of a machine with a load of 130 to 170. The log took 15,000 entries of 1 KB a second, an eighth of the peak.
Both forms ran side by side for 20 s. Each hospital wrote 105 entries a second, or 0.7%, was owed 20 more of another's, and had one follower. Delivery is from a block's time to that follower.

| | Cores | In, MB/s | Written to disk, MB/s | Memory, MiB | Delivery: median; p99, ms |
|---|--:|--:|--:|--:|--:|
| the old form, two runs | 0.29, 0.30 | 0.87, 0.94 | 5.6, 8.6 | 283, 461 | 107; 228 and 98; 210 |
| light, the same runs | 0.21, 0.21 | 0.46, 0.50 | 0.8, 1.6 | 91, 95 | 61; 117 and 57; 100 |
| the old form, writing nothing | 0.14 | 0.62 | 3.9 | 356 | |
| light, writing nothing, two runs | 0.079, 0.075 | 0.14, 0.12 | 0.7, 1.7 | 88, 96 | |

The goal of 0.05 cores for a member that writes nothing is missed. Nearly half of its profile is signatures, and its store then grew by about 0.15 MB/s: the log made some 150 blocks a second.
The old form's figures grow with the log's rate, and an idle light node's only with its blocks. That was not measured here, nor was the sources' cost with many light nodes.

## What is left

- Receipts go to the acceptors. [Lookups and old marks](checks-at-a-light-node.md) no longer do.
- Outlines are given to any scoped key until [they are turned off](outlines-off.md).
- [The limit on gains](shared-limits.md) holds up a feed, since holders do not yet enforce it.
- The log's discards do not shorten the store.

## The tests

`TestALightNodeIsGivenWhatTheOldFormAndAModelAre` runs both forms for one hospital, with a follower at each and one that chooses. `-twin-seed` draws other orders.
`internal/light` has the lies of a majority, which no cluster can be made to tell.
