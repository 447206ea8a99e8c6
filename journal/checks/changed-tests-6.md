# The tests that the later fixes changed

A reader who did not write them compared each with its earlier form, and took its fix out. No limit, timing, workload or seed was loosened.

| Test | What changed | Is it as strict? |
|---|---|---|
| `TestNoOneNodesWordMakesTheStatus` | "Two hospitals have halted" had asserted a fork with no proof. It now gives one, and a new case gives none | **It had lost a case.** One proof is enough alone, so nothing tested that two halted hospitals still make a fork of an earlier era. That rule could be taken out, or made one node's word, and the client's tests of the status passed. `TestWhatARecoveryEndedIsAForkOnlyIfTwoHospitalsAreStillHalted` fails on both |
| `TestAPeersFalseHintDoesNotHideAPosition` | Its liar became a helper | **Nearly.** The helper let a malformed envelope pass, which had failed the test. That check is back. All four cases fail without the first fix |
| `TestABadProofThatComesAfterATimeoutGivesNoReceipt` | The first resend gets no answer of its own | Stricter. It fails with the path's check taken out, and has the same assertions |
| `test_a_long_history_comes_whole` | It counts only the own node's pages | Yes. Those were all the pages before, and the second node's would have let a history of one page pass |
| `TestAFoundersDiscardedKeyFeignsNoForkAndNoConviction` | It was a known bug | Stricter. A fork or a conviction alone now fails it, and it tries false proofs. It fails without each of the three checks |
| `TestSurvivedTellsARestoreFromAForkThatNoOneSaw` | It replaces a known bug's test | Stricter. It wants exact positions, and fails if blocks are not compared |
| `TestADiskThatHangsDuringARewriteStopsNoHolder` | It was a known bug, which showed as a wait of over 0.5 s | It wants the holder to go on while the disk still hangs, with no limit of its own. It hangs if the lock is kept, and fails if the appends are not copied |
| The fake node's hook for traces, and the whole simulator's `dialWith` | Helpers | Yes. Neither changes what older tests do |
