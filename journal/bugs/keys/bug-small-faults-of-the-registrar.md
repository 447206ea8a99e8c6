# A dry run claimed a new root key, a killed `join` could not be repeated, and `revoke` disowned a member

An independent tester of the operator's tools found all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `recover --dry-run --new-root` said "The root key is new" | it went by the option | it says so only once an era is signed | `TestADryRunClaimsNoNewRootKey` |
| A `join` that was killed between its key and its request refused the folder ever after | a key is never overwritten | it finishes with that key and the disk's incarnation, if the folder has no certificate and the disk is unused | `TestAJoinThatWasKilledBeforeItsRequestCanBeRepeated` |
| After `--new-root`, `revoke NAME` said "not a member" of a node that was down | the log has that node's enrolment under the old root | it says so, and names the certificate to give | `TestRevokeSaysHowToNameAMemberOfAnEarlierRoot` |

**Cost.** Such a node is still not revoked by its name: the old root key may be stolen, and its thief could put another key to that name.
A node's `join` that is killed after it has made the data folder, and before it has written the key, still needs that unused data folder removed.
