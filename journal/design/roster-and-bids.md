# A replacement is a wish in the log, and matchmakers follow the log

All of this was reasoned about and then checked in the simulator. None of it was chosen by measurement.

**Problem.** A replacement has five steps across several nodes, and may be repeated, overlapped, cancelled, or lose its
leader at any of them.

| Option | Against |
|---|---|
| The command drives the steps | it can die half way, and two can collide |
| A record for each step, with recovery for each | five states, times every failure |
| **Commit only what is wanted; any leader takes the next step towards it** | the leader must work out the next step afresh each time |

The third makes a restart the same thing as a replacement: the seats differ from what is wanted, so the leader bids.
One dead newcomer holds up all the swaps that are outstanding with it, until it is replaced in turn or cancelled. We accepted
that, so that "two of seven" is always one change.

**Where we left the design we started from.**

- *Bookings carry no proof of admission, and stops no proof of the commit.* A matchmaker follows the log, and answers
  only when its own committed roster agrees. That removes two proof formats. The price is that a matchmaker that is not an
  acceptor also receives the log.
- *Stops are not stored on the new matchmakers.* The old ones are kept until the new generation has a certificate
  in any case, so a second candidate asks them again. For those few milliseconds an election needs a quorum of both groups.
- *Readiness is the pre-vote.* One question finds the present seats, proves the group ready to the matchmakers, and
  keeps a cut-off node from deposing anyone.
- *A node's tip is the highest block that it has held*, voted for or not. A promise may overstate its tip safely, and
  the disk then needs no record of votes besides the blocks.
- *Spares idle.* Following the log would make nine copies where seven are needed. A spare follows when the leader feeds it or a
  client uses it, by the same path as a node with an empty disk.

**The grace** before counting recalled answers is one second from the last new answer. Our first thought was to count from
the start of the bid. But after a power cut the bid has often been waiting for minutes when the fifth node returns, and the
sixth and seventh, just behind it, may hold the only good copy.

**A debt that could never be paid** (measured: 5 of 50,000 simulator seeds, after the first 10,000 had passed). A rival booked the old
acceptors on one matchmaker, just above the round that replaced them. That matchmaker was cut off, the leavers were released and erased, and
the next election was told of a group that no longer existed. We had foreseen this and thought that raised floors on a majority covered it. They stop new bookings, not
old ones. Waiting for every matchmaker would block a release whenever one is down. Ignoring the answer that lists the debt fails when that
answer is needed for a quorum. So when any matchmaker is silent, the leader first opens a round 1,000 numbers higher, below which nothing is owed.
A rival that learns that number and still has not learned the round before it could do the same again; no seed has.
