# A revocation shut out the only whole copy of the log

**Found by** an independent check of replacements (M12).

**How it showed.** After a replacement, one other disk of three was lost. `revoke`, with no `--force`, took the third node while those two copied history. Acknowledged entries could no longer be read.

**Cause.** The command counted seats, and not copies.

**Fix.** The other members must be a quorum of each group, and most acceptors must have whole copies. The check is in the Go client, so that every caller has it.
`--force` goes by the other members' own word, and still needs a quorum and one whole copy.

**Cost.** A key that does harm cannot be revoked while the log needs its node.

**Tests.** `TestANodeIsRevocableOnlyIfTheRestAreAQuorumWithWholeCopies`, `TestForceLeavesAQuorumAndOneCopy`, `TestNoRevocationStopsTheLogAfterALostDisk`.
