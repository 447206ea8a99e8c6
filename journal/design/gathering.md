# One way to gather

**The problem.** Once a pack is on any four of seven acceptors, every node lacks some bodies. Five kinds of asker need them: replicas,
acceptors, newcomers, reads and votes. The relay's three stripes had the acceptors send the log three times. History came one 2 MiB
request at a time, at 20 to 50 MB/s. And an independent check had shown that asking twice when late turns a stall into a collapse.

Figures marked *simulated* come from the package's tests: a virtual clock, 130 MB/s, links of 180 MB/s, and no processors or TCP.

## Who sends to whom

| Option | The acceptors send | A replica sends | Hops to 60 and 1,000 | |
|---|---|---|---|---|
| Three stripes, three roots each | 3 times the log | 1; none for two of eight | 4, 7 | the earlier relay |
| Eight stripes, a tree for each | 1 | 1 | 3, 5 | reasoned: a dead root's heir must send twice the log, which 180 MB/s cannot |
| Neighbours say what they have | 1 | about 1 | unbounded | reasoned: a round trip more at each hop |
| **Cells of eight, a carrier for each pack** | 1.00 | 7/8 to 9/8 | 4, about 9 | simulated. The whole cell shares a dead member's work |

**Finding a holder.** Recording the holders in the block, or sending a bitmap for each block, costs bytes or a round trip every time.
Holders are sticky, so remembering who lacked a signer's last pack is nearly always right, and a miss costs one round trip. The first two were only reasoned about.

## Lateness must not make more bytes

A late carrier should be bypassed, but when all are late, bypassing only moves the load to the acceptors. Replicas' links were cut to
a fiftieth for 1.5 s, and then restored (simulated):

| A source is benched when it is late by | The acceptors sent the log |
|---|--:|
| 0.2 s, with no regard to the other sources' present lateness | 3.2 to 3.4 times |
| 0.2 s more than twice their present lateness | 1.3 to 1.6 |
| **that, and as much more than twice their recent lateness** | 1.06 to 1.10 |

Queues drain unevenly, so the present median is not enough. But recent lateness must not excuse *silence*: a dead acceptor makes every
carrier late, and it then went unnoticed for over 2 s.

Benching slow *acceptors* failed too. All eight replicas fled to the same few, which then lagged in turn, for as long as the run lasted.
An acceptor now only gets less, by the square of its queueing delay. With one acceptor's link 95% taken by appends, that cut its queue from 103 to 20 ms (simulated).

## The spare link

A fixed rate is wrong for every link but one. A window that the asker controls does nothing against an asker that floods. So each
end measures its own link, by the median delay of pings to its neighbours, as LEDBAT does with one path.

**Wrong guess: that the first tests showed it worked.** With the slowing down taken out, they still passed, because the simulated
connections never queued more than one chunk. With connections that fill a 200 ms buffer, the queue swung up to 60 ms and at times to 225. There were three causes:

- The rate went on rising while something else was the limit, to 476 and then 1,334 MB/s on a link of 180. It now rises only while it is used.
- It was cut at every ping while the queue drained, so it fell to its floor and history averaged 72 to 102 MB/s. It now waits for a cut to show.
- It rose as fast after a queue as before one.

History now gets 163 to 171 MB/s, with a queue under 40 ms. A replica that floods an acceptor adds under 30 ms, against 200 with no allowance.
On real processes, a flood of the core's own fetches took 1,319 MiB from an acceptor in 3 s with no budget, and 104 with one (`kestrel-lab abuse --attack fetch-flood`).

## On real processes

These ran on one 32-core virtual machine, with `--link 180 --replicas 8 --archive s3`. [scale.md](../superseded/earlier-figures.md#replicas) has the figures.

- **The replica that serves a whole reader cannot also carry.** Its reader got half the log. It is now excused, and the other seven send about 155 MB/s in place of 135.
  The first version counted bytes read and not bytes sent, and excused a replica that sent only 18 MB/s.
- **The leader was asked last, even when it was one of four survivors.** It sent 27 MB/s and the others 148. Its load now only counts double, and it sends about 55.
- **Acceptors that copy for a late archive make it later.** The archive's own lag on full links was 3 to 11 s, so the limit went from 10 s to 30.
- **Pacing a replica's catching up is not shown to pay.** It should keep the queue short for that hospital's appends. At 80,000/s and 120 MB/s, one run each way
  differed by less than the host's noise. At 1.03 times the log's rate it seemed to double delivery's median, so it is 1.15.
- **The gauge cannot tell a busy processor from a full link.** At 250,000/s with no cap the machine was saturated, and a reader at an acceptor fell 4 to 8 s behind.
  The earlier, looser gauge kept that reader within 2.4 s in its one warm run. Cutting only above 16 ms did not help, and doubled the simulated queues. At 180,000/s both kept up.
- **The machine is the limit.** 100,000/s kept about 25 cores busy. The first run in a fresh machine collapsed four times of four, even with links of 3,000 MB/s, so it is discarded.

## A replica's cost at 1,000 appends a second

It is still 7 to 9% of a core, against a target of 3. It pays by the block, and there are about 250 a second. In a profile of about 5%, the leader's signatures were 2.
Skipping them would let a parent spoil the replica's evidence. Checking them in batches accepts some that a single check refuses. Fewer blocks would
slow appends on a quiet log. All three were only reasoned about, and none was taken.

## The gauge cut too deep

On the virtual clock, copying history beside the peak took under three quarters of the spare link in 3 runs of 76, and once only 29 of 50 MB/s. A cut could
more than halve the rate, and the way back was slow. With cuts that start from at least three quarters of the rate, and 5% more at each ping in place of 3%, the least of 204 runs was 39.
Either change alone still failed about one run in a hundred, and 2% was far worse. The limits on queues held in 86 runs. The figures on real processes are from before this change.

## In detail, at protocol version 9

### The relay

The tree follows from the membership, so every node works out the same one and nothing is negotiated.
Each acceptor feeds one replica, each full replica three, and each scoped node two, within a site if it can. Full replicas are above all scoped nodes.

A replica asks its *primary parent* for the next outlines and their certificate. On a busy log one ask brings a stream, so that outlines do not wait for a round trip at each hop.
On a quiet log the acceptors' children ask at a slow pace, because every replica below pays for each certificate that it checks. Small packs then ride in their blocks, and come this way too.

A parent that holds blocks back looks just like a quiet log. So a replica also asks two other nodes, its *hedges*: now and then, and whenever nothing has come for a while.
If only the hedges bring news, they do the parent's work until the replica has taken another parent. A parent that sends anything false, or is replaced, is left at once.

The hedges and the next parents are drawn from a few *standbys*, which come earlier in the tree, so replicas cannot wait for each other in a circle.
The acceptors are the last resort, and each takes only a few children. Replicas that are low in the tree seldom try them, or a site that was cut off would descend on them when it came back.

A replica that is thousands of blocks behind does not replay them first. It installs a snapshot, serves the live log at once, and [copies the gap as history](../../docs/design/storage.md#what-each-node-holds).

### When a source fails

**Lateness must not make more bytes.** If a node asked twice for whatever was late, a stall would double the traffic just when the links were full.
So a source is judged against the other sources, and not against the clock alone. When all are late, none is blamed.

| A source that | Is noticed by | And then |
|---|---|---|
| lacks the pack | its word | the next is asked |
| is slow, or says "later" for ever | lagging well behind the other sources | a forwarder is passed by, and an acceptor is given less |
| dies, pauses or is cut off | its silence, while others answer | what it owes is asked elsewhere, and it is used again when it answers a ping |
| sends a false body | the hash | it is passed by |

Only a few slow forwarders are passed by at once, since their work falls on the rest, who might then lag in turn.
A peer that has failed is entered in one table of health, which the relay and history consult too, and is asked last until its backoff ends.

Until it sheds, a replica that is behind goes on forwarding for its group, because its mates wait for that. Once the archive has overtaken it, it skips to the end, and copies the gap as history.

### How each kind of news travels

| What | How it travels |
|---|---|
| the leader's name and verdict | in each answer from a parent. The leader sends replicas nothing |
| replacements and revocations | in the log |
| joining | a newcomer takes a snapshot from one acceptor or seed, and shows the leader its node info once |
| heads, to find forks | a replica compares heads with its primary parent, and with one other node in turn. That includes a parent that it has left because its blocks did not follow |
| fork alarms | at once to parents and children. Then each halted node calls on every member in turn, slowly |
| who is following | each replica tells its primary parent of itself and those below it, one bit each, and the acceptors tell each other and the spares. `kestrel status` sums it up at any node, some seconds late |
| appends | in packs, [straight to the acceptors](../../docs/design/protocol.md#appending). They never wait for the relay |

A scoped node has a connection to each hospital's node that has lately written on one of its patients.
Each acceptor does have a connection from each node whose clients are writing, and from each gateway-only node. For some seconds it also
has connections with each replica that has asked it for a place, even if it was refused.

## In detail

At the peak, sixty full replicas take 8 GB a second. So they take the log from each other, and the acceptors send it at most three times in all.

A block's *outline* is a few percent of the bytes, and comes in order down [the relay](../../docs/design/scale.md#the-relay). The *bodies* of its packs are [fetched](../../docs/design/scale.md#fetching-bodies) from many nodes at once.
A replica checks the outline's certificate and each body's hash, so another node can only delay it. The code is `internal/follow` and `internal/history`.

A replica asks two hedges besides its parent, because a parent that holds blocks back looks just like a quiet log.

A node asks one source at a time for a list of packs, and keeps a body only if it has the outline's hash. A fixed window bounds what one source may owe.

In a plain tree the inner nodes would send the log several times, and the leaves not at all. So the tree for bodies is made of *replica groups*, of 8 to 15 replicas, within a site if they can be.

The acceptors feed one group for up to 31 replicas, and three from 56. The furthest replica is 3 hops away with 79 replicas, and 7 with 1,000.

Each group's *rota* gives less to forward to a hospital that writes much. An operator can also excuse a replica with [`forward_none`](../../docs/operate/deployment.md#links).

**Lateness must not make more bytes.** If a node asked twice for whatever was late, a stall would double the traffic just when the links were full.
So a source is judged against the other sources, and when all are late, none is blamed. One that lacks the pack, lags, falls silent or sends a false body is passed by.

A replica that the archive has overtaken skips to the end, and copies the gap as history.
