# A recovery passed over damage in a data folder's kept commits

**Found by** a reading of the code, beside the fix of damaged `--evidence`.

**How it showed.** With a bundle in `DATA/kept` zeroed, `consortium recover` signed and said nothing. That bundle may have had the only certificate of an acknowledged block.

**Cause.** The count of skipped bytes was dropped.

**Fix.** It refuses, and names the bundles. `--give-up-pending` or `--declare-lost` goes on, and the outcome then says that the log may have gone further.

**Cost.** A tail that a power cut has torn is refused too, though nothing was acknowledged on it. It cannot be told from a copy that was cut short.

**Test.** `TestDamageInAFoldersKeptCommitsIsPassedOverOnlyByChoice`.
