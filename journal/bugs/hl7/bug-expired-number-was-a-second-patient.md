# An empty or expired identifier counted as a second patient

**Found by** a check against faults that other projects' users have met (P01).

**How it showed.** An order with one present number got `AE`, and no flag helped.

**Cause.** `patient` counted every repetition of the authority's.

**Fix.** It passes over empty ones. An expired one is looked up, and the message gets `AE` only if that has entries. An append is conditional on one key, so [a note](../../design/bridge-notes.md) records that it had none, and every copy goes by whether the note or the first entry came first.

**Undone.** Expired numbers were first passed over unseen. An independent check of that fix (F01) had an order with `ZKC|0` taken beside warfarin under the old number.

**Script.** P01's script required that the log have only the three orders. Its copy leaves notes out of that count, and is otherwise the same.

**Cost.** Each such message takes a note and several lookups. Orders under the old number that have left the index are not seen.

**Test.** `TestTheKeyIsThePresentIdentifier`, `TestAnExpiredNumberIsPassedOverUnlessItHasAChart`.
