# An evidence file lacked the charters that make its commit valid

**How it showed.** An independent tester of the fixes read an entry from shortly before the latest anchor, with `--evidence`. The command succeeded, and an audit of the file could not judge the entry's block.
With the right charters it was still not decided, for want of those between that block and the anchor. That broke promises 17 and 18.

**The cause.** There were two.

- [The copy of older charters](bug-two-readers-across-an-anchor.md) goes newest first. Until it ends, what it has copied rests on neither an anchor nor genesis. A client that had a commit's charter fetched nothing more. A fork's evidence had the same hole.
- The head is saved first, with the charters down to its anchor. Nothing went back there when an older commit was saved.

**The fix.** A client accepts a commit only once its line of charters reaches an anchor or genesis (`ground` in `client/lineage.go`).
With `Options.Evidence` it also fetches and saves the charters between its oldest commit and any later anchor (`client/evidence.go`).

**The tests.** `TestTheEvidenceOfAReadFromBeforeTheAnchorStandsAlone` and `TestTheEvidenceOfAForkAmongHalfCopiedChartersConvicts` in `client`. Each failed before. The tester's script now gets "No fork", three times of three.

**The cost.** A read from before the anchor waits for its charters, as it did before there was a copy. With `--evidence` it also waits for all those from there to the anchor, and the file holds them.

**What is left.** A spare or a gateway-only node may lack the charters between, and a liar may withhold them. The read then goes on, and asks again with each commit.
Every commit in the file can still be judged, and an audit says which charters it needs to join them. `TestKnownBugAnEvidenceFileLacksTheChartersThatANodeWithholds` shows it.
