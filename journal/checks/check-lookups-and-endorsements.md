# An independent check of signed positions, endorsements, digests and the gap between packs

This is of the changes from `40da104a` to `1ae73878`. It was short. Each find came from reading, and has a test that failed before its fix.
Those tests use the client's fake nodes or one real server. No liar was run as a real process.

## Found and mended

| What happened | Why | The fix | Test |
|---|---|---|---|
| **Promise 360 failed: the own node alone could hide an order.** The lookup gave one of two orders as complete, and named two sources | The node chose a witness whose index began after the order, or asked for `partial`. Its own word is enough where the second does not reach | A witness that begins later than the page is not used, nor one that is no acceptor. No partial answer is signed | `TestAWitnessThatBeginsLaterLeavesNoEntryToTheOwnNodesWord` |
| **The same, by a link.** It could hide an undo, or a link before `chart_at` with all the other key's entries | The signature does not cover `links`. Without it, an honest acceptor signed the positions of one key and no chart | Only a request with `links` is signed | `TestNoOtherWordingOfALookupGetsAnotherAnswerSigned` |
| **With no liar, a history could lack an entry and say that it was complete** | The own node gave briefs, its word lapsed, and came back before the pages were joined. The join drops briefs | The page is asked for again, with none | `TestBriefsAreNotLostIfTheOwnNodesWordLapsesAndReturnsInALookup` |
| A client that woke was told "incomplete" of entries that only its own node keeps. `Update` then fails | The word had lapsed, and the lookup did not wait for its renewal | An incomplete page waits up to 5 s for that, and is asked for again | `TestAClientThatWakesStillGetsWhatOnlyItsOwnNodeKeeps` |
| One acceptor could give a passed lookup a mark beyond its entries. Only a plain caller that sets `witness` would use it | The mark was left out of the comparison for every page, and is dropped only from an earlier part | It is compared unless the page is such a part | `TestAWitnessBearsOutNoMarkBeyondItsPage` |
| **Promise 370 failed in Python**: the word lasted 20 s or more | The lapse was judged only at a discovery, every 10 s | It is judged at each use | `test_a_nodes_word_lapses_once_no_acceptor_lists_it` |

The first two have one cause: **whoever carries a signed answer also words the question, and picks who answers.** The tests had altered only fields that are signed.

## Tried on real processes, with no wrong answer

Three acceptors and two scoped hospitals had the fixes in Go. At each stage, clients of this tree and of `55d34d04` looked up three or four patients with each of three keys. The positions were compared with the receipts'.

- A cluster of `55d34d04` at protocol 8 was rolled: one scoped node, one acceptor, then all but the other scoped node. Then came a restore and a replacement.
- A new cluster had a link, an undo, a restore that gave up the undo, a replacement and a discard. The old client was refused linked keys.
- With no quorum for over 17 s, and then with no acceptor, new and old commands failed alike. A scoped follower of each lived through both, and went on.

## Read, and not tested

- **Digests.** No omission was found. The kept listing misses an object whose uploader's clock is over 2 minutes slow, until the scrub meets it. That matters only if the searcher never had its batches.
- **The gap.** An old acceptor counts as asking for none, and an old packer ignores the field. No run had enough origins for a gap.
- **Clocks.** A client that has read no acceptor's clock goes by its own, so one that is an hour slow takes hour-old endorsements. So does one that has read only a liar's.
- Python dates its lists from the end of a discovery, which silent acceptors can lengthen.
- A holder that has found the third hospital away takes a new leader's head too, until its next probe.

Not tried: a lapsed scope, light nodes, the bridges, logs of one or two hospitals, and load.

## Changed tests

None of these four areas' tests became easier. The known bugs of searches and of charts' room became ordinary tests, and a narrower known bug is left for searches.
Five tests of accepted copies went with `kestrel scope accept`. Outside these areas, `a7fe2392` has a test of the feeds wait for two lies in place of six, which was not judged.
