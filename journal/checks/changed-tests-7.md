# The tests that changed after a0f3dd9f

A reader who did not write them compared each with its earlier form. One had become easier, and is strict again. No bound or seed changed.

| Test | Is it as strict? |
|---|---|
| `test_no_others_are_believed_against_the_own_node_that_an_entry_is_owed` | **It was easier.** Its lie ended after three answers, so nothing required a failure that names the cause if the lie goes on. It now has both parts, and fails without either the lookup's check or the page's |
| `test_a_discarded_waiting_entry_holds_up_only_its_shard` | Stricter now. It took any error, so no test held Python's advice to its era (H51). It fails without that fix |
| The announcement of a run (G53) | Stricter. The old case runs at both protocols. The known bug is left only at 6, and at 7 the node must refuse |
| Leavers that cannot read | Stricter. Three known bugs became cases of `TestTheLeaderReadsBackForALeaverThatCannot`. It or a sibling fails with each of eight faults: a release unread, none at all, no reading for a revoked leaver, trust in any seat, trust in a troubled seat, no second reading, reading past damage, and a reading that outlives the archive |
| The outside check of records of access | Stricter. One record no longer serves two lookups, and in `defaults` a `missing` line excuses none |
| The story `filtered-read` | Stricter on holes, with the same bounds. Its read is now fresh, as [an earlier check](changed-tests-3.md) advised, so it no longer bounds a read that is not. It now also fails if it has no receipts to compare |
| Two tests of `orphans` | Stricter. A scoped key must say what it has not checked, and a key for the whole log must still say "no orphans" |
| A lost FHIR version that undoes a cancellation | Stricter. It was a known bug |
| `TestKnownBugOneWriterCanMakeAChartTooLarge` | It wants the same refusal, and has a control. A cached size stands for most of its flood |
| Helpers for Kafka, the archiver, recorders and consumers | Yes |

## Ported scripts

| Script | Is it as strict? |
|---|---|
| P01 and D56 | **Easier.** Each takes a clear `AE` where the original wants `AA`. Both bugs are still among the known issues, and their pages say so |
| D72 | Yes. It resends a batch that got no answer, and has the same verdict. It shows the bug at `0a5b7b2`, and not now |
| The rigs, N02, O04 and V02 | Yes. No verdict changed. The new flags ask for what were the defaults. Scripts now share their cores, so their timing is not the original's |

## An unsteady test

The new Go tests ran ten times each. Only `TestAResendGetsARWhileItsFirstCopyIsOutOfReach` failed, once, with an `AA`.
It waited for `held_from_height`, which can rise while the file with the order's block is still there. That is the likely cause: thirty traced runs did not repeat it.
It now goes on only once the block is gone and a read of the order fails. Its bridge also had only 3 s to start, and is now started again if that does not do.
