# One way to back off, to pace and to wait

**The problem.** A comparison with etcd counted 17 doubling backoffs, ten token buckets, and six protocols on eleven lanes.
Some went when copying the log became one package. The rest were each a few lines that a reader had to check afresh.
The aim was one of each, with no change to what the data path does or costs.

## The inventory

It covers the server, the client and the commands, and not the lab. It was made by searching the source, and reading each hit.

| | Before (`a155454`) | After | Aim |
|---|---|---|---|
| doubling backoffs | 11 | 1, `pace.Backoff` | 1 |
| token buckets, besides four uses of `x/time/rate` | 7 | 1, `pace.Bucket`, and two special ones | 0: **missed** |
| ways to wake a goroutine | 11 helpers under three names, and 3 written in place | 1, `await.Signal` | 1 |
| ways to sleep until a context ends | 4 helpers, and 9 written in place | 1, `await.Sleep` | 1 |
| tables of peers' health | 1 in a node, 1 in a client, and 1 for each read | the same | 1: **missed** |
| lanes | 11 | 6 | 6 |
| hand-written peer protocols | 6 | 6 | 3: **missed** |
| tricks for an idle replica's memory | 8 | 0 | 0 |

Every backoff and bucket kept its first wait, cap, jitter, rate and burst.
The seeded simulator told the same history, line for line, before and after, on each of 40 seeds.

## Why not `x/time/rate` everywhere

A limiter of that package takes a lock. It also refuses a cost above its burst, and counts only whole tokens.
Three of our buckets are charged for each pack or block, inside a core that has no locks.
A fourth, each key's account, is charged afterwards for work of any size. So these four, and the matchmaker's, share `pace.Bucket`, whose rule is one line.
This was reasoned about. The lock's cost was not measured, and is probably small.

Two buckets stay as they were, since time alone does not fill them.
[The background rate](background-rate.md) is what live traffic leaves of the link. A peer's credit for bodies grows with the bytes that the log commits.

## Six lanes

A lane was a connection, and also said who was given a frame and which budget paid for it. That second part is now the frame's *topic*, one byte of its header.

| Lane | Topics | Why |
|---|---|---|
| control; blocks; copies | one each | appends wait on them |
| bodies | new bodies | they are most of the bytes |
| outlines | the relay, fetched outlines, asks for bodies | delivery waits on them, and they are small beside bodies |
| background | history, old bodies, gossip, attestations | nothing new in the log waits on them |

The price is that an ask can wait behind a snapshot's part, and gossip behind old bodies.
Putting bodies with copies, or fetched outlines with proposals, would have put that price on appends. Neither was tried.

`go test ./internal/lab/sim/whole -long` told its 18 stories on seeds 1 to 4 with each layout. The ratios are geometric means, over the stories, of the ratio of the medians.

| | Eleven lanes | Six |
|---|--:|--:|
| the longest wait | 1 | 0.97 |
| the longest delivery | 1 | 0.94 |
| runs that broke a bound, of 72; all were `two-groups`, which already did | 2 | 1 |
| an acceptor's connections, among 13 real nodes at 10,000/s | 134 | 122 |
| a replica's | 56 to 59 | 43 |

The ratios are within the noise. So the gain is only in connections.

The attack `bomb-lanes` stopped doing harm without its fix: its junk now closed the connection that carried its worst frame. It now keeps junk off that lane.
Five fewer lanes also hold 80 MiB less junk, so its limit fell from 1,024 MiB to 944. In four runs each, a node took 793 to 803 MiB with the fix, and 1,004 to 1,105 without.

## An idle replica's memory

A replica [watched for quiet](../superseded/replica-memory.md), and then dropped three caches and three journals' buffers, turned huge pages off, and forced collections.
The network also put off making its record of each peer. All that is gone. Each cache has its own bound, and the runtime gives back what is free in its own time.

`kestrel-lab scale --control`, on a shared machine with a load average of 70 to 460; the mean of the replicas, 8 to 10 s after the load:

| | Before | After |
|---|--:|--:|
| 60 nodes, 10/s, one run each | 51 MB | 62 MB |
| 13 nodes, 10,000/s of random payloads | 65 to 72 MB | 235 to 260 MB |

A machine must have room for a busy replica anyway. What it costs is many replicas on one machine, as in the lab.

## What was left

- **Tables of health.** A node's choices of where to copy from share one table, in `replicate`. A client's choices share another, in its directory.
  A read also avoids, for itself alone, a node that it has just left. A node that is slow for one old read may be the best for appends, so the two were not merged.
  The router and the core's failure detector are pure, and judge by packs and heartbeats. They cannot share a table that has a clock and a lock.
- **Protocols.** Consensus has one, and `replicate` three: outlines, bodies and history. Gossip and attestations have one message each.
  One list of message numbers would make the count three, and remove nothing. A real cut would move history, gossip and attestations to generated calls.
  That changes who may call, the budgets and most attacks, so it is a new design and not a refactoring.
- **Waits with more ways to end.** A wait that a signal or a closed channel can also end is still a `select`. So is a ticker's loop.
- **The age limit on cached bodies** came in with the memory tricks. It stays, because it bounds every node's heap below the peak, and not only an idle replica's.
- **Huge pages** under the heap and the journal stay. They [save processor time](one-machine.md).

## In detail, at protocol version 9

### The parts of the server and of the client

### The parts of the server and of the client

Both are small structs with one job each. A part embeds what all share, and names the other parts that it calls. No part calls one that is made after it.

| Server (`server/parts.go`) | Job |
|---|---|
| `host` | shared: the node's identity, log, index and status |
| `gate`, `rights`, `quotas` | admit a call; say whose it is and whether that key may call; hold the key to its share |
| `activity`, `readPacer` | keep the node awake while calls need it; make reads take turns |
| `commitKeeper`, `freshness`, `rosterKeeper` | keep the commits that are passed on; find fresh heads; track the members for a node that has no log |
| `appendServer`, `readServer`, `lookupServer`, `headServer`, `statusServer`, `adminServer`, `keeper` | answer the calls. `keeper` has those on records of access |
| `forwarder` | route a call to its handler, or pass it on to an acceptor |

| Client (`assemble` in `client/client.go`) | Job |
|---|---|
| `core` | shared: credentials, the verifier, the directory of nodes, and whose word counts |
| `discovery`, `endFinder` | find the members; find the log's end |
| `sender`, `reading` | carry appends; make reads and lookups |
| `evidenceKeeper` | have commits confirmed and saved, and report forks |
| `statusReader`, `operator` | gather the status; make operators' calls |
