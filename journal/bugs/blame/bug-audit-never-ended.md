# One source could keep an audit from ending

**How it showed.** `audit node:n2 node:n7` printed nothing for as long as n7 sent an empty message each second. And 8 MB of junk, which any key can sign,
turned an audit of 10 ms into one that had named no one after 45 s. A sparse `lineage.evidence` in a data folder was read into memory whole.

**Cause.** Any message counted as progress. Each match and stop was compared with every other of its seat, and each promise with every forged vote.

**Fix.** A node must send 64 KiB within each `--timeout`, end within `--source-timeout`, and give the audit at most 1 GiB. Otherwise it is reported as not read, and the
rest is judged. The auditor compares no statement of a key that is not enrolled, and no recalled one outside a valid charter. It keeps one firm match for each booking and two firm stops,
and steps over each forgery once. A charter store refuses to read more than 2 GiB at once.

**Tests.** `TestALiveSourceCannotHoldAnAuditForEver`, `TestTheWorkOfAnAuditGrowsNoFasterThanItsJunk`, `TestAHugeFileIsRefusedAndNotReadIntoMemory`.

An independent check compared the old search with the new on 7,432 random forked histories, and both named the same nodes for the same offences.

**Cost.** A live node with more than some millions of blocks must be audited in parts. Recalled statements in valid charters are still compared in pairs, but each costs a liar a whole charter.
