# Doing harm without privileges

**Problem.** Fault runs must cut links and lose power on any laptop or CI machine, so without root, network namespaces
or a device mapper. A kill does not test syncs: the kernel keeps what was written.

**Choice.** The lab's nodes are the production `node run`, given a disk, a dialler, a listener and a clock that obey
a file of conditions. A counter in shared memory says when the file has changed, so a fault holds from the moment that
it is set, also for a node that is paused or not yet started. A checker can then trust the timeline. The options below
were reasoned about, not measured.

## Power loss

| Option | For | Against |
|---|---|---|
| Unsynced writes stay in the process's memory | least code | every kill is then a power loss, so it misses a node that reads unsynced data after a crash, trusts it, and loses it later |
| FUSE or dm-flakey | tests the real system calls | needs privileges |
| **Write through, and keep an undo log beside the folder** | kill and power loss differ, as they really do | each overwrite is read first |

A sync deletes the file's undo log, and a folder's sync records its names, with hard links that keep removed files.
Power loss undoes everything, or a random half of the sectors. A sync takes 2 ms and never reaches the real disk, so a
missing one shows however fast that disk is. A test drives this and the store's in-memory model with the same random
operations, and demands the same bytes after each.

Not tested this way: `vfs.OS` itself, direct I/O, and the archive's syncs. Those need real machines.

## Network

| Option | For | Against |
|---|---|---|
| A proxy for each pair of nodes | no seam | addresses are in the log, the same for everyone, and TLS hides who is calling |
| **Shape each connection inside the node** | it knows both ends | all clients count as one party |

A cut holds bytes back and resets the connection after 4 s, as TCP does here. A one-way cut leaves the other direction
working, which real TCP would not; that is the harder case for a failure detector. Loss is a 200 ms stall, since that is
all that a program sees of it.

## Clocks

A jump moves the clock that the core is given, which dates blocks and drives elections. Certificates' expiry and
retention by age read the real clock, and are not covered.

## Planted bugs

Build tags or switches would put the bugs in the production files. Patches go stale in silence. So each bug is a few
replacements of text, given to the compiler as an overlay, and a test fails when one no longer applies.
