# The root key could begin an era

**How it showed.** The root key anchored a charter of generation 999,999,999, and one quorum of stops led from there into era 1.
`kestrel verify` accepted a receipt of that era, in which the recovery key had no part. The Python verifier refused it.

**Cause.** With no recovery for an era, the Go verifier fell back on the root key of genesis.

**Fix.** Rule C2, in both verifiers: a charter is of its recovery's era, and with no recovery of its base's.

**Test.** `TestOnlyARecoveryBeginsAnEra`.

**Cost.** None. No encoding changes, and no honest node has made such a charter.
