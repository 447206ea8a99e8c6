# Acceptors set the gap between an origin's packs

[A run with a thousand members](a-thousand-members.md) later halved the bound to 4,000, and had arrivals count too.

**The problem.** A pack costs an acceptor about 0.11 ms, however small. A packer spaces its packs by its own waits, and cannot see the others. So a thousand origins make ten times as many packs as sixty.

| Rule | Why not, or why |
|---|---|
| A gap from the number of members | reasoned. It slows a log whose members are mostly idle |
| Raise the gap while there are too many packs, and lower it otherwise | reasoned. It swings, acceptors drift apart, and one origin that ignores it raises it for all |
| **The shortest gap at which the origins' entries could make at most 8,000 packs a second** | chosen. Entries do not depend on the gap, and an origin counts for at most one pack in each gap |

Each acceptor works it out from each half second of committed blocks. It asks for none under 4,000 packs a second, or if the gap would be under 20 ms.
A packer takes the gap that most acceptors ask for, counts a silent one as asking for none, and caps it at 250 ms. The gap runs from its last pack, so a lone order leaves at once. A pack of 128 KiB does not wait.

`TestManyOriginsMakeFewPacks -peak` runs real packers and holders on a virtual clock, at 120,000 entries of 1 KB a second. A pack is listed 30 to 40 ms after it is sent, whatever the load.
So it counts packs, and shows what the gap adds to a wait. It does not show what fewer packs save, and no real cluster has run this. Each cell is one run: packs a second; median wait; p99.

| Origins | No gap, as in `55d34d04` | At most 6,000 | **At most 8,000** |
|---|--:|--:|--:|
| 60, of Zipf sizes | 3,960; 41 ms; 56 ms | the same | the same |
| 1,000, of Zipf sizes | 34,766; 41; 56 | 6,428; 68; 199 | 8,320; 64; 159 |
| 1,000, even | 58,631; 43; 56 | 6,002; 118; 201 | 8,002; 98; 160 |

A lone order at a quiet origin took 40 ms in every run. The bound of 6,000 left too little of the 250 ms that a p99 may take.

**What it costs.** While a gap is asked for, a writer that waits for each answer makes one append in each gap: eight a second with 1,000 busy origins.
A hospital is counted as one packer, so if each had two there would be up to twice the packs. A packer of `55d34d04` skips the field, and makes as many as before.

## In detail, at protocol version 9

### The pace of blocks and packs

Blocks are pipelined. The next waits until the last is certified, or for 10 ms if that is sooner, and there are at most 250 a second, or 125 under load unless they are full or the leader has `short_timers`.
If certificates take over 80 ms, blocks are an eighth of that time apart, up to 100 ms. After a full block the next waits for neither, and only keeps to 250 a second.
On a quiet log, which takes under 0.25 MB/s, a pack of up to 16 KiB has no holders. It rides in the offer and then in the proposal, which saves a sync and the copies.

A packer has at most 64 packs on their way, and a fixed window of bytes: what [its link](../../docs/operate/deployment.md#links) carries in a twelfth of a second, from 4 to 32 MiB, or 3.5 MiB in a client.
A pack leaves at once if it has 128 KiB, and is cut at 512 KiB. A smaller one waits 6 ms for each small one that is on its way, or a third of the oldest one's age up to 250 ms, whichever is longer.
When over 75 hospitals write at once, the acceptors may ask for a longer gap between small packs, of up to 250 ms, to keep the log near 4,000 packs a second. A packer keeps the gap that most of them ask for.
So a slow log is given fewer and larger packs, and [entries wait at their packer](../../docs/design/architecture.md#under-overload).
