# An independent check of lookups, old marks and resends at a light node

It read [the design](../design/checks-at-a-light-node.md) and its code, and tried the places where that meets gaps, the upgrade in place and paced feeds.

## Found, and fixed

**A page of positions lacked a referred patient's earlier entries.** A request may ask for positions in place of all the entries. The node passed on the part from before
its hospital's care, which came as entries, and joined its own part to that as positions. So `positions` had only the later part. By reading, a Go client that asks its light node second
would then bear out a first node that had hidden just the earlier part. A joined page now has entries throughout.
`TestALightNodesLookupOfAReferredPatientIsWholeAndTrulyRecorded` fails without that.

**A sweep of the rows panicked under the race detector.** It began at an empty key, whose first byte Pebble's own checks read. Other builds do not run those checks.
`TestALightNodesChecksOutliveItsAbsenceAGapAndAnUpgrade` met it in both of two runs with `-race`. It had been fixed meanwhile.

## Tried, with no fault

| What | How |
|---|---|
| the hospital writes elsewhere while its node is down, and an entry and a link fall in a gap of the store | `TestALightNodesChecksOutliveItsAbsenceAGapAndAnUpgrade`: lookups and old marks, against the model |
| lookups of own entries and of all, with entries below the floor of an upgrade in place; racing appends afterwards | the same |
| resends of 20 conditional entries, whose first copies fail their own conditions, before and after the gap | the same |
| a client of `55d34d04`, with outlines on and off, with and without `--node` | by hand: lookups, refusals, a stale mark and a resend |
| fresh lookups on an idle feed, and with one of three acceptors paused | by hand: each of 20 had the append just before it |

## A wrong guess

That a settlement, which is asked for in the caller's name, would record a lookup of own entries as refused or out of scope. A narrower question was written for that, and
dropped when the test passed without it. Acceptors give a hospital the positions of its own patient's chart without judging them.

## Only read

A restore that lowers the floor, a power loss between the rows and the store, an acceptor that lies about a chart's keys, and the HL7 bridge's use of digests.
