# Timeouts that grow

**The problem.** A fixed limit turns slowness into a failure that repeats for ever. Round trips of over 2 s opened no connection. Syncs of 3 s deposed every leader.
On starved cores, leaders came and went, and packers hung up on live acceptors.

**The rule** is `pace.Timeout`: double on expiry, halve on success, and never under four times the last success. Without that last part, a limit shrinks back into failure at every other try.

| Limit | From, to | Also goes by |
|---|---|---|
| a slow dial, beside quick ones of 2 s | 4 to 16 s | |
| a handshake | 5 to 40 s | how long the dial took |
| a connection that takes nothing | 4 to 32 s | the handshake's round trip |
| a pack stream's opening | 10 to 40 s | |
| a pack stream's silence | 3 to 24 s | its opening, and the silences that ended |
| a leader's next commit | 3 to 24 s | its own sync, and the rounds since the last certificate |

- Only the TCP dial is doubled up. A second handshake would cost a starved node more, and the later of two connections replaces the earlier.
- Frames wait for as long as the slow dial does, or a far newcomer would lose every reply. So a silent peer's queue is kept for up to 16 s, within the same bytes.
- A leader's limit that grew only on its own expiry would have each of seven acceptors learn in turn. The round numbers tell them all at once.

On whole nodes with a virtual clock, one run each:

| Every acceptor has | First receipt | Later ones |
|---|--:|--:|
| syncs of 3 s, with no election | 3 s | 6 to 9 s |
| syncs of 3 s, and the leader crashes | 24 s | 6 to 9 s |
| syncs of 7 s | 7 s | 14 to 28 s |
| round trips of 3 s, and every connection broken | 40 s | 5 to 6 s |

## Starved cores

`kestrel-lab swap --control --rate 500 --duration 30s`, with all nine nodes on one core beside busy loops, `GOMAXPROCS=4`, and the load on another core. The machine had other work too.
With 150 loops, a node stands still for 1 to 5 s at a time. Each row adds to the one above, and each figure is one run.

| With 150 loops | Longest gap, s | Acknowledged a second | Changes of round |
|---|---|---|---|
| before | 8.5, 6.0 | 84, 77 | not counted; a run with the load starved too had at least four |
| a node that is kept from running stretches its timeouts | 5.6 | 157 | none |
| a client's limit grows when a silent node speaks again | 8.2 | 54 | none; searches fell from 691 to 56 |
| **a pack stream's silence grows** | 2.6, **16.7** | 189, 63 | none; hang-ups fell from 40 to 2 and 1 |
| the same, with clients tied to their nodes | 5.3, 3.9 | 137, 234 | none |
| not kept: a client stays if its search was as slow as its node | 5.7, 9.6 | 96, 79 | none |

With 60 loops for 22 s, three runs of each, side by side:

| With 60 loops | Longest gap, s | Acknowledged a second |
|---|---|---|
| before | 5.0, 8.0, 16.3 | 292, 124, 181 |
| after | 1.3, 1.3, 3.0 | 266, 305, 187 |

**Wrong guesses.** We took elections for the whole cause. They are gone, and at 150 loops the gaps are not. In the run of 16.7 s, blocks were committed throughout, but all seven clients
had left their nodes to sign for themselves, and each needed seven new handshakes from starved acceptors. The last row tried to prevent that. Most clients still moved, so it was left out.
We also let the last long round trip hold the stretch up. Among three acceptors a liar could then put off its own replacement, which `TestALeadersSlowAnswersStretchNoTimeout` caught. Only a node's own pauses count now.

**Cost.** For a few seconds after it was starved, a node misses a dead leader later. One pause doubles that wait, for a second.

## In detail, at protocol version 9

### The timers of elections

None bears on safety. The leader sends a heartbeat every 50 ms. Acceptors stand for election 30 ms apart, those of the last leader's hospital last. They begin at once if its machine refuses their connections,
and otherwise after a silence: twice the longest that a leader has lately ended, and 60 ms more. That is at least 160 ms under load, 250 ms on a quiet log, and at most 360 ms.
A candidate whose backers could not open a round without a vouch waits 2 s for a better placed one. A leader steps
down if it has not heard a majority for 700 ms, or if it has had work for 3 s and committed none of it, or if its own acceptors twice fail to back its next round. A candidate
that is alive but stuck is left alone for 4 s, and each one after it for twice as long as the last, up to 32 s. In a long
outage each is left alone for a sixteenth of the outage so far, if that is longer. Each round that is booked and not certified puts another acceptor first in the order of standing.
A node that has had a turn since the last leader must leave a stuck candidate alone for longer, by 1 s for its own turn and 1 s for each node whose last turn was earlier. Those that it asks hold it to that, so the others stand first.

The timeouts in this document are for round trips under 150 ms. Each node times the answers to its heartbeats. If the quickest majority of the acceptors takes longer, each timeout is once more as long
for each 150 ms, up to 32 times. So elections and replacements end on a slow network too. Silence stretches nothing, and nor does a minority while the rest answer. `replace_after` is never stretched.
A leader whose own link is slow steps down: once its round trip to a majority has been over 2 s for 3 s, while a majority of the acceptors say that theirs is under half of that. If one says so, those that it cannot hear count too.
A node that is kept from running stretches its own timeouts in the same way, by its pauses. That stretch at most doubles in a heartbeat, and halves each second.
The limits on a dial, a handshake, a connection's progress and a leader's next commit double when they expire, halve on success, and are at least four times the last success.
A leader's grows to 24 s, and also follows its own syncs. Dials of 2 s go on beside a slow one, so a node is soon reached after a cut.
Heartbeats can themselves fill a thin link. So a stretched leader sends half as many, and the answers to it, and other nodes' heartbeats, are stretched like the timeouts.
