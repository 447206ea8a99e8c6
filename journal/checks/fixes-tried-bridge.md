# An independent check of the fixes to the HL7 bridge and the commands

An independent tester, who wrote none of them, tried the fixes from `77c051c` to `da5f55d` on real processes. This page is as of `da5f55d`.

## What broke

| Fix | What happened | Repeats | Before the fix |
|---|---|---|---|
| [Batches](../bugs/hl7/bug-hl7-refused-a-live-order.md) | An order was cut short, and got `AA`. Its note quoted an HL7 header after a blank line, and BTS-1 had no count. `mayContinue` knew only a single line feed | 2 of 2 | It was refused |
| The same | A sender hung up on a batch of 1,000, and sent its last order to the same bridge, behind a merge. It got `AE`, and then landed. A copy that waits its turn in a batch holds no lock, and has no stray | 3 of 3 | The same, by reading |
| [Retries](../bugs/hl7/bug-hl7-closed-connection-counted.md) | A listener that needs 2.5 or 3 s between connections dropped one retry. Each later retry hung up a sound connection and dialled too soon, so the message was given up | 3 of 3 | It was delivered |
| The same | A message crashed the listener for 8 s, and connections were meanwhile taken and closed, as a proxy does. The next patient's waiting message was given up with it | 2 of 2 | The same at 4 s, which now passes |

Each passed with its trigger left out.

## What held

- **Batches.** Eight senders that kept their order sent 26,045 messages to two bridges, with merges and failed conditions among them. Nodes and bridges were paused or killed 47 times in two minutes.
  Each message with `AA` was in the log once, none with `AE` was there, and each patient's were in order. The three cases with held packets ended as their page says.
- **Retries.** The last tester's four listeners, and one that needs 1 s between connections.
- **[Python's lookups](../bugs/client/bug-python-slow-history.md).** 66 lookups went on from 349 timeouts, in two threads, under appends, pauses and kills. Each matched a full read. So did one that was left unfinished before a restore.
- **[Empty flags](../bugs/client/bug-empty-flag.md)** were refused, and zeros were not. After **[SIGHUP or a closed pipe](../bugs/client/bug-append-killed-by-a-pipe.md)**, the printed advice put each of 30,000 lines in the log once, 5 times of 5. Under `nohup` the command went on.
- **[Waivers](../bugs/status/bug-waiver-done-at-stale-nodes.md)**: first, repeated, of a released member, and with no quorum. A **[replacement](../bugs/status/bug-command-outlasted-its-timeout.md)** whose newcomer was paused ended after 7 s, with a timeout of 6 s.

## The tests that were changed

- `TestBridgeTakesBatches` lost one check. Its order is now in the log before the batch that also has its cancellation, so that comparison no longer tests the order within a batch. Its last case still does, for an order and a dispense.
- The two former known-bug tests are as strict, and their successors fail on the code before the fixes. So do the new tests of retries and of the timeout.
- `fakeIndex` only counts atomically. The client's fake admin acts as before, unless a test gives it words.

## Not tried

A stray whose mark becomes too old, a slow bucket, a lying node, a waiver at nodes that are behind, and a command that waits longer than its timeout for a copy that is moving.
