# Half a history came with a mark to order on

**How it showed.** An independent check let warfarin leave the index (K40). JSON and Python lookups gave no entry, no error and a mark, on which apixaban landed.

**The cause.** Only `complete_from` told of it, and the caller had to look.

**The fix.** A lookup of decoded entries gets `REASON_GONE`, with the position to ask from, unless it sets `partial`. Python raises the same, unless it is given `partial=True`.

**Not chosen.** To leave out only the mark would send a caller on to an empty last page, which has one.

**The test.** `TestHalfAHistoryGivesNoMarkUnasked`, and `PartialHistoryTest` in Python.

**The cost.** A caller that wants a part must say so. Go's `Lookup` still returns one, for the bridges; `Writer.Update` refuses it.
