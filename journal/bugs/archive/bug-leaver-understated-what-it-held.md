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

## What is left

A leaver that is down for those 5 s is released unread. So is a kept one that is down when another node takes the lead, since only the leader remembers its word.
No leader can tell a dead node from a slow restart, and promise 69 gives a release 10 s at any age, in which no one can read a whole archive back. `TestKnownBugALeaverThatIsDownAsItLeavesIsReleasedUnread` shows it.

An independent check of this fix (F51) found that a leaver whose storage has hung is now kept for good, where it was released in 0.6 s.
To take it for dead unless it reports trouble with the archive was tried. That changed nothing, since the hang cut it off from the archive too, which is just the case that lost entries.
So the wait stays. `TestKnownBugALeaverThatCannotReadBackWaitsForAWaiver` shows it.
