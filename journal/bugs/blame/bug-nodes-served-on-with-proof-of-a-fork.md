# Nodes served on with the proof of a fork

**Found by** an independent check of audits and receipts (N02).

**How it showed.** `evidence report` gave the nodes a proof of lost state. Each verified it and saved it. Appends went on, and the status said Healthy.

**Cause.** Such a proof holds both certified branches, but only an exhibit's commits were judged. A proof against the same nodes in a later era was dropped as a repeat.

**Fix.** A proof's branches are judged as an exhibit, even if the node has the proof already, unless their era has ended. Lost state and a wrong vouch are proved once for each era.

**What was tried, and what is left.** A node does not judge its saved proofs again at a start. A proof that an earlier release was given must be reported once more.

**Cost.** None is known.

**Tests.** `TestAProofThatHoldsAForkHaltsOnlyItsOwnEra`.

**Script.** It requires that `evidence report` exits 0. The log now halts so soon that the command can itself meet the fork, and exit 3. A copy that ignores that exit, and judges as before, passes.
