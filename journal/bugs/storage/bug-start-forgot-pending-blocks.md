# A start that met a hole never took back its pending blocks

**How it showed.** An independent check ran `outside/run 709 failing-reads`. Every node lost power, and started while a fifth of its reads failed.
The disks were sound six seconds later, but no leader was ever elected. Nothing was lost on disk.

**Cause.** A start stops its replay at a hole, whether from rot or from a read that failed. The pending blocks above the hole then lack their parent, and were dropped.
But the signer's tip still named the highest of them, as it must. [`finishReplay`](bug-rot-after-the-checkpoint.md) later gave the core the committed blocks, and only those.
So every promise named a block that no core held, and each candidate waited for it for ever. The earlier test stopped its nodes with nothing in flight.

`finishReplay` left out three more parts of a start. Each stopped the log too, if it met every node:

- A charter that the disk would not read was forgotten by the lineage, and was never read again.
- It did not begin at the snapshot, and the blocks below that may have been dropped.
- It did not begin a recovery's era on reaching the base.

**Fix.** The end of a start is now `Chain.Resume`: it begins the era if one is due, and takes back the pending blocks. `finishReplay` calls it once the core has the committed blocks,
and again each second for any block that is still early. As at a start, the node votes for none of them. It begins at the snapshot, and between tries it reads lost charters again.

**Not chosen.** A start could refuse while any block is unread. One bad sector would then keep a node out for good, and rot would still stop the log.

**Test.** `TestTheLogGoesOnAfterEveryNodeStartedWhileReadsFailed`, with a case for each of the four.

**A second cause** was found by the same check, and shown by an independent tester of this fix. One flipped bit in the leader's last committed block still stopped the log, after every node was killed.
The followers had that block, but not its certificate, so it was mended without one. A read must end at a certificate, and with no leader no later one came.
The store now writes the certificate that it has for its highest block (`TestATopBlockThatIsMendedWithoutItsCertificateCanBeRead`).

**Cost.** Pending blocks that are taken back late are written a second time. No format or protocol changed.
