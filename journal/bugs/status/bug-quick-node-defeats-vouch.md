# One quick node kept `kestrel vouch` from hearing the candidate

**How it showed.** Four of seven had restarted, and a fifth answered every status at once, with nothing. The vouch timed out, and the log stayed down.

**Cause.** The command waited half a second after the first status, and a node with no quorum takes 1.5 s over its own. One node could also end the command
by saying that the log was going on, or that the operator was not allowed.

**Fix.** Each node is asked by a goroutine of its own, and is answered whenever it replies. It takes two nodes to end the command, unless `--node` names one.

**Test.** `TestOneQuickNodeCannotKeepAVouchFromTheCandidate` in `client`, with each of the three lies.

**Cost.** An operator who can reach only one node must name it with `--node`.

**Rejected.** A longer wait, which a slower link outlasts.
