# A writer's entries form a chain

The options were reasoned about. Only the tests at the end were run.

**Problem.** An independent check got "order morphine, dispense the last order" into the log, where the order that the writer meant was warfarin.
No node lied. A restarted writer had given number 2 to morphine, and its old self's 2 and 3 arrived later. The log skipped 2 as a resend, and took 3 because it was next.

| What ties an entry to those before it | Verdict |
|---|---|
| take a run whole or not at all, and no more | needed, but the two entries may be in different packs |
| the hash of the previous entry | two lives can agree on one entry, such as "check the last order", and differ before it |
| a hash of the link before and the entry's leaf | the first plan; see below |
| **the sum of eight bytes of each leaf** | chosen |
| an epoch for each life, as Kafka's producers have | a round trip for each writer, and a resend from an old life gets no first answer |

**Wrong guess.** A hash of hashes fails for callers that keep no link, such as `curl`. Their maker does not know the link before, so it cannot work out the one after,
and voters do not see leaves. The chain would have to start afresh, and the same lines sent again from the start would then be refused.
With a sum, a run says what it adds, and a voter does one addition. The link is then a function of the writer's entries, however they were sent.
A sum is easy to collide on purpose. Only the writer's own hospital can sign its entries, and that needs no collision to send what it likes.

**With no link**, the maker signs an entry in one run with the one before it, or waits for that one's answer. Such a writer has one pack in flight.
If the earlier entry failed, the maker signs the later one with a false link. Refusing it on the spot would be wrong, since it may be a resend that is in the log.

**Cost.** A run grows by eight bytes, and by eight more if it names its link. The maker leaves the link out for a lone entry whose predecessor it has seen listed, which is the usual case
with many slow writers. A session grows by eight bytes. A resend that overlaps the end of the log takes one more round trip, because its run is skipped whole.

**Left open.** A caller that gives no link, and starts a new call behind an entry that it has no receipt for, is believed.
The HL7 bridge sends one entry at a time and drops a writer after an unknown outcome, so it was never exposed.

**Tests.** The simulator's writers change their unanswered entries at every other move, and chaos runs two lives of one writer at once. Each has a planted bug that its checker catches.
