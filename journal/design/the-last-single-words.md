# The last single words, and staging an attack once

[A review](../checks/review-of-ghost-blocks.md) left a list of answers that still rested on one node. Reading the code for those found more of the kind.
The attack `stale-upstream` shows seven of them on real processes, and `forget` an eighth.

| Answer | It rested on | Now |
|---|---|---|
| `LastSequence` at a replica | its upstream | the replica's own state, after a fresh block. A replica that is far behind fails the call |
| `LastSequence` at a gateway-only node, or in the Go client | one node | the caller's own hospital, or the same answer from two |
| a fresh head at either kind of node | the upstream | the node adds a nonce |
| a fresh read or lookup at a gateway-only node | the upstream; a second acceptor bore out the lookup, but as of the first one's mark | the node proves the log's length first, which costs one more trip |
| a read from some time on, at a gateway-only node | the upstream | the commit of the block before. No test stages this lie |
| a replica's fresh read | a height | the very block. The window is too narrow to stage on processes, so this has a package test |
| whether the Python client's own node is a member | one acceptor's list | two hospitals' lists, or a fresh block whose charter seats the node |

Requiring two lists alone would have stopped Python's lookups among three acceptors whenever one was down. So that client now checks nonces.
A filtered read at a gateway-only node can still leave an entry out. To prove otherwise the node would have to fetch the whole log.

## A ghost at the archive's end

With the archive alone, a recovery took the highest block. A ghost that reached as high displaced true blocks, of which the archive had the only copy.
The log goes on without a ghost by opening a later round below it, so the later round now wins, as it does among folders.
A liar could also have a later round certified and stay in the earlier one, until the next election. So if the other branch has more entries, the operator is told how many more.

A ghost that follows everything true in the archive still becomes the base. It displaces nothing that survives. Its entries were signed by their writers, and
passed a majority's checks at that place. Each receipt from the true branch is known to be given up, as it would be anyway. The alternative, only reasoned about, was to step back
from the end by as far as a ghost can reach, which loses true entries in every such recovery. Two branches in one round cannot be told apart, and the higher is taken.

## Staging an attack once

The ghost attacks began again, up to twice, if their liar was deposed. `frame` hung instead. The cause was shown by freezing the lab's process for 0.4 s about every 0.8 s:
`ghost-kept` failed 6 runs of 6, each after three stagings, and `frame` hung in 2 of 2. The liar lives in that process, and a leader that is silent for 250 ms is rightly replaced.

| Option | |
|---|---|
| A longer election timeout | A setting that no deployment has, and any length is too short for some machine. Reasoned |
| Cut the links between honest nodes | They could not elect, but neither could they share packs. Reasoned |
| Stop their clocks | Their retries stop too. Reasoned |
| **Their clocks wait for the liar's heartbeats** | No clock gets over 100 ms past the last heartbeat that all have answered. Built: `attack/lockstep.go` |

`gone-upstream` froze the honest acceptors for four seconds at a time, until the gateway happened to settle on the liar. Its hang was not reproduced. It now asks for
a charter that only the liar claims to know, and takes two seconds.

## The rules in full, which the manual shortens

### Errors ([api.md](../../docs/use/api.md))

The last four carry `Retry-After`. Some errors have no reason: JSON that does not parse (400), a right that the
certificate lacks or a revoked key (403), an unknown call (404, or `unimplemented` in gRPC), and a receipt for a position that does not exist yet (400, `out_of_range`). After a timeout or a
broken connection, the outcome is unknown. So it is if the key was revoked while the call was under way.


They serve the same calls. Each signs its own hospital's entries, and has its answers from an acceptor. So a receipt can come before the
replica has the entry: to read what you wrote, make the read fresh. The Go client sees to that by itself.
They pass on a refusal, or a lookup's answer, only from an acceptor of the caller's hospital or when two hospitals agree.
A gateway-only node finds the acceptors as the Go client does: from a verified charter, their own signed addresses, and two hospitals' word on revoked keys.
It saves those, so it needs its seeds only with an empty disk, or if every acceptor and spare that it knew of has gone while it was down.
While it reaches no acceptor it cannot tell who is revoked, so it then does not answer `Evidence`.
