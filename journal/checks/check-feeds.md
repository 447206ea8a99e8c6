# An independent check of the feeds and light nodes

The code was read first, and then run as real processes, for about half an hour. No honest run gave a reader a gap or another hospital's entry.

## Found, and fixed

| What happened | Why | The fix | Test |
|---|---|---|---|
| **No light node could begin in a log that had just been switched from version 8.** It stayed at block 0, and passed every read on | The lists begin within the epoch of the switch. The source sought the first epoch that it held, and then asked for that epoch from its start. Every test had begun at version 9 | It offers the first epoch's end that it can give, or its newest root. So it also passes an end that is discarded or lacks signatures, which no test shows | `TestALightNodeBeginsInALogThatHasJustBeenSwitched` |
| **A revoked leaver and one of three acceptors could hide an entry** from a Go client, or from a light node at an epoch's end. They could also give a newcomer false lists | Those three checks left out no leaver, so that a root which one had signed before its revocation would still count | The client leaves it out, and then reads outlines for a minute. The light node counts it only if most acceptors have the same root. A newcomer does not copy that epoch | the three with `RevokedLeaver` in their names |
| A light node stopped for good if the signers began their tallies again within an era | It took each new list for a lie, and no source saw a reason to offer another start | Such a list counts as an offer | `TestTheStoreBeginsAgainOnceTheSignersTalliesHave` |
| After a restore, one source could empty a light node's store | A list that did not fit cut the store by an epoch, and the source was kept | The same change removed that cut | `TestNoOneSourceCanCutTheStoreAfterARestore` |
| One source could keep a light node from every root until the epoch's end | It sent a newer list each time, and stopped a block short. The tip kept up, so the source did not seem to lag | A stream must reach one root before it sends another | `TestASourceThatStopsShortOfEachRootIsLeft` |
| A liar could give a newcomer true positions under false heights | No tally has a height | A root sums up the height and first position of each block with entries | `TestANewcomerTakesNoTruePositionsUnderFalseHeights` |

For the last, the newcomer could have read the epoch's headers, but those may be discarded. Heights in each tally would have changed every list, the light node's store and the client. One more hash in the root changes none of those.

## What held

Each reader's positions were held against the rule, applied to the whole log or to the acknowledged appends. The readers were this program and that of `55d34d04`, each with and without `--node`.

| Story | Result |
|---|---|
| A cluster of `55d34d04` was rolled and switched, with two scoped nodes running, and one became a light node. Under load: that node killed, its store erased, the replica paused, two replacements 3 s apart, all nodes killed, and an epoch's end | Of 5,974 entries, four followers had just their 1,259, and another hospital's two had just their 37. A consumer had all but its own records |
| `kestrel access` after that | It lists the feed at each source, and the light node's readers. Another hospital's patient shows neither |
| Another hospital's scoped key, and a key for the whole log, at the light node | Refused, though the command says so only after its 10 s |
| A sealed archive took the blocks that the light node had missed | It caught up, and every read was whole |
| Those blocks were discarded | The store began again. Every read from the start ended with "discarded", and none passed over the gap |
| A restore gave up entries that the light node had, one of which gained a patient | Every open follower ended, and said so. New reads had just what the new era owes |
| FHIR bridges at two hospitals, after the archive and after the discard | An order, another hospital's cancellation, and 412 for a stale update |

By reading alone: a feed is always for its caller's certificate, and cannot be passed on. The rule by days gives at least the 24 hours that old clients check.

A wrong guess: `setScopeDays` seemed to forget where the rule by days begins. It runs only below version 8.

## Left

[The known issues](../../docs/known-issues.md) have these, with no test: a leaver's voice if it is not revoked; drains, which do not count signers; and the limits of the lists.

## Not tried

- The HL7 bridge, links and undos, beyond the tests that came with the feature. The Python client.
- A lapse of a scope or a midnight with real processes, seven acceptors, many light nodes, or the peak.
- A light node that runs on through a restore, with real processes. Its reader passes over empty blocks beyond the root, where a new era could have entries. No gap was shown, but such a read now ends with its era.
