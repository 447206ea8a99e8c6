# Tests and fixes for what earlier checks had only read

The checks of [sealing](check-sealing.md), [endorsements](check-lookups-and-endorsements.md), [feeds](check-feeds.md) and [the promises](promise-check-15.md) left these with no test.
No new test starts a process or waits on a real clock, so no fix has been seen to act in a running cluster. Four earlier tests of sealing on real processes were run once with the fixes, and passed.
Fixes came later for [the seal](../bugs/recovery/bug-restore-undid-the-seal.md), [objects in the clear](../bugs/archive/bug-objects-in-the-clear.md), [the slow clock](../bugs/client/bug-slow-clock-kept-a-word-alive.md) and [the leaver](../bugs/scopes/bug-released-leaver-had-a-voice.md).

## A restore that gives up a seal

**A newcomer uploaded in the clear.** The new era's log has no seal, so a node waited only if it had log keys. One that was enrolled later had none.
Such a recovery now leaves the file `archive-must-be-sealed` in the consortium's folder, and every later certificate of a full node says that the archive is sealed, as a sealed founding's do. No format changed.
`TestANodeThatIsEnrolledAfterARestoreGaveUpTheSealMustSeal` failed before that.

A node with an earlier certificate and no log key is not covered. Every node is such a one if the recovery was given no key. Nor is a recovery whose sources show nothing of the seal.

**A former archive key is in force again**, which `TestKnownBugARestoreCanPutAFormerArchiveKeyInForce` shows. Two cures were weighed, and neither was built.

| Option | Why not |
|---|---|
| The recovery carries the later key, as it carries revocations | A revocation only takes a right away, and an archive key gives one. A restore may be meant to undo what a thief of the root key did, and would then wrap every log key to the thief. It also needs a new rule in the replicated state, and a source that shows the block |
| No wrap and no upload until two hospitals name the key again | It is sound, but the state needs a new field for "in doubt". It would have to follow every restore, since the sources may not show the block |

## Objects in the clear

A checker opened an object in the clear as readily as a sealed one, and attested it. So a corrupt uploader's copy could be the one that a trim rested on.
Now a segment counts as damaged if its outlines or bodies are in the clear, and its last block is above the one that recorded the log's first key. It is then stored again, sealed.
The reader that salvages still takes it, so a last copy is not lost. `TestASegmentInTheClearAfterTheFirstLogKeyIsMissingUntilItIsStoredSealed` failed before that.

The bound is the first key's block, and not `ClearUntil`. That is 0 if the acceptors bring the key in their files, which does not prove that nothing was stored before. A wrong bound would call sound history missing.
So the few blocks between the seal and the first key are not checked. Nor are snapshots, records of access or the index. No check can take a copy back from a store that refuses deletes.

## Old endorsements

**Python** dated its lists from the end of a discovery, so each silent node lengthened a node's word. They now date from the first acceptor's answer. `test_silent_acceptors_do_not_lengthen_a_nodes_word` failed before that.
The test's first form named the silent acceptors, and failed with the fix too: the client chooses its own order of asking.

**A slow clock in Go** is shown by `TestKnownBugAClientWithASlowClockTakesOldEndorsements`. Nothing was built.

| Option | Why not |
|---|---|
| Take no endorsement until an acceptor's clock has been read | A client that reaches only its own node would never have a word. [That was the first design](../design/endorsed-nodes.md#what-it-costs) |
| Go by the latest block's time | The revoked node chooses which blocks the client sees |
| A nonce from the client, which the acceptors sign with their time | It is sound, and is needed only once for each client. It changes the signed endorsement and the API |

## A released leaver's voice

`TestKnownBugAReleasedLeaverHasAVoiceInTheFeeds` shows a client that knows of the release from two hospitals, and still takes a later list from the leaver and one acceptor. Nothing was built.

| Option | Why not |
|---|---|
| Treat a released leaver as a revoked one | Roots from before the release rightly rest on leavers, and an epoch's end does so for good. A client that refuses a list blames its honest source, leaves its light node, and reads outlines from a full node for a minute. No answer would be wrong, but ordinary replacements would then cause that, at a cost that has not been measured. It would also miss a client that has yet to hear two acceptors |
| Leave it out from the height of the lists that show it gone | No honest root is refused. But a new client's lists are of the present, and the liar chooses an earlier block |
| Each list gives the block of each recent release | It is sound on two hospitals' word, and is the signers' own rule. It needs a field in the API, and brief lists now leave released members out |

## Advice to shut out an acceptor

No node shuts out a member that has a seat, and the command refuses one. Yet the status advised it for any key over a limit. For such a member it now says only that the key is slowed: `TestShuttingOutANodeWithASeatIsNotAdvised`, which was written with the fix.
Why an honest acceptor went over the newcomer's limit was not looked into.

## The upgrade's early switch

`outside/upgrade.py` now gives every other full node its second store before `n2` goes back to the old program. So the switch passes the check of the stores, and the script requires that the refusal names `n2`'s version. The changed script has not been run.
