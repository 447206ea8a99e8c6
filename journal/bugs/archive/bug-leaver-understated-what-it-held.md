# A leaver was released before it had said all that it held

**Found by** an independent check of the fixes to storage (L14).

**How it showed.** An acceptor that could not reach the archive had kept more than its retention. It was released with the last sound copy of a rotten object, on 2 clusters of 6.
A pause of 2 s at the leaver, as it loses its seat, also stages the loss.

**Cause.** The leader released a leaver unless it had heard a reason not to. Five things passed for consent:

- a heartbeat from before the leaver knew that its seat was gone, which gave the start of its retention;
- a silence of 200 ms;
- "I cannot tell what I hold", after a restart;
- a leaver with no address for the archive, which said that it had read everything back;
- the leaver's own old figure, until it next took stock.

**A failed attempt.** The first fix dealt only with the last of those. The find's script lost an entry again at aaa2ff30.

**Fix.** A leaver may have every entry until it says otherwise, in a heartbeat whose committed height shows that it knows of the round without it. No message changes.
A leaver is taken for dead only if it falls silent in its first 5 s, and stays so for 5 s. One that outlives those is being kept for its entries, so its last word stands through any later silence.

**Cost.** There is none while most acceptors hold the whole log. Otherwise a dead leaver's release takes 5 s longer.
A running leaver that cannot catch up, or one that dies while it is kept, needs a waiver or a revocation. No append waits.

**Tests.** `TestAReleaseNeedsTheLeaversWordAsALeaver`, `TestALeaverThatIsKeptForItsEntriesIsStillKeptWhenItFallsSilent`, `TestALeaversHeartbeatDoesNotRepeatWhatItHeldWithASeat`,
`TestALeaverWithNoAddressForTheArchiveHasReadNothingBack` and `TestALeaverThatHasJustLostItsSeatMayHoldAnyEntry`.

## What was left

A leaver that was down for those 5 s was released unread. And an independent check of this fix (F51) found that a leaver whose storage had hung was kept for good.
To take that one for dead unless it reports trouble with the archive was tried. That changed nothing, since the hang cut it off from the archive too, which is just the case that lost entries.
[The leader now reads for both](bug-dead-leaver-was-released-unread.md).
