# One index of surviving blocks, and the client's moves as named states

**The problem.** A design review found two rules with no home. What an appender was doing had to be read from which of `stream`, `next` and `move` were nil, and from an error kept in the last.
And recovery, which has had 34 bugs, told folders from the archive anew in each loop: one function of 99 lines asked five times whether there is an archive.

## The client's moves

There are eight states, in `client/move_state.go`, and every step between them is in `client/move.go`.

| Option | Result |
|---|---|
| A field that holds the state | Not built. The senders read `stream` and `next` under the lock, so those stay, and a field could disagree with them |
| Work the state out from them, and let a search carry its reason | Chosen. The reason also replaces a search's cause and its flag |
| `late` and `cutShort` as states | A wrong guess. Up to four late streams are heard in any state. `cutShort` and `slow` only excuse a packer from a fresh head, and are now one type |

## The index

A `source` gives certified spans by height: a folder, the archive, or the pending blocks. The `index` holds the sources, their order and the branch to keep.
A plan's replay and its reading are each a `query` on it, and the damage is a `survey` of it. One `walk` serves the plan, the saving of given-up blocks, and the orphans in a folder.

| Option | Result |
|---|---|
| A row for each surviving block | Not built. It would read the whole log before a restore, and hold memory for each block: see [audit-at-any-age.md](audit-at-any-age.md) |
| Ask the sources' own catalogs for each question | Chosen |
| Orphans as a query on the same index | Not built. The index gives one block for a height, of one branch, and refuses folders of two. Orphans wants every other branch, learns the kept one from the running log, and opens its folders one at a time. So it shares only the folder as a source, the walk, and the opening of folders and the archive |

**The review expected 1,500 fewer lines. That was wrong.** In `internal/recovery` 591 lines went and 803 came, of which about 230 only moved to `salvage.go`. In the client 69 went and 145 came.
What looked like one rule repeated was mostly rules that differ. A sound folder's block is kept unless hashes show it apart, a given-up folder's only if they link it, and a pending block only if no certificate disputes it.

## Is it the same?

A test that was not kept made 1,000 random sets of survivors: up to three folders and an archive, with holes, lost bodies, pending blocks, a rival branch and a second era.
For the old code and the new it printed each plan's hash, the damage, every error, what was saved, and the orphans. Of 1,404 plans, 177 had missing blocks, 73 unlinked ones, and 216 declared a loss.
One line differed, and that differs between runs of the old code too:

**Whether a draft knows of a fork can go by chance.** If only a rival segment in the archive shows the fork, `Draft.Forked` is set only when the reader happens to try that segment.
In one case that went by the salt in the objects' names: 30 of 60 runs before, and 31 after. In another the salt was fixed, and it was 24 of 150 before and 7 after; reading ahead is the likely cause.
The plan's blocks are the same either way, but the signed recovery says whether there was a fork. This was not changed.

`kestrel dev restore`, of a log from `kestrel-lab age` with three acceptors, on two cores of a busy machine. The clock is too noisy to compare; processor time is the better guide.

| Blocks, and what survives | Before: clock, processor, memory | After |
|---|---|---|
| 30,000, folders and the archive; one run | 3.8 s, 4.8 s, 61 MiB | 3.6 s, 4.5 s, 65 MiB |
| 300,000, the same; one run | 30 s, 44 s, 106 MiB | 45 s, 40 s, 108 MiB |
| 30,000, an archive with no snapshot; three runs | 9 to 13 s, 14 to 18 s, 477 to 525 MiB | 10 to 19 s, 13 to 16 s, 515 to 533 MiB |
| 300,000, the same; two runs, and one | 121 to 223 s, 185 to 191 s, 2.3 GiB | 162 s, 184 s, 2.3 GiB |

The last two rows began as a mistake: the cluster had never run, so its archive had no snapshot, and the replay began at genesis. That case is not flat in memory, before or after.

## The rules, and where they are

| Rule | Where |
|---|---|
| A quorum is [a firm majority, or every seat](../../docs/design/protocol.md#restarts-and-old-disks) | `sure` in `paxos/olddisks.go` |
| An answer with no proof takes [the word of my hospital, or of two others](../../docs/use/api.md#which-nodes-a-client-uses) | `ask/tally.go`, and `python/kestrel/nodes.py` |
| A scoped hospital [is owed](../../docs/design/scale.md#scoped-nodes) its own entries, and others' on its patients | `grants` in `scope/scope.go` |
| A client moves to another packer only once the cluster has committed something, and first lets the old stream drain | `client/move_state.go`, and `needsProof` in `client/move.go` for the exceptions |
| A recovery keeps a block if it is certified, is of the branch to keep, and has every body in some source | `recovery/index.go` |
