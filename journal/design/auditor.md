# The auditor

**Problem.** Audit a million blocks in 10 seconds. At about 50 µs a signature, their proposals alone would take 50 s of
one core, and the votes four times that.

**Options.** Verifying everything on many cores does not fit two (reasoned). Skipping signatures until two items conflict
is fast, but then "no fork" would count blocks that nobody had checked, and a forgery that came first could take the place
of the real item.

**Choice.** Keep every distinct item unverified, so that none displaces another. Check certificates from the top down, and
let each commit its ancestors by hash, so an unbroken chain costs one certificate. Check any other signature only when
a proof would rest on it, and pass each proof through the verifier before reporting it.

**Measured**, with `BenchmarkMillionBlocks` on 2 cores of one 32-core virtual machine, shared with other work. It reads
and audits a bundle in memory; each figure is one run.

| A certificate every | First version | With a reused buffer for hashing |
|---|---|---|
| block | 7.5 s | 4.6 s |
| 1,000 blocks | 4.2 s | 2.9 s |

The cost is that all evidence is held in memory, by estimate 0.5 to 1 KB a block. That suits hours of a busy log, not years.
Longer stretches are audited in overlapping pieces, with `--from-block` and `--to-block`. [That has since changed](audit-at-any-age.md).

**A wrong guess.** The search for double proposals compares only neighbours, which is enough if "fits on one chain" is
transitive. A shortcut for the usual case let positions wrap around 2⁶⁴, so two forged headers could bridge a real
overlap. It was found by reading, and is kept as `TestForgedBridgeHidesNoDoubleProposal`.

**Changes to the rules.**

- A double proposal also covers two blocks at neighbouring heights where the higher does not name the lower as its parent.
  Without that, two commits of different chains could be seen to conflict and yet convict no one.
- A proof of lost state does not show that its group was ever in office; that would take a whole lineage. So that a made-up
  group of one cannot name a single old disk, the group must meet the policy, each quorum must answer one question, and
  the accused must outnumber the margin.
- Receipts and proofs are read exactly. Go matches JSON names without regard to case, so a receipt could otherwise show
  one `payload` to a person and have another, spelt `Payload`, verified.

**Coverage.** 20,000 random forks were each attributed from two receipts: 9,906 proofs of double proposal, 653 of double
vote, 9,614 of hidden vote, 5,991 of broken yield, 11,958 of hidden round, 2,136 of double succession, 8,845 of wrong vouch
and 7,103 of lost state. In those forks any node may lie, so they show that no fork escapes, not that no one is framed.
