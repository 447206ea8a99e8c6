# Progress of every hospital across cut links

**The problem.** An independent check found that two cut links at the leader stopped 98% of appends. Our own checks had passed,
since they asked only that *some* small append went on. Small packs ride in their blocks, and need no holders.

**The promise now tested.** While a majority that includes the leader all reach each other, a hospital that reaches one of them
goes on appending, whichever other links are cut.

| Where | What it demands |
|---|---|
| `lab/faults/cut_test.go` | four shapes of cut, each silent, refused, outwards and inwards, with and without `one_copy`: eight hospitals append entries of 20 KiB |
| chaos, `cut-links` | the same under random cuts, with the whole record checked |
| the simulator | its writers run the production router. Each history has a spell of random cuts, with a bound on time and on bytes sent |

**What it found.** The router kept the promise, and the code around it did not. An acceptor that heard no leader for 3 s ended its clients'
streams, though their entries were being listed. A client that was tied to that node could not open another.

Three cures were weighed:

1. End a stream only if its entries wait. Tried: idle clients then stay at a node that is wholly cut off, which a test forbids.
2. Keep a stream while it gets answers. By reasoning alone this is too little, since a stream may be idle for 3 s.
3. Keep it also while the maker reaches an acceptor that is ahead of its own node. Chosen. A false height costs only time, as a client leaves a slow node.

**A second stall** was found by reading, and shown in the simulator. A maker took one acceptor's word that a pack is void only if it reached no other.
If the others that it reached were cut off from the log, none could confirm the word, and the pack waited until it expired. Those no longer count.

**A third stall** needed an overloaded machine as well. An independent check saw writers wait 50 s, and suspected the duplicate lookup,
since their entries were resends. But its goroutine dumps showed most clients opening a stream, and its fresh reads had stopped too.
Commits were taking over a second, and a client needed a fresh head before each stream. Delaying the links between the acceptors shows it every time (`slowcut_test.go`).

| Cause | Cure |
|---|---|
| A replica cancelled a call after 1 s and left its upstream, though that was the only acceptor in reach | The call goes on while others are asked. The upstream is left only for one that answers clearly sooner |
| A client's timeout had to cover two commits, the head's and the entry's, and each try began again | The search for a stream outlasts the timeout. A maker whose stream was cut short is not asked for a second head |
| An acceptor that hears no leader had no fresh head to give, so a client tied to it could not write | After a second it passes the request on. And a tied client needs no fresh head for a stream |
| The lookup began at an acceptor that was cut off, and might lack the body (found by reading) | Acceptors that have seen the resend skipped are asked first |

The price is that a tied client sends its waiting entries again every 3 s while there is no quorum, as its node ends each stream.
A timeout that is shorter than one commit still never succeeds.

**A fourth stall** was at an acceptor that hears its leader and cannot connect to it. [It now proves freshness through another](../checks/each-finding.md#what-this-found).

**A fifth stall** was of [a client that is tied to another hospital's acceptor](../bugs/client/bug-tied-client-stalls.md).

**Still open.** With fifteen nodes and their clients on three cores, that check's cuts still kept some resends waiting for 20 to 50 s. The cause of that is not known.

**A wrong guess.** We expected random histories to miss any rule of the router. But the remedy for a stall makes up for most rules, at a cost in time.
So each rule has a short story in the simulator that counts probes or bytes, and `-long` takes each rule out in turn.
