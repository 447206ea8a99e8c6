# An independent check of the links and block hashes that callers carry

**The rule** is in [the design](../design/the-caller-carries-a-hash.md): a true caller is never refused for good or stuck, and a false one never lands or reads on.
One attempt did not break it. The check did find one wrong refusal, and two tests that had become weaker. All three are mended.

## What was tried

Each cluster was real processes: three acceptors, a replica and a gateway-only node. Callers went by [the guide](../../docs/use/api.md), in JSON and gRPC, at all five.

| Trial | Counts | Result |
|---|---|---|
| Two lives race on half of the writers. Single calls, batches of mixed writers, streams, refused conditions, answers dropped or cut off. Two runs of 70 s, before and after the fix | 67,796 entries; 7,873 refused conditions; 12,544 lost answers; 18 kills and 20 pauses | Each entry is there once, behind its sender's own. No lone life was refused. `LastSequence` agreed 1,947 times |
| A life that has lost goes on, with its old link or none | 14,830 calls | None landed |
| Two followers change nodes at each page, in those runs | 7,498 pages | Each is the log's. None was refused |
| `dev restore` twice, each time losing three entries. Every token so far is tried at each node, as a page and as a stream, while the log is shorter and once it is longer. With and without an archive | 2,640 reads | All 1,920 true ones were taken, and all 720 false ones got `REASON_ABANDONED` |
| A writer goes on from an entry that a restore lost | 8 calls | `REASON_GAP` while the log is shorter, then `REASON_UNLINKED` |
| A Go writer stays up through a restore, and another life takes its lost number | 1 | It stops, and names the new era |
| 80 MB with `--retain` of 4 MiB, and a token at each position, so also at the edge of the gap | 800 reads with discards, 800 with an archive | A token never changed the answer: 420 were gone, and the rest were served |
| Batches with a false link in the middle or on entry 1, two entries of one number, reversed order, links of all zeros or ones | 6 | Nothing false landed |

Not tried: a fork, a range that is declared lost or expired, and a gateway-only node that stays up through a restore, which `dev restore` refuses. We did not confirm that blocks had left the disks in the runs with an archive.

## The upgrade

Three acceptors, a spare and a replica of 0161e2d were restarted one by one with this program, before the fix below. Released programs ran throughout:
`append` (1,609 entries), `append --first-seq` with no link (101, and 33 resends), the HL7 bridge (494 messages and 99 resends, all `AA`) and `read --follow`.
A JSON caller followed the upgrade step (252). All 2,456 entries are in the log once, in their writers' order and at the positions that were given, and the follower had the same.
All 245 receipts from before the upgrade verify after it. A sample of 69 later ones verifies with both programs.

## Findings

**1. The attack `stuff` had become lighter, and that hid a cost.** It was given links of 0, so a message held fewer entries, and nothing flooded a node with entries that have no link. Its ceiling is 768 MiB.

| Program | Flood | Most memory, MiB |
|---|---|---|
| 0161e2d | no links | 609, 630, 646, 648, 678 |
| as merged | links of 0 | 572, 581, 587 |
| as merged | no links | 664, 686, 746, 758 |
| with such entries in one run, and no more | no links | 692, 724, 732 |
| and each waits for those before it, as in 0161e2d (chosen) | no links | 557, 581, 622, 677, 684 |

The first guess, that the many runs took the memory, was wrong. `stuff` has its first flood again, and `stuff-vouched` has the other.

**2. New entries with no link got the wrong refusal.** Each was a run of its own, so in a batch only the first got `REASON_INVALID`. The rest got `REASON_GAP`, which says to send again.
None landed. Signing them in one run mends it: `TestEntriesWithNoLinkAreRefusedInOneRun`, which fails without that.

**3. A test of false selections had lost its default reader.** Both of its reads named a node, though only the filtered one must. The other is unnamed again.

## The changed tests

"Fails" means that we took its fix out, and saw it fail.

| Test | Verdict |
|---|---|
| `TestANewCallWithNoLinkIsRefused`, `TestAPlainCallerGoesOnOnlyWithTheLinkOfItsLastAnswer` | Stricter. Each fails |
| `TestAReaderOfAnAbandonedBranchIsRefused`, `TestAJSONReaderOfWhatARestoreGaveUpIsRefused` | Stricter. Each fails |
| `TestNoNodeCanLeaveAnEntryOutOfAFilteredRead`, `TestAnEvidenceFileThatLacksChartersIsAnError`, `TestANodeThatLacksTheEvidenceDoesNotCallATimeDiscarded` | Stricter. Each fails |
| `TestAppendWithPlainJSON`, `TestConditionalAppendWithPlainJSON`, `TestNoClientWritesAsAnotherSystemOrTakesItsWriters`, the three in e2e, attacks `old-era`, `ghost-ack`, `ghost-gateway` and `squat`, and the JSON writer of outside/ | As strict, by reading: they only carry the link |
| `TestUnreadRefusalsAreLimitedForEachClient` | As strict, by reading: the same refusal and bound |
| Story `filtered-read`, and a rehearsal's reader | As strict for a node's filter, with the same bounds. The story no longer bounds what a filtered read costs by default, which is the whole range by design |
| Attack `stuff` | Was weaker: finding 1 |
| `TestASelectionProvesEachEntryButOnlyWithNoFilterThatThereAreNoOthers` | Was weaker: finding 3 |
