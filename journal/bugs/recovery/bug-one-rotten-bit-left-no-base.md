# One rotten bit left no base to go on from

**Found by** a second independent check of the operator's tools (Z09).

**How it showed.** The last order had rotted on the only disk. `--give-up` was refused, which left only `--declare-lost`.

**Cause.** The replay goes by what the catalogs claim. When the reading then found rot, only older checkpoints were tried.

**Fix.** The same one is replayed again, up to the rot.

**Cost.** One more replay for each rotten block that it meets.

**Tests.** `TestRotInTheLastBlockCostsOnlyThatBlock`.
