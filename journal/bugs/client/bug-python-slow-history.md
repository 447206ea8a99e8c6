# A Python lookup of a slow history began again at each call

**How it showed.** It was found beside [the same fault in the HL7 bridge](../hl7/bug-hl7-long-stay.md). With slow answers, every call raised `Unavailable` until it was given a longer `timeout`.

**Cause.** A call has one timeout, so that no node can hold it longer. It threw away all that it had read.

**Fix.** The client keeps each node's pages of a lookup that ran out of time. The next call with that key and start goes on from there, in the same era only.
It proves a new mark fresh, and reads up to that at both nodes. Of the other hospitals' nodes, it first asks the one that has got furthest. No timeout changed, so such a history takes several calls.

**Tests.** `test_calls_get_through_a_history_that_is_too_slow_for_one` fails without the fix. `test_a_lookup_goes_on_from_nothing_of_another_era` guards it. They slow a real cluster's answers. No slow bucket was tried.

**Cost.** The client's memory holds the entries of up to 16 failed lookups, once for each node that was asked.
