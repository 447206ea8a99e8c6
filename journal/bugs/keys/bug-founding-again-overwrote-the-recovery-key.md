# Founding again overwrote the recovery key

**Found by** an independent check of the operator's tools (O05).

**How it showed.** In a folder whose root key was kept elsewhere, `consortium found` replaced `recovery-key.pem`, which genesis names for good.

**Cause.** It looked only for `root-key.pem`. Likewise `audit --out` overwrote any file, and `evidence export --out` appended to any.

**Fix.** `found` locks the folder, and refuses if either half of either key is there. `audit` replaces only a proof, and `export` adds only to a bundle.

**Cost.** If `found` is killed among its few writes, the next run needs another folder.

**Tests.** `TestFoundingAgainOverwritesNoKey` and `TestNoOutputOfAnAuditOrAnExportSpoilsAKey`.
