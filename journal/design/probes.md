# Each hospital sees its own service

**The problem.** A hospital with no traffic could not tell a working log from a dead one. An independent check also stopped a hospital's nodes, and the status said "Healthy".
The figures below are worked out, unless they are said to be measured. Only the chosen designs were built.

## What an append probe sends

| Option | Verdict |
|---|---|
| A real entry | It shifts positions, and every reader, old ones too, would have to leave it out |
| An entry whose condition fails | It needs a key, and uses up a sequence number, so each node would keep a session in the state |
| A fresh head | It tries no packer, holder or pack stream, which is where one hospital's appends fail while the log is well |
| A gap in the sequence | The packer holds it for 250 ms and signs it again, so the time would be false |
| **A writer dated beyond the end of any log** | Chosen. Every released version skips it as `Postdated`. It has no key, takes no position and leaves no session. It is signed, held, listed, proved and synced like any other |

A real receipt is better evidence, and costs nothing. So the probe first waits a second for one. It does not look back over the last minute, since the fault may have begun since.
The probe is left out of the counts of receipts and refusals. It is in those of packs and stages, so a quiet hospital has waits by stage too.

## The lookup and the feed

A lookup is a barrier and a search of the index. The probe does both inside the node, below the recorder of accesses, for no key.
A node with no index does only the barrier: an acceptor would have to record a lookup that was passed on. So a fault of the acceptors' indexes shows only in their own probes.
The first plan called `Find`, which has a node keep an index for good. `Index.Probe` does not. No body is read, so a slow archive does not show.

The feed's lag is the time from the append's proof until the node has its hospital's entries of that block. It needs no second clock, and means the same at a replica, a scoped node and a light node.
The age of the last block would grow on an idle log, and a count of blocks says nothing of time. The feed is timed before the lookup, which hurries the node.
At a replica the first version went by the height that the node reports as held. That measured 959 ms on an idle log, since blocks are marked whole a second late. It now looks for the block's own packs.

## How often

A round costs at most one pack and two blocks. Once a minute, 1,000 members would give an idle log 33 blocks a second, or 1,050 million a year.

- **Only a scrape begins a round.** No one sees a result otherwise. A log that no one watches stays wholly idle, and there is no setting.
- **The gap grows with the members, and shrinks with the log's rate.** Together they make a round for ten entries, or one in 5 s. An idle log gains at most 12.6 million blocks a year, and half of those have a pack to archive.
  A log of 1,000 members is probed each minute from 167 entries a second on. Idle, each node probes every 83 minutes, and an outage can go unprobed for that long. The status and the other alerts do not wait for a probe.
- After a failure the gap is a minute, and doubles back up.

Measured on an idle log of three acceptors and a replica, with two stores: eight rounds in 70 s, no position, no byte of records of access, 8 more files in the main store, and 21 blocks.
That is five more than the rounds account for, and their cause was not looked into. A client of 55d34d04 then appended, read and looked up as before.

## A hospital with no node

Word of a replica takes seconds to reach the acceptors, so their silence alone would make every start unhealthy. A period of grace would hide a real loss for as long.
So the client asks the nodes of just those hospitals that seem to have none, and one answer clears a hospital. That costs nothing while all is well, and up to 2 s if the nodes are silent.
The leader's verdict is unchanged, so one hospital's outage holds up no other's drain. The price is that `--node`, older clients and callers of the bare API do not see it.

A node's info cannot say that it is light without a new format. So an acceptor remembers which nodes have asked about a feed. A light node that has been down since every acceptor started is still called "gateway only".
