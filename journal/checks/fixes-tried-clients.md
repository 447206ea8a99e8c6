# An independent test of the fixes to the clients and the HL7 bridge

An independent tester, who wrote none of them, tried these fixes at 5916d5a, with each node as its own process.

## What broke

| Fix | What happened | Control |
|---|---|---|
| e67704e, a new bug | A listener hangs up on one message, and its port is shut for a moment. The second dial's failure hides the first, so the message is never given up, and each round of retries ends at it. Another patient's waiting order and cancellation were not sent again in 120 s (3 of 3 runs). Promise 56 | Delivered with the fix taken out, or if the port stays open |
| 15d915c, a new bug | A profile puts a hospital's old replica behind its 16 replaced machines. If those are silent, a new Python client never starts (4 of 4 tries, in 2 clusters). Promises 57 and 61 | It starts in 4 s with the earlier order. The Go client takes 0.3 s |
| 5dbef34, incomplete | Both of a hospital's nodes answer at 10 KB/s. A Python follower had no entry in 100 s, with sound acceptors in reach (2 of 2). Promise 45 | With one slow node it has all in 17 s |
| a75afd5, across an upgrade | An order that was taken with a letter beyond ASCII in its patient's identifier gets `AE` when it is sent again, and so does its cancellation. Promise 55 | An identifier in ASCII gets `AA` |
| 159d2d6, incomplete | A cancellation with `CA^` or `CA^Cancel^HL70119`, or the number `7~`, `7^""` or `A\X26\B`, does not keep out its order. The numbers `A\T\H\T\B` and `A\T\N\T\B` are now taken for one | Padding and `\X37\` are matched |

## What held

- Two runs of 100 and 90 s under kills, pauses, erased disks and 10 replacements, with JSON, Python, command-line and HL7 clients: 14,489 entries, and none lost, doubled or out of order. No follower reported a false fork.
- A Python follower linked its pages through archived history after every acceptor was replaced. It also crossed 2,100 empty blocks and three replacements, on a log that discards and with the archive away.
- Resends in a refused batch got `AA`, also with a condition or after their cancellation, and all got `AR` with no quorum. Such a batch took 2.4 s for 999 patients, and 17 s for 300 messages of one patient.
- Both clients replaced a file of members that root had made, when run as another user.
- On a log of 1,500 charters, 18 reads from before the anchor each saved evidence that an audit decided alone.

## The changed tests

| Test | Verdict |
|---|---|
| `TestALiveBranchCannotOutrunAProofOfTheFork` | As strict. It fails 10 of 10 times if the status does not wait for a proof. Its new twin fails 5 of 5 without 580911a |
| `TestOneHospitalsWordConfirmsNothing` | As strict on its subject: it fails 5 of 5 if one hospital confirms. Its first read's limit did go from 1 s to the test's minute, so "no timeout changed" is not true of it |
| The tests that lost only `t.Parallel` in 580911a, 29b069b and 400e44b | The same assertions and limits, with less load beside them. They pass. That of `Close` fails without ef02310 |
| `TestALiarThatSendsTheLineageSlowly…`, the `read` helper, and the server's harness in d708827 | By reading, only signatures and a required field changed |
| `TestPagesOfPlainEntriesFit…` | Stricter. Both fail if pages are not cut |
| `TestAPatientHasOnlyOneKey` | One case went from taken to refused, as the fix intends, and four were added. It fails without the fix |
| `TestAnOrderIsRefusedOnceItsCancellationIsInTheLog`, and Python's test of renewals | Stricter. Each fails without its fix |
| Python's `test_known_bug_a_block_of_another_branch…`, removed | Rightly replaced. Three tests fail without the link, one of them on real nodes. The test of empty blocks does not |
| Python's `Crawler.stand_in` and `follower_shown` | By reading, the same for their earlier callers |

## Not tried

On real processes: a hung disk at `Close`, the status of a client that has met a fork, a renewed certificate, a stalled frame, and over 256 silent addresses. Nor was the gap in evidence at a gateway-only node.
The fixes that d708827's new tests pin were not taken out, and no test was run on a starved processor.
