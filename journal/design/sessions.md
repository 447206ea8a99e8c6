# The session table keeps no positions

Reasoned about, with sizes worked out on paper.

**Problem.** A resend must get its first position. The table goes to every newcomer in a snapshot, so it must be small. And a
writer that was dropped from a bounded table must never be taken for a new one.

| Where the first position is found | Cost |
|---|---|
| the last 256 runs of each writer, in the table | 61 MB for 10,000 writers, in every snapshot |
| only the runs that the writer has not acknowledged | small, but a restarted writer that sends its file again gets no positions |
| **in the log: each run points to its writer's previous one** | 8 bytes a run, and about 40 a writer in the table |

The receipt needs the block in any case. It also means that the leader never answers a gateway: outcomes have one source, the committed log.

| Telling an expired writer from a new one | Cost |
|---|---|
| tombstones | no bound |
| a Bloom filter of expired ids | fills up, and then refuses everyone |
| open a session through the log first | a round trip for each writer, and ids that users cannot choose |
| **the id carries its date, a position; the table keeps the latest date that it has dropped** | ids that users choose have no date |

Undated ids have a table of their own. They work until a hospital has used 16,384 of them; after that new ones are refused with
an error, and dated ids go on working.

## The rules in full, which the manual shortens

### Writers ([api.md](../../docs/use/api.md))

A writer is one ordered sequence of entries. It is named by the hospital and the name in the client's certificate, and an id that the
client chooses. So it outlives a renewed certificate, and no other system can use it. It numbers its entries from 1, and the log takes each number once, in order.

- **A resend** is answered from the block that first used its sequence number: with the first answer if the bytes are the same, and with
  `REASON_CONFLICT` if they differ. The search goes back through 16,384 blocks that hold entries of the writer. It may take many seconds, or [minutes](../../docs/known-issues.md#the-log-a-replacement-or-a-client-can-wait), in an
  archive, and goes on from where it was if you give up and send the entry again. Beyond that, or if your own hospital's node or two others find the block
  discarded, the answer is `REASON_UNTRACEABLE`. **That does not say that your entry is in the log**: a system that was restored
  from a backup gives old numbers to new orders. Stop, and ask `LastSequence`.
- **An entry lands only behind the one that you sent before it.** Give it the `link` from the answer to that one, which a failed condition has too. If the log has other entries, as after a crash or a restore
  from a backup, the answer is `REASON_UNLINKED`. The node fills in the link of an entry whose writer's entry before it is in the same batch, or is the latest on the same stream.
  To have several calls in flight, [work the links out](../../docs/reference/formats.md#what-nodes-check-of-a-pack), as the Go client does.
- **Beyond sequence 1, a call with no link appends nothing.** A resend still gets its first answer, with an empty link. Any other gets `REASON_LINK_NEEDED`.
- **If you have lost the link**, resend any entries that have no answer. Then take the link from `LastSequence`, if its number is that of your last entry. By that you vouch that the
  log's entries are your own. So does a stream that gives a link of 0, as `ResumeWriter` and `kestrel append --first-seq` with no `--link` do. If you cannot vouch, use a new writer,
  but not for an entry that you have sent before: its first copy can land for as long as its number is free.
- **An entry that comes early** waits a quarter of a second for those before it. It gets `REASON_GAP` only if a block has then skipped it.
  Behind a link of 0, so do the later entries of its stream, until it is sent again there or with them, even if another call has landed it meanwhile.
- **Date the id.** The log remembers up to 160,000 writers for each hospital, and then forgets the least recently used of its largest systems. It never forgets
  one of the hospital's 100,000 most recently used. End the id with `@POSITION`, the log's length when you made the id up. That is how the log tells a new writer from
  a forgotten one, which gets `REASON_EXPIRED`. So does a date beyond the end of the log, as after a restore. Undated ids work until the log has forgotten one
  of that system's; after that every new one is refused as expired. A system that has no more than its equal share of 40,000 writers loses none, but for [a restore past lost outlines](../../docs/design/archive.md#a-restore-past-lost-outlines), which forgets all.
