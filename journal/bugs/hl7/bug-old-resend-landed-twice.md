# A resend from beyond the window was stored again

**Found by** an independent check, on real processes with a window of 100 entries (Y06).

**How it showed.** The chart ended `NW, CA, NW`, though the index had the first copy.

**Cause.** The window was both the least that a lookup had to cover, and the most that it asked for.

**Fix.** The bridge asks for all that the index has, as the FHIR bridge does. The window is still the least, and still says when a control id is free for other text.
A cancellation that came first had the same hole, after half the window. It now keeps its order out for as long as the index has it.

**Not chosen.** `AE` for that old cancellation: a bridge whose index is shorter may have a copy on its way, so only `AR` is true.
Taking a new index's partial answer would let a resend in while that index grows.

**Cost.** None while the log is shorter than the window. After that, with the defaults, a lookup covers up to twice the positions, and a hospital's only node takes orders once its new index is whole, and not half built. Neither was measured.

**Test.** `TestAResendIsSoughtAsFarAsTheIndexGoes`, `TestACancellationKeepsItsOrderOutAsFarAsTheIndexGoes`, `TestBridgeAnswers`.

## Beyond the index

A first copy that has left the index cannot be found, by either bridge. To refuse every message once the index lacks the log's start would stop all orders.
But no copy is earlier than its message was written. So a bridge asks the log for the position at the request's own time, and appends only if the patient's history is whole from there.
Otherwise it answers `AR` or 503, and a sender who has looked can go on with a mark. The time is MSH-7, or a resource's `authoredOn`, `whenPrepared` or `whenHandedOver`.

| Not chosen | Why |
|---|---|
| The time of the index's first entry | That entry may be only in the archive, and it keeps changing. One position that was sought for a recent request serves every later request, until the index passes it |
| ORC-9 | A new dispense may repeat its order's |
| A margin for clocks and zones | A log whose index is shorter than the margin would refuse every order |

**Cost.** Nothing while the index has the log's start. Then a seek for each request that is older than any before it. A first sending that old, such as a load of past orders, needs a mark.

**Test.** `TestAMessageThatIsOlderThanTheIndexIsNotTried`, `TestAResourceThatIsOlderThanTheIndexIsNotCreatedAgain`.

## What is left

Some engines stamp a resend again, and a resource need have no time. Such a resend has the bytes of a new request. One whose time is ahead of the log's clock, or is only a date, passes for that much longer.
The cure is [an index that reaches back for ever](../../design/index-in-the-stores.md). Where a log's index is still short, `TestKnownBugAResendWithNoOldTimeIsStoredAgainBeyondAShortIndex` shows it.
