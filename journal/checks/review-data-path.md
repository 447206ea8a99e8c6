# A review of the data path

An independent review had one goal: to lose an acknowledged entry, get a wrong answer, or stop the log through the data path, with crashes, one corrupt node
or one hostile writer. Above all it looked for a block that passes the voters and then harms those who apply, index, archive or read it.
It read the code from the packer to the clients and the HL7 bridge, wrote a test for each suspicion below, and made one run on real processes.

## What it found

Each was shown by a test, and is fixed. No run lost an entry.

| Who | What | Page |
|---|---|---|
| a lying leader, after a recovery | a block that the voters take, and no other node can apply | [a pack in an era's first block](../bugs/recovery/bug-pack-in-an-eras-first-block.md) |
| a lying leader, and a crash | a voter cannot give out a body that its vote rested on | [a riding body](../bugs/storage/bug-riding-body-after-a-crash.md) |
| a leader that withholds certificates | a page that no Python follower takes | [a large span](../bugs/client/bug-python-page-too-large.md) |
| any writer | a block that takes a fresh filtered read longer than its timeout | [the tree](../bugs/client/bug-filtered-read-rebuilt-the-tree.md) |
| an idle log, and a broken stream | a follower times out beside a healthy node | [empty blocks](../bugs/client/bug-empty-blocks-again.md) |
| a lying leader | the record of actions is out of order | [a false time](../bugs/status/bug-action-with-a-false-time.md) |

## What held in a run

One writer signed its own packs for 22 s, and sent them to three acceptors, with a replica and an archive. Two acceptors and the replica were each killed and started again meanwhile.

- The packs had 1 to 8,192 entries, or payloads of 1 MiB that compress to almost nothing. Their numbers were 1 or 2^64-1, each of a new run, and some had the furthest last height.
- There were 206,835 writers, which is more than a hospital's table holds. Some ids were a NUL, 254 bytes long, or dated 2^63-1 or 2^63.
- Sequence numbers were repeated, left gaps, or were 2^63-1. Links were false. Marks were 0, the log's end, 2^64-1, or of era 2^64-1.
- Keys held NULs, line ends, terminal escapes and U+FFFD. Payloads were a bare `MSH`, framing bytes, false `ZKR` segments, or a megabyte of one delimiter.

664 packs were listed. 901,388 entries took positions, and 574,271 were skipped, for six of the eight reasons.

| Checked | Result |
|---|---|
| a fresh Go read | every acknowledged entry at its position; each writer in order; no condition broken |
| fresh filtered reads and lookups, of four keys | as many entries as the whole read has |
| the replica, a newcomer, `kestrel archive read`, and the replica again after a restore | the same payloads |
| `kestrel audit`, of a folder, a node and the archive | no fork |
| the HL7 bridge, with `--annotate` | passed the whole log, and delivered 3,332 messages, each as one frame |
| the Python client | followed the first 40,000 entries, and made one lookup |

## What held on reading, and was not run

- The leader, a voter, the committed state and a snapshot give the same sessions and keys, also when cohorts overflow.
- The bounds on a summary, its skips and what decoding may allocate, in offers, proposals and spans.
- A leader that signs one header twice, with different signatures. Nothing that bears on progress compares two nodes' copies of a proposal.
- Hints of holders that are too long, too short or false; barriers by the thousand; commands with no argument; padded charters.
- Blocks with no entries, in the searches by position of the block store, the archive and the index.
- The pack store's claims across a crash, a drop and a rescan.

## What is in doubt

- Voters refuse a block that is dated too late, but not one that is dated too early. A lying leader can stop the log's time for as long as it leads.
  A read since a time then begins after its blocks, and `expire` and the retention by age take them for older than they are. This was not run.
- A lookup with receipts opens an entry's pack once for each entry, so 256 entries in packs of 4 MiB may take seconds. This was not run.
- No lying leader ran on real processes for this review, and no messages were lost or reordered, but for those that the kills lost.
