# The report forgot nodes that had held every order

**How it showed.** An independent check of scoped hospitals made a full replica a gateway (V08), and replaced one acceptor 67 times (V19). Neither the replica nor the first leaver had a `holds` line.

**The cause.** The lines came from the membership, which has each node's present word and only the latest leavers.

**The fix.** The preamble of each run's first batch says whether the node's key is scoped. Any node whose records show a key that was not gets a line.

**The test.** `TestAHolderIsNamedWhateverTheMembershipSaysLater`.

**The cost.** None. A node that left the membership's list before it was upgraded is still not named, nor one whose records have all been dropped.
