# On a slow network, one timeout stopped a writer for good

**How it showed.** On starved processors, the [first](../../checks/promise-check-1.md) and [fourth](../../checks/promise-check-4.md) checks from outside saw nothing acknowledged for 21 to 26 s.
The lengths are no timer's. In the fourth, the first stall began a second after another cluster's load had started on the same cores, and the second ended two seconds after that cluster's clients had stopped.
Yet the log went on: it committed 875 blocks in and around the first stall, and one of the receipts that ended it was for a block from before it. The replacement only added load.

Busy loops beside a cluster with no faults gave the same, in three runs of three: 16 to 22 s with nothing acknowledged, until about 2 s after the loops had ended.
The harness's network, which shares the processors, then had round trips of 1 to 4 s. It reports far less, since it does not count the time until it reads a packet.
With the writers' timeout raised from 2 s to 40, in one run, receipts never stopped.

**Cause.** At a timeout the client closed its stream, and so threw away the answers that were on their way. A resend takes longer than a first send: it needs a new stream, often a fresh head before that,
and a search for the first copy after it. So where a first send took 1.2 s and the timeout was 2, one hiccup made every later try time out, for as long as the network stayed as it was.

**Fix.** The client goes on hearing the stream that timed out, for up to 20 s, and its proofs answer the same entries when they are sent again (`client/late.go`).
Each is checked as any other is. The timeout comes when it did before.

**Tests.** `TestWritersOnASlowLinkGetOnAfterATimeout`, on whole nodes and a virtual clock, and `TestABadProofThatComesAfterATimeoutGivesNoReceipt`.
With real processes, clients 800 ms from the cluster and one pause of 2.5 s, nothing was acknowledged for 24 s, until the link was mended. With the fix, and [the next](bug-resent-backlog-crawls.md), receipts came again within 3 s of the pause's end.

`outside/run 403 races` was run once with both fixes, on four cores that other heavy work shared. The longest time with no receipt was 4.7 s. **It still broke 7, 33 and 43:** a replacement took over 90 s, and 19 appends waited just over 45.
It also broke 46, by reading at that replacement's leavers, which had left by then. Nothing was lost.

**Cost.** A client may have one more stream ([now four](bug-far-writers-fall-behind.md)), with a hash and a proof for each of its entries. The packer keeps that stream's entries for up to 20 s, where it used to drop those that it had not signed.
So more of the entries whose outcome is unknown reach the log.

**An independent check** found a new bug. With no link, if a resend failed as untraceable after its late receipt, the writer's next entry was falsely refused as unlinked. The client now leaves such a stream (`TestAResendThatFailsAfterItsLateReceiptDoesNotStopTheWriter`).
The test of bad proofs passed with the path's check taken out, and now does not. 48 random runs with stalls, false proofs, conditions and both ways to resume gave no wrong, double or misordered result, and left nothing running.
A second check saw each of the three tests fail without its fix, ran the client's two under the race detector, and by reading found no way round.

**Not fixed.**

- With round trips of 1.6 s between all nodes, and 0.8 s to the clients, real processes acknowledged nothing for 28 s, with this fix or without. They did within 4 s of the mending.
  [The causes](../consensus/bug-long-round-trips.md) were found later: one in the harness, and two that are now fixed.
- In one of the starved runs, nodes opened up to 800 connections a second. Probably each call that finds no HTTP/2 connection dials its own. That run recovered as fast as the others.
