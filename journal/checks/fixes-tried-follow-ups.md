# Six small follow-up fixes, tried

An independent tester tried them on real processes, but for the count of cut links.

## What broke

- With the fix that names the sound block after a damaged one, [`kestrel orphans` failed at the second gap](../bugs/recovery/bug-two-gaps-stopped-the-lists.md). An earlier build listed the orphan.
- The fix for prose in an HL7 batch [took a padded header for prose](../bugs/hl7/bug-hl7-prose-spoilt-a-batch.md#the-fix-took-a-padded-header-for-prose).

## What held

| Fix | Tried |
|---|---|
| Prose in a batch | 7,558 random batches: no entry was cut short, invented or missing. Notes of 900 KB were answered in under 0.2 s |
| Orphans marked `earlier` | Two and then three recoveries from one base: each mark was right |
| A set-aside folder | It is now described as a plain backup of the same blocks is |
| Cut links | 27,000 random sets of cuts in groups of 7 to 13 gave the same count with and without the bound. Groups of 31 took at most 0.1 s on a busy machine |
| A held-back entry | Three clients had a receipt under 4.5 s after their node's start, with no further timeout |
| The start after a damaged pack | With five damaged packs, no reader got a wrong entry, and no start that a plain read was given passed over a sound one |

`TestWritersKeepTheirPaceThoughEveryTryTimesOut` passed 259 times of 259 on starved processors. Its slowest writer took 37.0 s of the 42 s allowed.

## Seen and left

A trailer that is `BTS` and a blank, after a lone line feed, is now taken for prose. The batch is refused whole, with a clear error.

## Not tried

Recoveries after a fork, cut links on real processes, and the client's fix under random faults.

## The last two fixes

Another independent tester ran `kestrel orphans` on real nodes with nine damaged entries, and then with orders sent again before, inside, between and after three damaged packs: every fate was right.
Of twelve forms of a second HL7 header in a batch with line feeds and no count, six that begin with `MSH` and a blank were [still stored inside the message before](../bugs/hl7/bug-hl7-prose-spoilt-a-batch.md).
A header with a blank before `MSH` is stored so too, as a note's indented line would be; with the count in BTS-1, that batch is refused.
