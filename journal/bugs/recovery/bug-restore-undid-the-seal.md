# A restore undid the seal, or put a former archive key in force

**How it showed.** A restore that gave up the block of `archive seal` began its era with the key before, or with none. Whoever held the former key could open new objects, and a node with no log key uploaded in the clear.

**Cause.** The archive key was only in the replicated state, which a restore winds back.

**Fix.** The era's first block has two more findings, which the recovery key signs. `Rekeyed` puts in force each key that given-up blocks or eras show. `Doubted` stops all wraps and uploads until two hospitals name a key, which may be the same one.
After either, no earlier log key seals, since the former archive key opens its wraps.

| What the recovery finds | The era |
|---|---|
| committed blocks with a later key | carries it, and needs no command |
| those, but the root key is replaced | is in doubt: a thief of the root key may have named it |
| a key in the consortium's `archive-keys/` that no block has | is in doubt. `consortium archive-key` now leaves that note, so no source need show the block |
| a store's later wrap to such a key, or log keys with no seal | is in doubt. Any node can plant those, so they never choose a key |

**Options that lost.** To carry alone could wrap every log key to a thief. To doubt after every restore would stop the archive after each, though few follow a change of key.

**Cost.** A key that was made and never used puts each restore in doubt, until its note is deleted. The recovery names the file. After a carry, uploads wait for the era's own log key, which takes `copies` stores.

## What is left

A restore to a block below protocol version 9 cannot record either finding. Its file then carries a log key, so each node that is given the file waits, as does each that is enrolled later. An earlier node that starts on an empty disk, without the file, does not.
If the consortium's folder is older than the key, and no source has the block or a wrap, nothing knows of the key. That is the known issue of a restore that forgets what a lost block decided.

**Tests.** `TestARestoreCarriesTheLaterArchiveKeyOver`, `TestARestoreWaitsOnAnySignOfALaterArchiveKey`, `TestAfterADoubtNothingSealsUntilTwoHospitalsNameAKeyAndANewLogKeyIsDrawn`, and on real processes `TestNodesWithNoLogKeyStoreNothingInTheClearAfterARestoreGivesUpTheSeal`.
