# An empty or expired identifier counted as a second patient

**Found by** a check against faults that other projects' users have met (P01).

**How it showed.** An order with one present number got `AE`, and no flag helped.

**Cause.** `patient` counted every repetition of the authority's.

**Fix.** It passes over empty ones. An expired one still gets `AE`, which says how to go on.

**Undone.** Expired numbers were passed over too. An independent check of that fix (F01) had an order with `ZKC|0` taken beside warfarin under the old number.
The warfarin's cancellation went under the new number, and reached a listener first.

**Not chosen.** Looking the old number up. An append is conditional on one key, so an order that is on its way under the old one would be missed,
and a paused bridge's copy could land after its `AE`. Nor does the index reach every open order.

**Undone again.** The old number was looked up, and a note recorded that it had no entry. A check showed three wrong answers: copies differ in MSH-7, and so on what has expired (BA06);
an old note let an order past a later chart (BA08); and a copy landed after its `AE` once the old chart had left the index (BA10). A clear `AE` is better.

**Cost.** A sender must leave expired numbers out of PID-3, as in 0a5b7b2.

**The check's script** wants `AA` for the expired number, and so still fails. A copy passes, which differs in one way: it takes an `AE` there, if that says what to do,
nothing is stored, and the same control id is taken once the number is left out. So it shows that the refusal is sound, and not that the restriction is gone.

**Test.** `TestAnEmptyIdentifierIsPassedOverButNoExpiredOne`, `TestKnownBugAnExpiredNumberBesideThePresentOneIsRefused`.
