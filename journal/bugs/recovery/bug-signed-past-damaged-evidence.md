# A recovery was signed past damaged evidence

**Found by** an independent check of the fixes to recovery, audits and keys (G06).

**How it showed.** One bit had rotted in a kept folder's last commit. `recover` warned, and signed away 100 acknowledged entries with `known_lost: 0`.

**Cause.** All damage in `--evidence` was taken for a write that a crash had torn.

**Fix.** It is refused, as an archive whose end is in doubt is. `--declare-lost` goes on, and still counts the sound records.

**Cost.** A bundle that a crash has torn is refused too, since a copy that was cut short looks the same. Damage in the `kept` of a folder in `--keep` is still passed over.

**Tests.** `TestARecoveryGoesPastDamagedEvidenceOnlyByChoice`.
