# An earlier era's `lost=` wrote off new blocks

**Who found it.** Independent checks of storage (S14) and of the operator's tools (O15).

**How it showed.** A gap was written off, and the log was later restored to below it. The setting then wrote off the new era's blocks of those heights. When the archive lost one, no node mended it, all dropped it, and acknowledged entries were gone.

**Cause.** `lost=` and `from=` named heights and no era, and a recovery uses heights again.

**Fix.** Each takes an era, as in `lost=1200-1350@1`, and is of era 0 without one. It counts only up to the base of each later recovery, and not at all after a fork. The status notes a setting that is ignored, and spells the one to use.
The node still starts: a refusal would stop every acceptor just after a recovery.

**Cost.** A recovered log at protocol version 6 must add `@ERA` to settings for blocks of a later era. At version 7 the log has recorded them. 0a5b7b2 refuses the new spelling.

**Tests.** `TestAWriteOffCountsOnlyForTheBlocksOfItsEra`.
