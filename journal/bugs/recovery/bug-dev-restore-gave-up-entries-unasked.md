# `dev restore` gave up acknowledged entries unasked

**Found by** a reading of the journal and the documents for what was still open (K21).

**How it showed.** With one old disk left, it signed an era that lacked an acknowledged entry, and reported `known_lost` 0.

**Cause.** It chose for its operator in three ways: ten minutes for `--give-up`, `--give-up-pending` always, and `--declare-lost` if there was no other base. Nor did it read its own client's kept folder, which proved the entry.

**Fix.** It has the defaults and the options of `consortium recover`, and reads the kept folders in the cluster's folder.

**Cost.** A script that means to lose entries must say so, with `--give-up 10m --give-up-pending`.

**Test.** `TestDevRestoreGivesUpNothingUnasked`.
