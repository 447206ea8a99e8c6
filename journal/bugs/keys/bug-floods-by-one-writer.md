# One writer's flood holds up a patient, or every hospital (open)

Neither loses an entry or gives a wrong answer, and both end when the writer is revoked. The cures were only reasoned about.

| How it shows | Cause | What a fix needs | Test |
|---|---|---|---|
| Bridges answer `AR` for a patient whose key is flooded | The bridge applies a message once by appending on the condition that the key is unchanged, and each try loses | A condition on one hospital's entries alone, which changes the signed entry and the acceptors' table of keys. With no condition, a resend could be a second order | `TestKnownBugAFloodOfOnePatientsKeyKeepsItsOrdersOut` |
| New writer ids [slow every hospital](../../design/fair-shares.md) | Each 20,000 of them make every node sort and hash that hospital's whole table, in the consensus loop | Expiry in small steps, or a limit on new ids in a block. Either changes the replicated state's rules | `TestKnownBugNewWriterIDsMakeEveryNodeRewriteTheTable`, which shows the work. `kestrel-lab abuse --attack sessions` measures the wait |
