# Two readers' folders named no one across an anchor (partly open)

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** One reader was on a branch that a false promise dropped. The other began years later, at an anchor. An audit of their two folders was not decided, and asked for the charters between. That broke promises 17 and 36.

**The cause.** The false promise is in one charter. The first reader's branch ended before it, and the second had only a hash that covers it. A reader cannot know which charter will matter, so it needs them all.

**The fix** is in `client/lineage_fill.go`. A Go client with a folder, which is the default, copies the charters before its anchor in the background, as acceptors and replicas already did.
They come newest first, 128 KiB at a time, and each is checked by the hash in the one after. So no node is trusted, and one that is slow or wrong is left for the next.
Each page is synced, and the next client with that folder goes on from there. No call waits for the copy, and `Close` waits only for a page that is being saved, [for at most 8 s](../client/bug-close-waited-for-the-lineage.md).

**The test.** `TestAReaderThatBeganAtAnAnchorGetsTheChartersThatNameALiar` in `client`.

**The cost.** `LineageRequest` has a new field, `newest_first`. Each folder takes the whole lineage once, which is 85 MB at 10,000 charters. The copy rests for three times as long as each page took.

**What is left.** `TestKnownBugAReaderThatEndsEarlyLacksTheChartersBeforeItsAnchor` shows the first of these. In each the audit names no one wrongly, and says which charters it needs.

- A reader has acted, and its folder has not yet been open for long enough, or no node that it reaches has sent them.
- A receipt has no charter from before its anchor, and the Python client keeps no folder of charters.
- A spare and a gateway-only node do not copy them.

Only a reader that has every charter *before* it acts on an entry is safe from the first. That is possible, and was not done.

**An earlier attempt** did make the client wait, by asking for the whole lineage, oldest first. On a log of 10,000 charters (`kestrel-lab age --charters 10000 --writers 100`) a first append took 8 s in place of 0.3.
In one run of two the client still went on without the old charters, by a way that was not found, so it was not kept.
At 40,000 charters [the wait was](../../design/anchors.md) 35 s, and about seven minutes at 5 Mbit/s, which is far over the 45 s of promise 43.
