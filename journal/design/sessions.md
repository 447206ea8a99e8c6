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
