# An anchor on a branch that was given up stopped every later one

**How it showed.** An independent tester anchored one branch of a fork, and recovered on the other. `kestrel consortium anchor` then always failed with "unknown charter", and named an honest node. That broke promises 59 and 61.

**Cause.** It asked only for charters above the last anchor's round. The kept branch had other charters below that.

**Fix.** The first anchor of an era asks for the whole line. The abandoned branch's charters stay in the published lineage, for audits.

**Test.** `TestAnAnchorOnABranchThatWasGivenUpStopsNoLaterOne`. In the tester's script every anchor now succeeds.

**Cost.** That anchor fetches every charter again.
