# Callers that keep nothing wait for a second hospital

## The problem

A corrupt leader can have a block certified, show it to one node, and drop it. A JSON or HL7 caller keeps no commit, so its node or bridge held the only evidence until a second hospital confirmed it, about a second later.
If that disk went in the meantime, an order had been acknowledged or read, and no audit could name anyone. A known bug's test showed a plain page with nothing signed in it.

## Options

| Option | Verdict |
|---|---|
| Put the commit in every plain answer | The caller throws it away, and HL7 has nowhere to put it |
| Wait for head gossip | No new call, but it comes every 0.5 s, and every 2 s at a replica |
| Ask with `CONFIRM_SOON`, as clients do | It polls, and prods by gossip every 10 ms. It also waits for two heads, where the asker's own disk is one already |
| **Ask one acceptor to answer when its own disk has the block** | Chosen, as `CONFIRM_ELSEWHERE`. It waits on the commit and on the sync, and polls nothing |

The first three were judged by reading, and not built.

## The rule

A block is covered once another hospital's node has signed a head that is the block, or descends from it. The answering node syncs its own copy meanwhile.

**Any two hospitals are not enough.** The liar is the leader, and it would gladly sign a head for the block that it means to drop. So the leader's hospital does not count.
With three acceptors that would stop JSON callers while the log has a quorum. So at first the leader was ruled out only where every quorum has a third hospital. There the rule costs no availability.

**Old blocks.** A patient's old entries would each need a descent, and old headers may be only in the archive, which an order must not wait for.
So a block needs no descent if it is over 10 s older than a covered one, by the blocks' own times. The wall clock would not do: a leader can hold its blocks' times back, and so make all of them look old.
A node's own chain needs no call at all up to a head that it has by gossip. It now keeps two other hospitals' heads, so that one of them is not the leader's.

**Bridges** are Go clients with `Options.Covered`. They ask their own node, which passes the call on, and they check the signature themselves. No other Go client runs any of this.

## What it costs

Five acceptors as processes on four cores of a shared machine, whose load average was about 45. One caller at a follower, 200 calls of each kind. The old and the new program ran in turn, three times each. Medians in ms, with p99 in brackets:

| | Before | After |
|---|---|---|
| a JSON append of 500 bytes | 3.91 (5.8), 4.04 (6.3), 3.96 (7.1) | 4.91 (7.2), 4.45 (6.2), 4.58 (6.5) |
| a JSON read of an entry that was just appended | 1.36 (3.0), 1.22 (2.2), 1.20 (3.5) | 2.32 (4.9), 2.20 (5.1), 2.17 (5.0) |
| a JSON read of an older entry | 1.01 (3.5), 0.90 (1.3), 0.84 (1.1) | 0.92 (1.2), 0.95 (1.6), 0.87 (1.3) |
| an HL7 order, to its `AA` | 9.98 (18.5), 9.33 (19.1), 8.99 (14.1) | 11.44 (17.4), 11.07 (16.5), 10.26 (13.2) |

So it adds 0.4 to 1.0 ms to an append, 1.0 to a read at the log's end, and 1.3 to 1.7 to an order. Between sites, add one round trip to an acceptor. Neither that nor the peak's load was measured.
A node with such callers makes at most one search for each block. A gateway-only node or a bridge has no chain to go by, so it also asks once for each page of an old range that it reads.

## The three gaps, closed later

**The leader counted as the second hospital** wherever it and the caller's hospital held most seats, which is every log of three acceptors.

| Option | Verdict |
|---|---|
| Always wait for a third | One dead acceptor of three would stop every JSON and HL7 caller |
| Hand the third the commit, and have it sign for that | A new call and a new store. Not needed: an acceptor that the leader starves already fetches from the others |
| **Wait for a third, until it is away** | Built (`cover_third.go`). Away is a refused connection, or 2 s with no cover. It is then asked each second in the background, and waited for again once it answers |

A third that falls silent so costs callers 2 s, once. The first version still asked it first while it was away, which added 150 ms to a call in every 10 s. The test caught that.

**A dropped block that was held back for 10 s** passed as old. But a leader can drop a certified block only by a new round that begins below it, and the holder has those charters. `settledBy` now asks the lineage, which takes no call and no header.

**Webhooks and Kafka.** `kestrel consume` is now a covered client, as the bridges are. Each batch waits one more round trip. Python has no such sinks.

## What is left

While every third hospital is away from a log that can go on without one, only two disks can have a block. A lying leader and the loss of the other then take the evidence: three faults, where such a log bears one.

To wait for a third always was then built (`4ae97808`), and removed. Three acceptors ran as processes, and one follower was stopped. Three plain reads of new entries at the other follower each took under 20 ms before.
With the change each ended in 503 after 10 s, while Go clients' appends went on. So one dead node of three stops every caller that keeps nothing, except at the leader's hospital.
A store could be the third disk. That needs a new kind of object and a request on each answer's path, and was not tried.

The tests are `TestAPlainJSONCallerIsAnsweredOnlyUpToABlockThatASecondHospitalHas`, `TestAGatewayGivesNoPlainEntryThatNoSecondHospitalHas`, `TestACoveredClientActsOnlyOnBlocksThatASecondHospitalHas`, and those of `internal/kept/cover_test.go`.

## The rules in full, which the manual shortens

### Callers that keep nothing ([api.md](../../docs/use/api.md))

`Append`, `AppendBatch`, and reads and lookups in plain entries are answered only up to a block that is *covered*: it is on the node's disk, and a node of another hospital has signed that it is on its own.
So the evidence of a fork outlives either disk. The HL7 and FHIR bridges and `kestrel consume` wait for the same, as does a Go client with `Options.Covered`.

- The leader's hospital does not count as the second, unless it and yours hold most of the seats and every other is away. A silent one costs callers 2 s, once. If yours alone holds most, nothing waits.
- At the log's end that costs one round trip to an acceptor, and its sync: [about a millisecond on one machine](covered-answers.md). Callers share one call for each block.
  A block that is known to be covered costs nothing, and nor does one that is over 10 s older than such a block.
- A node that is cut off gives a page as far as it is covered, and is then unavailable. A lookup that is not fresh is as of that point. An append whose block is not covered has an unknown outcome: send it again.
- A caller that syncs each commit itself may send `Kestrel-Syncs: 1` with an append, and does not wait. The Python client does.
