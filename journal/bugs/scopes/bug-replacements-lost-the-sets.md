# Replacements lost a hospital's set of patients, and so its orders

**How it showed.** An independent check replaced the acceptors of a log that discards, one at a time (V10). From the second on, a hospital with a scoped gateway got no new order. A hospital whose scoped node lost its disk was refused for good too (V16).

**The cause.** The sets were a cache: a node began them when it was asked, or when the log had a scoped replica. Once outlines are discarded they are the only record of who is owed what, and a copy needs two sources.

**The fix.** An acceptor keeps the sets whenever outlines may go. It discards no outline whose visits are not saved, and saves early if a discard waits.
Where outlines are gone, it is not whole and witnesses no release until it has copied the sets, or the nodes that could give them have said that they cannot.

**The test.** `TestTheSetsGiveTheRuleThroughDiscardsSwapsAndLostDisks` and `TestANewcomerWaitsForSilentNodesButNotForSetsThatNobodyHas`.

**The cost.** Acceptors of a log with an archive or with `discard` keep the sets even if no hospital is scoped: 40 bytes a visit, for good.

**Logs that had discarded already.** Those have a hole for good, and two more faults. A new node took who had written from the present state, so the hole counted for hospitals that joined after it.
And two sources whose sets began at different blocks never agreed. A node now asks the others who had written by the hole's end, and has the wider source cut its copy to the narrower one's.
`TestANewHospitalOfAnOldLogOutlastsEveryNodeThatSawItJoin` shows both. Hospitals that wrote within such a hole stay incomplete for one period: nothing is left to tell whose patients were whose.
