# `verify --era` said that a receipt of the abandoned branch stands

**How it showed.** A fork was recovered on its longer branch. Of a cancellation on the shorter one, `kestrel verify --era` printed `"overridden":false`, and exited with 0.

**Cause.** It asked only whether the block lay beyond the recovery's base. A recovery's file was not even compared by its charters.

**Fix.** A block of an earlier era stands only if the given files link the recovery's base to it by hashes. If they show another branch, it is overridden.
Otherwise `overridden` is `null`, and the exit code is 1. Refusals are judged in the same way.

**Test.** `TestVerifySaysThatAReceiptStandsOnlyWithADescentFromTheRecovery`.

**Cost.** A later receipt, or a recovery's file alone, often cannot clear an old receipt. A recovered node's exported evidence can.
