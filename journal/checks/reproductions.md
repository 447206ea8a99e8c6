# The first reproductions, run again after the fixes

An independent check, which wrote none of the fixes, ran the 79 reproductions that first showed these 72 findings. A few findings are one bug found twice.
The reproductions are an independent check's, and are not in the repository. Each bug's page names the project's own test.

**One still fails: L13. The other 71 pass, M4 and X1 only with a changed reproduction.**

All were run on a5f557d, once each, on a badly overloaded machine. Those that time allowed were run again on 12d3bfb. A reproduction was repeated only if it could not be staged and had been changed.
A pass says that this case no longer shows, and no more. This check did not run the ported copies on the code from before the fixes. Changes of names alone are not noted.

| Id | The bug | a5f557d | 12d3bfb | Note |
|---|---|---|---|---|
| C1 | [An anchor stops trimming and self-healing](../bugs/consensus/bug-anchor-stops-the-leader.md) | passes | passes |  |
| M2 | [An anchor stops replacement](../bugs/consensus/bug-anchor-stops-the-leader.md) | passes | passes |  |
| M1 | [After an anchor the log cannot be read](../bugs/client/bug-anchor-stops-reads.md) | passes | passes |  |
| L1 | [After an anchor the HL7 bridge delivers nothing](../bugs/client/bug-anchor-stops-reads.md) | passes | passes | Ported: messages are told apart by their content, since delivery has its own control ids |
| C2 | [The slow true disk is passed over, and the log forks](../bugs/consensus/bug-slow-true-disk.md) | passes | one run, passes | On processes and in the simulator |
| N1 | [A saved vouch erases a cancellation](../bugs/consensus/bug-saved-up-vouch.md) | passes | passes | Ported (a). The liar still collects vouches, and the one that it tries opens no round |
| S2 | [A passing read error deletes the log](../bugs/storage/bug-unreadable-taken-for-lost.md) | passes | passes |  |
| S1 | [One lost object makes the later archive unreadable](../bugs/archive/bug-archive-unreadable-after-a-loss.md) | passes | passes | Both scripts |
| M4 | [An archive that replaced a lost one is unreadable](../bugs/archive/bug-archive-unreadable-after-a-loss.md) | passes | passes | **Only a changed script passes** (b) |
| M3 | [A restore stops at a hole, with "none lost"](../bugs/archive/bug-archive-gap-passed-for-the-end.md) | passes | passes |  |
| M5 | [A restore after a recovered fork goes back](../bugs/archive/bug-archive-gave-abandoned-branch.md) | passes | passes |  |
| M9 | [A restore forgets charters before an anchor](../bugs/archive/bug-archive-unreadable-after-a-loss.md) | passes | passes |  |
| S3 | [A repeated `node recover` leaves entries behind](../bugs/recovery/bug-repeated-recover-left-entries-behind.md) | passes | passes |  |
| M8 | [A second recovery ignores the first](../bugs/recovery/bug-second-recovery.md) | passes | passes | Both scripts end at the command's refusal, which they allow |
| M6 | [A lost order's receipt is overwritten](../bugs/recovery/bug-receipt-overwritten.md) | passes | passes | Both scripts |
| L7 | [The same, found a second time](../bugs/recovery/bug-receipt-overwritten.md) | passes | passes |  |
| L15 | [`orphans` stops at a saved refusal](../bugs/recovery/bug-receipt-overwritten.md) | passes | passes |  |
| L6 | [After a restore the bridge skips its backlog](../bugs/hl7/bug-cursor-after-restore.md) | passes | passes | Ported as L1 |
| L9 | [A Python follower skips a new era's orders](../bugs/client/bug-python-follower-skipped-new-era.md) | passes | not run |  |
| L2 | [An empty mark is no condition](../bugs/client/bug-empty-mark.md) | passes | passes | The old recipe is refused |
| L4 | [An HL7 order is cut at a line feed](../bugs/hl7/bug-hl7-text.md) | passes | passes |  |
| L5 | [A cancellation overtakes its order](../bugs/hl7/bug-cancellation-overtakes.md) | passes | passes | A variant on a new connection is still open |
| L12 | [A mark covers an entry that was never delivered](../bugs/hl7/bug-hl7-conditions.md) | passes | passes |  |
| L11 | [An accepted order's resend is said to be refused](../bugs/hl7/bug-hl7-conditions.md) | passes | passes |  |
| N2 | [The abandoned branch passes for the log](../bugs/recovery/bug-abandoned-branch-replayed.md) | passes | passes | Ported (c). All three stories |
| M10 | [`verify --era` passes an abandoned receipt](../bugs/recovery/bug-verify-passed-abandoned-receipt.md) | passes | passes |  |
| L16 | [A false fork after two restores and an anchor](../bugs/recovery/bug-abandoned-branch-replayed.md) | passes | passes |  |
| L3 | [`Resume` reports success for a refused order](../bugs/client/bug-resume-reports-success.md) | passes | passes |  |
| L10 | [`append` leaves landed lines unreported](../bugs/recovery/bug-receipt-overwritten.md) | passes | passes |  |
| S5 | [Archived entries are said to be discarded](../bugs/storage/bug-discarded-named-too-late-a-position.md) | passes | passes |  |
| M7 | [The same, after expiry](../bugs/storage/bug-discarded-named-too-late-a-position.md) | passes | not run |  |
| S8 | [The index doubles its rows](../bugs/storage/bug-index-took-its-node-down.md) | passes | not run |  |
| N3 | ["No fork" for two receipts that differ](../bugs/blame/bug-audit-skipped-a-receipt.md) | passes | passes |  |
| N4 | [A restored node is named with no fork](../bugs/blame/bug-restored-node-named.md) | passes | passes | Ported (a) |
| N9 | [The root key begins an era](../bugs/recovery/bug-root-key-began-an-era.md) | passes | passes |  |
| N5 | [One node makes the status cry fork, or health](../bugs/status/bug-status-was-one-nodes-word.md) | passes | passes | Ported (a) |
| X14 | [One acceptor speaks for the status](../bugs/status/bug-status-was-one-nodes-word.md) | passes | passes |  |
| C5 | [Hung disks are never noticed](../bugs/status/bug-hung-disk-counts.md) | passes | not run |  |
| S9 | [A hung disk counts as a failure in hand](../bugs/status/bug-hung-disk-counts.md) | passes | not run |  |
| M12 | [An expired node counts in the status](../bugs/keys/bug-expired-node-kept-its-connections.md) | passes | passes |  |
| M14 | [A clone keeps its original's address](../bugs/consensus/bug-clone-keeps-address.md) | passes | passes | At first it showed in only two runs of four, so a pass says little |
| X3 | [A revoked key keeps a gateway-only node](../bugs/keys/bug-stolen-key-keeps-a-gateway.md) | passes | passes | Ported (d) |
| X4 | [A revoked key passes for an acceptor](../bugs/keys/bug-stolen-key-keeps-a-gateway.md) | passes | passes | Ported (d) |
| X5 | [A released key reads new orders](../bugs/keys/bug-released-key-reads-orders.md) | passes | passes |  |
| X12 | [A revoked operator shuts a pharmacy out](../bugs/keys/bug-released-key-reads-orders.md) | passes | passes |  |
| X15 | [An expired replica goes on receiving orders](../bugs/keys/bug-expired-node-kept-its-connections.md) | passes | not run |  |
| X1 | [One writer fills every acceptor's room](../bugs/keys/bug-one-writer-fills-every-acceptor.md) | passes | not run | **Only a rewritten attack passes** (e) |
| X2 | [A key with no seat stops the log](../bugs/keys/bug-forged-yields-stop-the-log.md) | passes | passes | With a released key and with a replica's |
| X6 | [A million entries bury one patient](../bugs/hl7/bug-hl7-conditions.md) | passes | passes | At first it showed in only one run of two |
| X13 | [Idle strangers keep senders out of the bridge](../bugs/hl7/bug-bridge-strangers.md) | passes | not run | Ported: the bridge has a certificate authority of its own |
| X7 | [Padded certificates fill an acceptor](../bugs/keys/bug-one-key-filled-memory.md) | passes | passes |  |
| X8 | [A former leader's reports fill an acceptor](../bugs/keys/bug-one-key-filled-memory.md) | passes | passes | The released key is refused outright. A seated key's reports leave nothing either |
| X9 | [Heartbeats fill the address book](../bugs/keys/bug-heartbeats-fill-address-book.md) | passes | not run |  |
| X10 | [One answer fills a node or a client](../bugs/keys/bug-one-key-filled-memory.md) | passes | not run | Ported (d) |
| X11 | [Waiting calls fill a node](../bugs/keys/bug-one-key-filled-memory.md) | passes | passes | The calls add under 20 MiB. The set-up's streams had already taken the peak to over 800 |
| C3 | [One badly linked node blocks every replacement](../bugs/consensus/bug-reseating-without-end.md) | passes | not run | Both tests |
| C4 | [A clock that was wrong for a moment stops the log](../bugs/consensus/bug-clock-wrong-for-a-moment.md) | passes | passes |  |
| C6 | [Two stuck candidates take turns](../bugs/consensus/bug-candidates-take-turns.md) | passes | one run, passes | On processes, where the append took 13 s, and in the simulator |
| C7 | [A machine that is swapped back in never catches up](../bugs/consensus/bug-swapped-back-in.md) | passes | passes |  |
| C8 | [A node chases snapshots](../bugs/consensus/bug-chasing-snapshots.md) | passes | not run |  |
| C9 | [An erased matchmaker idles](../bugs/consensus/bug-matchmaker-idles.md) | passes | passes |  |
| S4 | [A disk that was full hangs its node](../bugs/storage/bug-index-took-its-node-down.md) | passes | not run | The script and the test |
| S6 | [Rot after the checkpoint is never mended](../bugs/storage/bug-rot-after-the-checkpoint.md) | passes | one variant run, passes | The original, and two harder variants |
| S7 | [One bit in the index panics its node](../bugs/storage/bug-index-took-its-node-down.md) | passes | not run |  |
| M11 | [`revoke --node` skips its guard](../bugs/status/bug-revoke-without-its-guard.md) | passes | passes |  |
| M13 | [A new root puts back old addresses](../bugs/recovery/bug-recovery-used-old-addresses.md) | passes | passes |  |
| N6 | [A live source holds the audit for ever](../bugs/blame/bug-audit-never-ended.md) | passes | passes | Ported (a) |
| N7 | [Junk keeps the auditor busy](../bugs/blame/bug-audit-never-ended.md) | passes | not run |  |
| N8 | [One quick node defeats the vouch](../bugs/status/bug-quick-node-defeats-vouch.md) | passes | passes | Ported (a) |
| L8 | [Python never uses a node at a revoked one's address](../bugs/client/bug-python-address-reused.md) | passes | not run |  |
| L13 | [An HL7 message waits for the archive](../bugs/hl7/bug-hl7-waits-for-archive.md) | **FAILS** | not run | **Still open.** Its `AR` also says that the quorum may be lost, though it is not |
| L14 | [After a gap `Resume` says "again" for ever](../bugs/client/bug-resume-reports-success.md) | passes | passes |  |

- **(a)** These wait for a healthy status before they begin. The corrupt node does not answer for itself, so the status is now rightly not healthy, and N1 and N4 could not be staged.
  They now wait for one honest node's word. The attacks and their checks are unchanged.
- **(b)** The original could not be staged. It empties the archive under running nodes, which were writing to it, and the status never said that blocks were lost, which the script waits for.
  The likely cause is that the nodes uploaded them again from memory; that was not confirmed. The port stops all three first, so that blocks are really lost, and makes the same checks.
- **(c)** The fork is staged with the present tools. One story waits for the liar to lead, and no longer for a healthy status too. The checks are unchanged.
- **(d)** The false node speaks the present stream of packs. The checks are unchanged.
- **(e)** The flow control that the attack went by is gone. The port sends about 4,000 packs and then a trickle, 1.1 MB in all against 0.6, and the others kept their 5,000 appends a second.
  It may be the weaker attack, and no page records a fix or a test for this bug.
