# No disk fills

**The problem.** With three acceptors on disks of 150 MB, an outage of the archive filled all three together. The log took no append in the 60 s after the archive came back.
On 75 machines at the peak, four disks were full after 70 s. A node whose write failed stopped, and a stopped node could neither drop a file nor learn of the trim that allowed it.

**The choice.** A node rations the end of its disk, and stops the writes that cannot help first: [storage.md](../../docs/design/storage.md#a-full-disk) has the levels.
On the same three disks, appends were refused with 5 to 6 MiB free, and went on by themselves when the store was back.

| Option | Why not |
|---|---|
| A reserve file alone, freed on a failed write | Every acceptor restarts at once, and appends use the freed room before a trim comes. It stays only as the ballast, for what other programs do |
| Unlink first, and save the catalog afterwards | A missing file would no longer mean damage. The ballast gives the catalog its room instead |
| A reserve that is a share of the disk | A shared disk that is 95% full would refuse appends with 50 GB free |
| The leader alone holds packs back | Bodies go from packers straight to the holders, so the disks would still fill. Clients would hear no cause |
| Refuse each entry of a stream | The Go client drops its stream at any such answer, and sends everything again. So a stream's entries wait, and only calls are refused |
| A full acceptor ends its pack streams | Every packer would dial it again each second, and a full leader could sponsor nothing |

The first three were judged on paper, and the last three by reading the code. None was built.

**Bodies that are owed.** An acceptor leaves other holders' bodies to the archive for 30 s, and then fetches them. At the peak that is up to 4 GB after the last append.
A node that counted only its free bytes would never become whole, and no leaver could be released. So each commit adds the bytes that the node lacks, until it has them or a trim passes them.

**What failed.** All were found in the simulator of whole clusters, on disks of 32 MB.

- The walk through history waited for room before every block, even an empty one. Full acceptors did not count the blocks of barriers as whole, and a release took 30 s. It now waits only before a block that lacks a body.
- With a block of barriers allowed every 100 ms, the fresh reads of waiting clients used up a reserve of 2 MB within about a minute, at about 17 KB a second. A closed log now makes one a second.
- That still spent 8.4 KB a second with one writer that only waited, and in one run of twelve a disk fell to 107 KB. Its packer probed for a stall, or its client looked for a faster packer, and each try took a block.
  Neither does so now while most acceptors say "full". One node's word is not enough, since a node that lied could then keep its clients for ever.
- A log then stayed full and never closed, and took an append in one run of 22. A packer that has just connected can sign before most acceptors have answered. So the leader lists no pack from "full" on.

**What is left.**

- Fresh reads cannot go on for ever, since each block takes a few sectors that no trim can free. They stop with a quarter of the reserve left.
- The index, the sets of patients, a scoped node's excerpts and the records of access are not rationed. They draw on the reserve.
- A Go client whose entries wait takes its node for slow, and connects to the acceptors itself.
- A resend of an entry that is in the log is refused too, since only a block can prove it.

## In detail, at protocol version 9

### Levels, heartbeats and the ballast

Down to closed, the room leaves out the committed bodies that the node has yet to fetch. So a full acceptor can still become whole, and witness a release.
A disk stays full until it has a quarter more than the reserve. The **cache** is the files below `KeepFrom` that have no block which is short of copies. Nothing else is dropped, under any pressure.

Heartbeats give each acceptor's level, and the leader's gives the log's. A packer that hears "full" from most acceptors signs nothing more.
It sends no probes either, and a client that signs for itself looks for no other packer. So appends that wait cost no blocks.
A call is refused as busy. A stream's entries wait, and its client names the cause when its time is up. Before protocol 9 each acceptor speaks only of its own disk.
The time that is left goes by the last minute's growth of what the node cannot drop.

A start and a drop must both write before they free anything. So the file `ballast`, of up to 8 MiB, holds room that no other program can take.
The node deletes it when the disk is all but full, and writes it again when there is room.

## The ballast

A start and a drop must both write before they free anything. So the file `ballast`, of up to 8 MiB, holds room, and the node deletes it when the disk is all but full. If that and its cache free too little, it stays out until a few megabytes are free.
