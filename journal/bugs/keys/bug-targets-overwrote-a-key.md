# `targets --out` overwrote a key

**Found by** an independent check of the fixes to recovery, audits and keys (G05).

**How it showed.** After a slip in a file's name, it replaced a private key, and exited 0.

**Cause.** It lacked the check that [`audit` and `export` have](bug-founding-again-overwrote-the-recovery-key.md).

**Fix.** It replaces only an empty file or a list of targets.

**Cost.** A damaged list must be removed by hand.

**Tests.** `TestTargetsReplacesNoOtherKindOfFile`.
