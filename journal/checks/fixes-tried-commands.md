# An independent test of the fixes to the recovery's commands, and of the second fixes to the clients

An independent tester, who wrote none of them, tried 95e3ef4, 281c4f4, ee788e6, 3100120 and 3d4d354 at e37dd04, with each node as its own process.

## What broke

| Fix | What happened | Control |
|---|---|---|
| 95e3ef4, a new bug | A listener takes one message on a connection, and listens again 0.3 s later. It refused one order for a moment. During a burst of 130 others that order never reached it again, and was given up (2 of 2 runs). Promise 56 | The bridge from before the fix delivers it |
| ee788e6, incomplete | One node still runs under a replaced root, and the registrar's folder is as old. `consortium recover` said that every node "answered, and could commit nothing", and signed an era while two were committing (3 of 3, one after the advised `--despite`). Promise 42 | It refuses if that node is stopped |
| 281c4f4, incomplete | An old backup is unpacked over the registrar's folder, and the survivors missed the new root. The replaced key is put back, though `eras/` shows its replacement (2 of 2). Once the nodes have their issued files, a certificate of that root appends. Promise 42 | Without the backup that certificate is refused |
| 95e3ef4, a new bug | Other hospitals' nodes go silent, and the hospital's two replicas are sound. A Python follower of a quiet log, with a timeout of 18 s, raised `Unavailable` (4 of 5) | The client from before the fix goes on (4 of 4). At 10 s both raise |
| A test, unsteady | `TestNodesThatAreNotEnrolledInTheirEraAreNotHealthy` once found a stopped node's folder locked, and 109 further runs of such tests did not. A unit test shows a likely cause: a child that is being started holds a copy of a lock that was closed | That unit test passes if the lock is released before it is closed |

`kestrel orphans` also refuses a mount point that holds a data folder and `lost+found`. Naming the data folder works.

## What held

- A log with a spare, a replica and a gateway-only node was healthy after a new root, after a newcomer took a seat, and after a further recovery. No sound node complained of its enrolment.
- A folder from before a new root was refused when the survivors had been in that era, and `--new-root` then gave a healthy log with every entry.
- A revoked profile stopped a recovery. A frozen node did not, and nor did a lone node with an erased disk.
- A recovery without its archive warned, and one with an empty or missing archive was refused.
- `orphans` listed all 50 orphans from a data folder, a link to one, one with no catalog, receipts, and a folder of both kinds.
- Four runs of `join`, killed before the second key, the configuration or the request, were finished by a second run, and the log took an append.
- The second tester's scripts for the poison message, 16 silent addresses, two slow nodes and the spellings of a cancellation now pass.

## The tests

Each of the twelve new or extended tests fails with its fix taken out, and that of health fails without either half. Two parts are pinned by no new test: a denial after a connection is made, in the recovery's check, and `join`'s refusal of a used disk.

e37dd04 changes only comments, their alignment, and the reference that is made from them. Its figures are the journal's, and every page that it names exists.
"No journal entry names it" is untrue of the flag `-release` and of the setting `discard`, which are each mentioned in passing.

## Not tried

`--unused` and `--back-to` with a new root, a recovery from the archive alone or after a fork, the saved folder of given-up entries as a source of orphans, and any of these under load.
