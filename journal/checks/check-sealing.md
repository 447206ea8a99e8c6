# An independent check of the sealed archive and the shares

This is of `22c396a8`, by a reader who wrote none of it. Each trial was run once, on real processes with folders for stores, on a busy machine.
"The search" read every object of a store for a planted patient, a drug, the patient's hash and each log key, as bytes and in hex. In a store in the clear it found the first three.

## Found, and fixed

| What | Why | Now |
|---|---|---|
| **A sealed consortium stored every order in the clear, and was healthy**, if its nodes lacked `archive-public.json`. `join` of `55d34d04` leaves that file out | Only that file told a node that the archive is sealed, and a missing file meant that it is not | The node's certificate says so too. The archive waits, and the status names the file |
| **A restore that gave up the block of `archive seal` went on in the clear**, and did not say so | The new era's state had no seal | A node that has log keys stores nothing confidential until the log is sealed again. `recover` and the status say so |
| **`consortium recover` refused the archive key's shares**, unless one folder had both keys' | The recovery key was opened before the shares were sorted. `--key` also excluded `--shares`, so an older log that was sealed later was told to give a flag that was then refused. The tests went through `dev restore`, which has other flags | Files, separate folders and `--key` all work |
| With an idle spare's keys, or a replaced archive key's shares, a command advised `--lost-key` for a key that the store had. With `--declare-lost` that gives up sound entries | The advice did not ask what had been tried | It is given only once an archive key has opened the store's latest wraps |
| The manual said that any full node's keys open the log | An idle spare follows no log, and had one key of five | The manual says which nodes |

`cmd/kestrel/archive_keys_restore_test.go` has the tests. Each of the first four was seen to fail before its fix, the first and third by hand.

Two other ways to mend the first were not built. A setting in the invitation would miss a node that is enrolled by hand. Refusing to start without the file would keep a newcomer out of a log that is sealed already.
The first wording of the status's line lost its advice, since a problem is cut at 256 bytes.

## Held

| Trial | Result |
|---|---|
| Four rotations and a new archive key, with a replica and a spare stopped while the entries left the nodes | the replica caught up, and gave every entry |
| Every data folder, one store and two shares of each key destroyed, and a restore. Then every folder again, and a restore with `--new-root` from the store that had been refilled | all 15,568 entries read back, and the search found nothing in either store |
| An archive that `55d34d04` wrote: the switch to 9, `archive seal`, a new store, and the old one dropped | the search found nothing in the new store, and a drill with the shares verified 3,409 entries |
| A replica revoked, and an acceptor replaced | a new key was drawn, and the replica was not given it. A light node and a gateway had no file of keys |
| Every acceptor's file of keys deleted | for over 40 s nothing was called damaged, appends went on, and reads named the key. `archive unlock` into one folder mended all three |
| `recover --declare-lost` with no key | it stops, and names the key |
| An audit with no key, by this program and by `55d34d04` | no fork in 350 blocks |
| A sealed log that discards and has no archive, restored, and then given a store | it is sealed from its first object, and a drill passes |
| Steps 1 to 5 of the guide of `55d34d04`, with one store, a gateway that is not scoped, and no new flag | healthy and sealed. The changelog has the step for `recovery-key.pem` |
| The root key moved to SoftHSM, a new archive key signed there, every data folder destroyed, and a restore | the entries read back, and the search found nothing |
| A client of `55d34d04` | it appends, reads, and gives the status. Its `archive read` calls the objects damaged, as the runbook says |

## What is left

- If a restore gives up the *replacement* of an archive key, the former key is in force until the command is given again. `recover` says so only if its sources show that block.
- After a restore that gives up the seal, a full node that is enrolled later has no keys, and so does not wait.
- While uploads wait for a key, each attempt may leave a spine in the store. After a second seal the status calls every store partly clear.
- A drill does not require the recorded keys that seal no block which it reads. A restore does.

## Not tried

A real bucket, the peak's load, a closed stretch of the index in a running cluster, a forged request for keys, `lost=` on a sealed store, and `--disown`.
