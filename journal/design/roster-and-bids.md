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

## In detail, at protocol version 9

### The steps of a campaign

1. **Pre-vote.** Ask the nodes of the next group whether they are ready. The answers give their present seats; seats
   of the certified group that do not answer are carried over. A majority must be ready. In an election a node is ready
   only if it misses the leader too, so a cut-off node deposes no one.
2. **Book** the round with the matchmakers. They answer with the earlier rounds that they have booked. Any of those may have
   committed something, so each is a *prior* configuration: it must be settled before the new round may begin.
3. **Prepare.** Settle each prior round, by a yield from its leader or by a quorum of promises from its acceptors.
   The highest tip in the answers is the base. If its blocks cannot be fetched, that answer is dropped and others are used.
   If a liar has left an acceptor's tip on a branch beside its committed block, its present seat names that block or its last vote, whichever is higher.
4. **Open.** Put it all in a charter, and propose an empty block on the base. Inherited blocks are never signed again.

### The steps of a replacement

`member replace` commits a change to the *membership*, which says what is wanted. So do `member add` and `member remove`. Whoever leads then
works towards it, so a request that is repeated, overlapped or interrupted ends the same way:

1. The leader sends its proposals to the newcomers too. They collect the chunks that they lack of a snapshot whose hash is in the log, install it, and catch up from there.
2. When all of them keep up, it holds a pre-vote among the next matchmakers and commits their seats as the next generation.
   Acceptors vote for that only if it holds the seats' own word that they are ready.
3. One campaign stops the old generation, books with the new one, and opens a round with the new acceptors. From step 2 packers
   prefer the acceptors that stay, so that a pack on its way is on a majority of both groups. A leaver's own clients move to another node of their hospital, or sign for themselves.
4. Newcomers backfill history. A leaver is *released*, by a record in the log, on the witnesses described below.
   While a leaver still sends entries, its release waits for its writers to move, for up to a second from the start of the round.
   Honest nodes no longer serve a released key the log, or take its packs. A node that was down at the time believes that it
   is released once two nodes tell it so. The last 64 released members stay in the membership, and can be given roles again.
   An older one shrinks to a hash of its key, and is never admitted again.
