# The slow work on a log's stores

[Two stores](two-stores.md) take more than two uploads. Each must be read, scrubbed and filled, and must restore the log alone. These are the choices in `internal/archive` and `internal/archive/verify`.
None was timed against another: they were made by the reasons below, and each is held by a test.

## Reading from either store

| Option | Why not, or why |
|---|---|
| One bucket that merges the stores' listings | Every reader would work unchanged. But each listing asks every store, so one that hangs stops all reads, or else a listing without it passes for a loss |
| **A reader for each store, and the first answer wins** | The next store is asked after a failure, or after 1 s. The winner is asked first from then on, so a hung store costs one second once |

A reader that is told "gone" skips entries. So a block counts as missing only if every store that the log credits with it says so. A store that is away, or has no address here, makes the failure one to try again.

## Uploads first

On 75 machines read-backs starved the uploads. A queue in each node cannot cure that, since the link is the store's and the readers are other nodes.
So there are two parts. In a node, checks and spare work are bounded while more urgent transfers run. Across nodes, every archiver sees a store fall behind, and all then cut their spare work to a tenth of the time.

Strict priority was rejected: at the peak an archiver always has an upload under way, and would never mend anything. A replica that is no archiver does not see the lag, so its reads of old blocks do not yield.

## The scrub, with no cursor

| Option | Why not, or why |
|---|---|
| Cursors in the log, as at protocol 7 | A block for each step, and messages between acceptors, for each store |
| Purely random segments | Reading all of n segments takes about n ln n reads: seven times as many for a thousand |
| The hash of a name gives its day and its node | It needs a listing of everything to find today's share |
| **Lots dealt by an acceptor's place, each share begun at random** | The acceptors together read everything once in a pass. Each alone does in a round of passes, so none can hide a lot. Those that are replaced within seconds still read an even sample |

The sample also gives the store's size, and so the time that a full scrub takes. `scrub_period` raises the rate to fit.

## Filling a store

Segments pass as verified blocks, and get new names. A copy that kept its name could be forestalled by a liar, or by the rotten object itself.
Entries that may have expired are not copied, since a new object would keep them for as long again. Their evidence is, and the outlines that a restore needs.

Other objects pass as bytes, checked against the hash in their names. A snapshot names its chunks, so the name is kept where it is free. Where it is not, the copy gets new salt, and is found again by its content.

**A wrong first design.** The second hospital's check of a stocked store was to require every object of the others. Records of access never stop coming, under other names in each store, so under load it could never pass.
It now passes over what was stored after the block that marked the store, or began to drop another. No keeper drops records on the strength of a leaving store.

## Records of access

Each keeper has a catalog for each store, and drops a file once `copies` safe stores have given it back. Its scrub hands each store the batches that another has and it lacks.
A search may leave `copies` − 1 stores unread, if the rest are stocked and it has met every batch that it knows of.

## What was run

`TestMinIOOrSeaweedFSAloneRestoresTheLogAfterRotAWipeAndAnAddedStore`, and the same with folders. After each harm every disk is erased, and the log is restored from the one store that was filled.

**What two stores give up.** A release no longer waits for a newcomer with no limit on retention, nor for a store that is away.
With `copies 1`, replacing every acceptor while the only store is down leaves the old entries in that store alone. Two tests that required the wait failed for that reason, and now test the rules that took its place.

## In detail, at protocol version 9

### Listing, scrubbing and snapshots

| Who | Does, in every store | Finds |
|---|---|---|
| acceptors | list everything, over 200 times as fast as the peak adds to it. They list the newest blocks at once when a store comes back | objects that are missing or of the wrong size |
| acceptors | **scrub**: read segments from all over the store, at 2 MiB/s between them while the log is idle, and otherwise at 256 KiB/s and a 64th of the log's rate | rot, and false objects |
| acceptors | read back every charter, anchor and recovery, and the newest snapshot, and store again what is missing | what a reader with only genesis would lack |
| acceptors | read the evidence of blocks that are written off or are from before the archive, and store it if they have it | a gap that would keep a restore from linking the blocks before it |

On a large log the scrub reads a sample, which is enough, since a block is lost only if every store loses it. From rot it reads on in both directions. The status gives the time that a full scrub takes, and `history.scrub_period` speeds it up to fit a given time, as far as one segment at a time on each acceptor allows.

A node that finds damage tells the acceptors. Each looks for itself, and the log takes the blocks out of what that store has. They are then short until the store is filled again.
A store that is away, is damaged, or is 30 s behind makes the cluster unhealthy: see [the runbook](../../docs/operate/runbook.md#an-archive-that-is-away-or-damaged).

A restore reads all the stores that it is given as one, so what one lacks comes from another. It searches each for a second branch, and says how many of the log's it was not given.
It replays the blocks from a snapshot. So the acceptors archive their newest once the last is below a gap, or is a twentieth of the way to expiring.
Outlines above the newest are copied to `replay/` at that age. A restore saves whatever it gives up that the archive still has whole.

## The order of work

On a store's link, **uploads** come first and **checks** next. Scrubs, filling and old reads share what is left. So a store that carries 2.5 times the log, in and out together, keeps up.
