# A refused write landed once its rival had left the index

**Found by** the seeded test of two bridges against a model.

**How it showed.** A create got 409 for a namesake that was about to leave the index. Its repeat got 201.

**Cause.** A refusal held only as long as the entry in its way could be looked up.

**Fix.** If the chart has an entry that is older than half the resend window, a 409 is first put in [a note](../../design/bridge-notes.md). So a refusal holds for at least half a window, and for a whole one with the default index.

**Failed.** At first an existing note of any age was reused. The model showed one that was about to leave the window itself.

**Left.** No bounded index can know a request for ever: beyond the window a repeat is a new request, as a resend is.

**Cost.** A lookup for each write, once the log is longer than its index.

**Test.** `TestARefusalOutlastsItsRival`, `TestTwoBridgesWhoseChartsBeginApartAgreeWithAModel`.
