# An independent check of the fixes to a start, a gap and the bridge

An independent tester tried three fixes on real processes, as of `74c3746`. The machine was overloaded throughout.

## [A start that met a hole](../bugs/storage/bug-start-forgot-pending-blocks.md)

**It broke: the log could still stop.** The followers held block H, but not its certificate. The leader had committed H, and proposed H+1. All three were killed, and one bit flipped in the leader's H.
Backfill mended H from a follower, and `Fill` wrote it with no certificate, though the store had one. A read must end on a certificate, so `finishReplay` never reached the top, and never took back H+1.
No append succeeded in 45 s, in two runs of two. With no flipped bit, one took under a second. Nothing was lost, and a second restart cured it. The code before the fix stops too.

It also happened unstaged, in 2 of about 50 starts of every node after a power loss, while 5% to 30% of reads failed. In both, one disk held its top block and could not read it.
A trial in which `Fill` adds the top's certificate passed the staged case three times of three, and the log did not stop in about 30 such starts.
That is now the fix. As committed it passed the staged case three times too, and 24 more such starts broke no promise.

**Seen once, with that trial, and not explained.** The log went on and every entry could be read, but the cluster was still unhealthy after 90 s. The last status on record said "copying history". A restart cured it.

**What held.** The case that first showed the bug now passes. No run showed a lost entry, a fork or a conviction.

- 13 kills of every node under load, with flipped bits on up to three disks. Nodes started together, in turn, with a second kill, or two of three with a vouch. Every node served every acknowledged entry.
  In a 14th a node had lost its tip, and gave up its seats, as [documented](../../docs/design/storage.md#damage). That run ended there, with no audit.
- The other starts with failing reads, some with an archive and 2 MB of retention.
- Three recoveries. In one, a node began the era from below a hole.

## [An entry behind a gap](../bugs/client/bug-unlinked-after-a-gap.md)

The first case passes. Then 200 writers each sent two or three racing calls with no links, of one life or two, while entry 1 was late. Each resent after `GAP`.
No writer's entries mixed two lives, no caller looped, and no writer with one life was refused.

## [The HL7 bridge](fixes-tried-bridge.md)

The four cases of that check pass. So did its load of 2,546 messages with nine faults: each `AA` was in the log once and in order, and no `AE` was. No new attack was tried.

## Changed tests

These three commits weaken no test. `TestBridgeTakesBatches` again checks that a refused batch appends nothing, but now with the unfit message first.
At `77c051c` it was second. An earlier fix [changed that behaviour on purpose](../bugs/hl7/bug-hl7-refused-a-live-order.md), and the test now checks the new one too.

**Not tried:** liars, replicas under failing reads, a replacement during such a start, and a recovery with a hole at every node.
