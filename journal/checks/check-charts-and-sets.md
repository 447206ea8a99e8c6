# A check of the charts, of positions and of the countersigned sets

Someone who wrote none of it read [the store of charts](../design/charts-on-the-node.md), the lookup and [the countersigned sets](../design/countersigned-sets.md). The check was short, and was mostly reading.

## Found

| What | How it was shown | Outcome |
|---|---|---|
| A scoped key got a stranger's positions after a link was undone. It named its own patient, as of a mark at which the link stood, and the node tested only the named key. There was no refusal, no charge and no record out of scope | `TestAnUndoneLinkGivesAScopedKeyNoPositionsOfAStranger` | mended: the hospital must treat every key of the chart |
| Charts that went for want of room never come back, since the store's floor does not fall. Another program that fills the disk for a moment can so cost a node all its charts | `TestChartsThatMadeRoomComeBackOnceThereIsPlenty` | fixed. A floor that simply fell would have a node at its limit of half the disk copy and drop for ever, so the store grows backwards only while it is well short of both limits |
| A scoped key gets the positions of its own patient's entries from before its care, with no user, and the record is of a lookup in scope | the first of those tests | now stated. Outlines tell as much |
| A scoped hospital's resend could be answered from the charts in the test of one store away, which then needed no second store | reading | `TestAScopedHospitalsResendGetsAAWhileOneOfTwoStoresIsAway` now deletes them |

Briefs, too, are charged only by the named key, so those of a chart from before an undo are free. Only the caller's own hospital's node gives them. That was read, and not tested.

## Suspected, and not shown

Discarded entries might have stayed in a file that has later ones. With 50 small blocks in one file, the lowest entry's bytes were gone from the folder once the store had closed, in 20 runs of 20. Files of full size were not tried.

## Read, with no find

- A restore cuts the store, and no receipt is given unless the store's tip is on the chain in the reader's era.
- An entry in a declared gap is not given, and the floor follows discards and expiries.
- A scoped caller is judged at each lookup, so a lapse or an undo holds for kept entries.
- `CopyCharts` refuses all but the hospital's own nodes. A false copy can only leave entries out.
- Positions that differ from the first node's entries bring a request for entries. A node that ignores the field sends entries.
- A proved copy of the sets needs the sum that another hospital's full node signed, on a block of the copier's own chain.

No program of `55d34d04` was run, and no real disk was filled.

## The changed tests

| Test | Verdict |
|---|---|
| `TestAResendGetsARWhileItsFirstCopyIsOutOfReach` | as strict: deleting the charts restores its premise, and it asserts what it did. It was run |
| `TestAnOldResendGetsAAWhileOneOfTwoStoresIsAway` | as strict, by reading: the charts can be filled again only from the store that is left |
| the plants `sets-are-not-copied` and `archived-is-not-discarded` | as strict: each was run, and was caught with its old symptom |
| `TestAnUpgradeRollsAndRollsBackUntilTheSwitch` | stricter, by reading: no upgraded node may ever have heard the field before the switch, where one status was tested |
