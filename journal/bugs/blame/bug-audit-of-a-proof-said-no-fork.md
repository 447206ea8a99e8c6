# An audit of a fork's proof said "No fork"

**Found by** an independent check of audits and receipts (N03).

**How it showed.** Given the proof and one node, it named the culprits beside `fork: false`.

**Cause.** `AddProofs` did not add the commits and charters in the proof.

**Fix.** It does. So do `export`, `recover` and `orphans`.

**Cost.** None is known.

**Tests.** `TestAnAuditOfAProofFindsTheForkThatItHolds`.
