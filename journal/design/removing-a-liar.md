# Removing a liar without its help

**Problem.** `TestRogues` asks that a lying acceptor lose its seats within 10 s of an operator's request, or within 40 s if it is one of three and
another has restarted. The test failed, and was changed: it allowed 40 s after any restart, and among three it switched the liar off.
An independent check put the first limits back, and seed 802 failed. In 8,060 seeds 17 did.

**The wrong guess** was in the test's own comment: that the liar could outrun every vouch, since a vouch is for one round. A suspect's rounds
are ignored, so it cannot. We printed every node's state in the slowest histories, mended what the first few showed, and ran again.

| Cause | Cure |
|---|---|
| A node that was behind fetched only from the leader, which was the liar, with a timeout that doubled to 16 s | it takes no suspect as its source while there is another, and tries another after the leader has failed it |
| A campaign waited a second in each step for answers that it would have ignored | it does not wait for those |
| After 2 s a campaign took the liar's false tip, and never tried without it again | it tries without the suspects again at each new suspicion, and when a vouch makes up its quorum. The round stays the same, so vouches stay good |
| An honest leader that the liar had held up stayed a suspect for 30 s, so two of three could not elect each other | leaders start afresh when the liar becomes a suspect, and a distrusted leader's answers count if no quorum can do without them |
| The liar showed the operator a commit that it hid from the acceptors. They dropped the request as early, and never suspected it | they time the members that an early request names |
| A broken yield overtook an honest leader's first block, and it waited for that block's certificate for ever | it steps down, and as a candidate it settles that round by promises |
| The liar had honest candidates spend all their bookings, which come back ever more slowly | each is left 8 when the liar becomes a suspect |

The margin for an old disk is as it was: two of three, of which one has restarted, still wait for a vouch.
Our first cure for the false tip was to take the suspects' answers and forget them by turns, every 2 s. That failed 21 of 2,400 seeds of `TestExplore`: a campaign that needed an honest suspect, and vouches, kept losing its work.
We considered a vouch that is good for many rounds, and suspecting sooner than 4 s. Neither was needed, so neither was built.

| Histories (simulated time) | Before: seeds 0 to 8,059 | After: seeds 0 to 6,999 |
|---|---|---|
| the liar kept a seat beyond the limit | 17 | 0 |
| the longest, of those allowed 10 s | over 10 s | under 6 s |
| the longest, of those allowed 40 s | over 40 s | 6.5 s |

Before the last cure, 12,000 seeds passed too, and the longest took 9.3 s.
On real processes `cling-three` has the operator start to vouch after 7 s, and the liar is out at 9.6 to 10.0 s (three runs, on a shared machine).

**What remains.** In 9 of those histories the liar forks the log, and is named. In 26 more the log halts, with a proof against the liar. It has broken a yield, and honest nodes have voted for a rival block
that its own vote would certify. Someone may hold a receipt for either branch, and no honest node can find out. To go on would be to choose one, which is the recovery key's decision.
A suspect's answers are not awaited, so they are no defence against more old disks than the margin. That was so before, and the protocol now says it.
A corrupt operator can make a minority suspects with a request that never reaches the log. That costs them the lead, and not their votes.

## Wrong clocks

A node whose clock was two days slow refused every block, looked healthy, and won elections in which it then refused the block that it had to build on.

| Option | Against | |
|---|---|---|
| The leader tells each node that its clock is wrong | a corrupt leader could keep all from standing | reasoned |
| Voters back no candidate whose clock is a day from theirs | a fast clock would then back no right one | reasoned |
| A slow node takes its time from the log | each block could then move the log's time on by another day | reasoned |
| **Heartbeats carry clocks, and a node goes by a majority of the acceptors** | with three slow, three right and one dead, none is outvoted, and the log may stall; the status names the clocks | built |

## Certified and dropped

In `TestGhosts` a corrupt leader has blocks certified, drops them by a broken yield, a hidden vote or a second proposal, and goes on showing them.
Of 2,000 histories, an honest node committed a dropped block in 308, and each time two nodes' commits named the liar. The first 300 found a bug: a node
installed a snapshot whose charters left the log at the node's own height, but from another block. The simulator runs the core only, so the index, the archive and the server are left to the attacks.

## In detail, at protocol version 9

### Suspects

The operator hands the request to every acceptor. Each passes it to the leader, and times it, even if it names a height that the acceptor has yet to reach. A node *suspects*

- for 30 s, a leader that has not committed the request in 2 s, or has opened no round 2 s after the newcomers were ready;
- from 4 s after the request, the members that are to go, if they are a minority. An honest leader among them has handed over by then.
  A leader that stays is then trusted afresh, since those members may have held it up.

A suspect is treated as a dead node would be in every campaign: nobody waits for it, backs it, or believes what it says of rounds, and nobody fetches
from it what another has. A campaign does without its answers for 2 s, whenever there is a new suspect or a vouch has made up the quorum, and otherwise takes them. Its votes, and its blocks in the certified round, still count.
One that restarts gets its seats back only while the newcomers are not ready, after the leader's other work, and at most every 2 s.
If no other node opens a round in 5 s, there are no suspects for the next 5 s. [The journal](witnesses-and-requests.md) has the times.
