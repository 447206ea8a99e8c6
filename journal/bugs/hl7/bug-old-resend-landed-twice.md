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

## What is left

A first copy that has left the index cannot be found, by either bridge. To refuse every message once the index lacks the log's start would stop all orders.
A message's own time would not tell, since engines stamp resends again. The cure is an index that reaches back for ever. None of these was built.
`TestKnownBugAResendThatIsOlderThanTheIndexIsStoredAgain` shows it.
