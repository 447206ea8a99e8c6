# A restore reads every store as one

**The problem.** A log has two stores, and a restore took one. A hole in that one ended the restore before the hole, or had blocks declared lost that the other store held.

| Option | Result |
|---|---|
| Try each store alone, and keep the longer plan | Two stores with different holes still lose entries |
| Make each store a source of the recovery | The search for the end, the linking of branches and the search for gaps each hold one reader, and would all need merging |
| The nodes' reader of a set of stores | It goes by the log's record of what each has, which a restore has yet to replay, and passes over a store that is away |
| **One read-only bucket that has every store's objects** | A reader already copes with several segments for one block, since any node can upload one |

**How.** Listings are merged. A name that two stores have counts as two versions of one object, so a damaged copy hides no sound one.
A store that cannot be listed, or has no marker, stops the restore: it might hold the last entries. The operator can leave it out, and is then told how many stores were not read. `dev restore` has no such flag, so it leaves out a wiped store itself.

**A trap.** The search for a second branch reads every segment that overlaps another. In a union that is all of them. So it takes each store's overlaps, and each store's last segment in each stretch of heights, whose hashes cover those before it.

**Tests.** `TestWhatOneStoreLacksComesFromAnother`, `TestAForkBetweenStoresIsNoticed`, `TestAStoreWithNoMarkerIsNotPassedOver`, `TestAUnionReadsAnObjectThatIsDamagedInOneStoreFromAnother`,
`TestASearchOfAUnionReadsOneSegmentOfEachSoundStore`, `TestADevClusterIsRestoredFromItsSecondStoreWhenAllElseIsLost`.
