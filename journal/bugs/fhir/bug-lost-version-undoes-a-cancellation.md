# A lost version that is appended again undid a cancellation

**Found by** an independent check of the connectors, by reading, and then shown on real processes.

**How it showed.** A restore lost versions 2 and 3. The order was cancelled, as version `1.2`. Someone appended version 3's payload, as `kestrel orphans` lists it. Two bridges then read the order as active, and a search found it so.

**Cause.** `dropStale` compared versions' numbers, and not their eras.

**Fix.** A payload is stale if it would reopen a resource that has ended in a later era than the payload's own. A search warns of it. No format changes.

- A bridge's version has a condition of its own era, and the rule does not apply to it. So no era that a writer puts in a payload can hide a bridge's update.
- Only such a version ends the doubt of a chart that lacks its start. A lost version that is appended with a new condition gets 503 there.
- The stale payload's number is spent, and the bridge's next version goes beyond it. An earlier release, and a chart that begins after the cancellation, would otherwise drop that next version.

**Not chosen.** To make every version of an earlier era stale. A lost cancellation that is appended again counts in 0a5b7b2, and its order would have read as active after the upgrade.

**Cost.** An order that was reopened in this way reads as ended after the upgrade, unless a bridge has updated it since. A bridge of 0a5b7b2 goes on reading it as active. Versions' numbers can have gaps.

**What stays.** A lost version still replaces an open version with a lower number, such as one that is on hold. A lost cancellation whose number is taken is still no version, and a search warns of it. Consumers deliver every entry. The runbook now says to send orphans through their bridge.

**HL7.** The bridge answers `AE` to a lost `NW` that is sent again after a `CA` of the new era. Real processes did so before this fix too. But an independent check of this fix (L72) found that it takes a lost `XO`, and a lost `NW` whose order was entered again before it was cancelled, as it would a new one. The runbook had claimed more, and now says so.
An HL7 payload has no era, and nothing judges one that is appended by other means.

**Tests.** `TestALostVersionThatIsAppendedAgainUndoesNoCancellation` and `TestAChartThatLacksTheCancellationDoubtsALostVersion` fail without the fix. `TestOtherLostVersionsCountWhenTheyAreAppendedAgain` and `TestNoEraInAPayloadHidesABridgesUpdate` hold what must not change.
