# A fresh read goes round the relay

## The problem

On seventy machines at the peak, a fresh read's p99 was 518 ms, and an append's 204. At a replica such a read had three waits in series:
the barrier, by way of an acceptor that was dealt without regard to distance; the block's outline, down up to three hops of the relay; and one pack's body, through up to three forwarders.
Each hop is a hospital that may be short of processor.

The virtual bed, which has distance and no queues, gave 86 ms for the same sixty hospitals. So the tail is queues at other hospitals, and not the number of hops.
At a nearly idle replica the target was met already: 49 ms at one entry a second, and 88 at a hundred.

## Options

| | Virtual bed: median, p99 | With the other hospitals 1 s late | Seventy machines: p99 |
|---|--:|--:|--:|
| Wait for the trees | 53, 86 | 986 to 1,136 | 518 |
| Fetch the outlines and the body from the nearest acceptor | 34, 70 | 53 to 150 | 549 on far busier hosts; 260 to 350 at healthy hospitals |
| **That for lookups and larger reads. Pass a small read on, and send barriers by the nearest acceptor** | 24, 52 | 30 to 112 | not yet measured |

The first column is `TestFresh -rate 2500 -hospitals 60` with `KESTREL_SCALE=48`, one run each. The second is single reads of `TestAFreshReadWaitsForNoOtherHospital`.

**Wrong guess: that outlines are cheap.** They are 6.5 MB a second at the peak. A replica that is 150 ms behind must fetch and apply a megabyte before it knows which body it needs,
and that is its whole budget for the second. This was reasoned from the second row's run, and not traced. The acceptor that proved the head already has the block,
and one entry with its proof is a few kilobytes. It answers in one round trip, however far behind the replica is.
The replica checks the page as a client would, and answers for itself after 250 ms.

A lookup cannot be passed on, since acceptors keep no index until they are asked, and the word of the hospital's own node is what the caller wants.
Nor can a filtered read. Those still need the outlines, so at a replica that is seconds behind they are still slow. Lookups were not timed.

## What it costs the acceptors

A passed read is one more call beside the barrier's. Hurried outlines and bodies are each held to 1 MiB a second at a replica, so sixty replicas can add at most one copy of the log to the three that the acceptors send.
Past the budget a read waits for the trees, as before. A replica pings the acceptors every 2 s while it has fresh readers. No peer message changed.

## Filtered followers

A follower with a filter waited for every body of a block, so that none would be fetched twice. It now waits only for its own packs.
The walk along the log's end leaves out a body that a reader has fetched. This was not measured by itself.

## In detail, at protocol version 9

### At a replica

A replica is always a moment behind a fresh head, so a fresh read goes round both trees. While it has such readers, the replica pings the acceptors, and uses the one that answers soonest.

| The call | The replica |
|---|---|
| the barrier | sends it by way of that acceptor |
| a streamed read of up to 128 entries, with proofs and no filter | passes it to that acceptor, and checks the answer. After 250 ms it answers for itself |
| a lookup, or any other read that has an end | fetches the outlines that it lacks from that acceptor, and a few bodies from their nearest holders |

It fetches at most 1 MiB a second of outlines in this way, and as much of bodies. Past that, a read waits for the trees, as one that follows the log always does.

## The rules in full, which the manual shortens

### Fresh reads ([api.md](../../docs/use/api.md))

A fresh read includes every append that was acknowledged before it began. It costs one trip through the log and relies
on no clock, so a node without a quorum fails it. Other reads return a prefix of the log, as far as the node has got,
and need no quorum. But a node that has just started, or a spare that was idle, makes its first read a fresh one. The first entries that a node gives also wait until an acceptor has a record of its start.
So is a read from beyond the node's end, unless it follows. A gateway-only node ends no later page below a block that it has verified, whichever acceptor it asks.

`"fresh": true` is the node's word. For proof, give `Head` a `nonce` of 32 random bytes, check that its commit [follows the
nonce](../../docs/reference/formats.md#nonces), and read as far as that commit. Or give the `nonce` to `Read` or `ReadPage`: the first response then has that proof in `fresh`, and the read goes at least as far.
A replica or a gateway-only node checks the proof before it passes it on, so a caller that checks nothing rests on its own node alone. The Go client and `kestrel` always use a nonce. Only a fork can then make the read stale.

## In short

A replica is always a moment behind a fresh head. So for a fresh read it sends the barrier by way of the nearest acceptor, and fetches what it lacks from there, or passes a short read on and checks the answer.
Past 1 MiB a second of outlines or of bodies, a read waits for the trees.
