# A resend from five minutes back waited 76 s for a remote archive

**How it showed.** The independent check of the promises had a writer send 150 orders, one every 2 s, and resend the first once they had left the disks.
The bucket took 80 ms a request. The answer was right, but came after 76 s, and promise 30 allows 45 s.

**Cause.** The duplicate lookup learns each height from the block before. Each of a slow writer's blocks is in another segment, and a segment takes three requests, one after another.

**Fix.** Once a search has gone through four blocks, the archive's reader fetches the outlines of the segments below it, 32 at a time (`internal/archive/behind.go`).
They are verified as any others are. It does not if a step passes over more than 16 segments, since few would be used.

**Test.** `TestAResendFromAThousandSegmentsBackIsAnsweredInTime` runs the gateway on an archive with that delay, by a virtual clock. It fails without the fix. The check's own run, repeated, was answered in 3.6 s.

**Cost.** A long search reads the segments between the writer's blocks too, and up to 64 below its end. A node holds at most 128 such segments, of objects up to 1 MiB.

## What is left

The search is faster, but its time still grows with the distance. These times are by the test's clock, at 80 ms a request, with one search at a time:

| The writer has an entry in | Entries back | Answered after |
|---|--:|--:|
| every segment | 1,000 | 14 s |
| every segment | 3,000 | 39 s |
| every segment | 4,500 | over 45 s |
| every 15th | 200 | 38 s |
| every 17th | 80 | 32 s |
| every 17th | 120 | over 45 s |

So the promise holds for about 3,000 archived segments, or about 80 entries of a writer that is further apart than 16 segments. A segment is 2 s of a light load, and less of a heavy one.
Searches that run at once share the 128, and one that has ended keeps its share for a while. `TestKnownBugAResendFromFarBackWaitsForARemoteArchive` shows the last row.

Not tried: going on with one acceptor's search while the packer asks another, which would at best double the reach.
A bound for all 16,384 blocks needs a search that skips, by pointers in the blocks, which is a new format, or by the writers' numbers in snapshots.

## What a second tester found

Searches that had ended left unused segments, which filled the room for a minute. A later resend from 150 back then took 51 s by a virtual clock, and one from 195 took 37 s on real nodes.
A segment that has gone unused for 3 s now makes way (`TestSearchesThatHaveEndedLeaveRoomForTheNext`), and the first of those takes 4 s.

A segment whose outlines are over 1 MiB is not fetched ahead, and the attempt costs ten times the reads. That is not fixed.

## When it shows

If no index covers it, at the hospital's node or the acceptor that is asked, a resend whose first copy is in a remote archive can wait over 45 s. At 80 ms a request, that is beyond about 3,000 segments (100 minutes of a steady, light load), or about 80 entries of a writer that seldom writes, or in segments of over 60,000 keyed entries. The answer is right when it comes.
