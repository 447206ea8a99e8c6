# Whatever can be made can be carried

An independent check found three things that could be made and not carried.

- **The state.** A snapshot was one frame. At about 2.7 million writers it passed 128 MiB, and no node could join again.
- **A block.** Its control records had no bound. One padded block stopped archiving and replacement for good.
- **A span.** Readers get blocks up to a certificate, and a leader could leave 512 MiB without one.

It also found that every node wrote the whole window of keys, 24 MB, at the same block. That made the benchmark's worst second.

## The state

| Option | Verdict | How known |
|---|---|---|
| Write and send the one snapshot slowly | It helped the worst second, and leaves the frame's limit | measured by the check, in a prototype |
| A source keeps a snapshot until its asker has all of it | Each asker can then pin a whole state in a source's memory | reasoned |
| **The asker names the chunks that it has, and gets the next of the source's latest snapshot** | Sources keep nothing for an asker. A newer snapshot shares most chunks, so a node arrives whenever its link is faster than the state changes | chosen; tested with 3.3 million writers |

Each part comes with its certified checkpoint, so a node keeps no chunk on a peer's word. A page of keys is a file, written when it fills.

Sessions were kept by system, with up to an eighth of each system's rows encoded at every checkpoint. They are now kept by hospital, in up to three
sorted levels, and a checkpoint encodes at most 512 rows of each.

Who expires took three tries. Expiring the hospital's oldest lets one system push out all the others. Equal shares among systems let
an idle system's old writers push out a busy one's live writers. So the latest 100,000 are spared, and the rest of the room is shared equally.
The price is that a system is sure only of its share of 40,000, where it once had 131,072 of its own.

## Blocks and spans

A bound on a block is not enough, for thirty-three legal blocks under one certificate outgrow a page. So voters bound the blocks above their last
certificate too. Bytes are not enough either: a proof for each of many tiny entries is seventeen times their size. One weight stands for bytes, entries and blocks.

A round must always be able to open, or a full span would stop the log. So an empty first block is exempt. A liar that is elected
thousands of times in a row, and never certifies, could still make a span with too many charters for an archive object.

## What failed

The attack `fat-read` goes up to the bound before it tries to pass it. The largest legal span fitted every limit, and still could not be read:
an acceptor made the page wait for 56 MB of its spare rate, and the reader gave up first. A page now pays for 4 MiB in advance, and later pages wait for the rest.

## An old log

A profile of a newcomer to an aged log showed two more costs. Checking 40,000 old charters pushed the present one out of memory, and it took four cores.
The latest two charters now stay in memory, and a node that votes checks on one core unless a leaver waits.

After all this, `swap --rate 20000` ran once each way, for 20 s, on a machine that was busy with other work. The spikes came before the replacement too, so they may be noise.

| | median | p99 | worst second | worst window | switch |
|---|--:|--:|--:|--:|--:|
| young | 13.9 ms | 30 ms | 57 ms | 0.96 | 85 ms |
| `--aged` | 13.7 ms | 40 ms | 91 ms | 0.93 | 420 ms |

## Which writers expire

Beyond 160,000 writers, an eighth of a hospital's own expire. Its 100,000 most recently used are spared, and of the rest the largest systems lose their least recently used.
