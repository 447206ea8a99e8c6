# A recovery left a scoped node's entries behind, and after a kill its records too

**How it showed.** An independent check of scoped hospitals restored a log whose scoped node had the only copies of older orders (V12), and they were lost. It also killed `kestrel node recover` near its end, and ran it again (V14): the records stayed in the folder that was set aside.

**The cause.** Nothing moved the excerpts. The records and the sets were moved only by a run that found the folder still in the old era.

**The fix.** Every run takes over from every folder that was set aside. An excerpt is copied only if it is proved to be in a kept block. Records are added to any that the node has made since.

**Not chosen.** To move the whole store would bring positions of the abandoned branch with it.

**The test.** `TestARecoveryBringsAScopedNodesEntriesAndRecordsEvenWhenRunAgain`.

**The cost.** The command reads a scoped node's outlines once more, and needs room for a copy of its entries and sets.
