# One signer, bounded rounds, and a core in parts

## The problem

An independent check had one corrupt leader get an honest node convicted of a double proposal, in 9 runs of 12, without
signing anything false. Rounds are ordered by generation first, but the test for a "wild" round compared only numbers. A heartbeat
naming round 0 of a new generation made the victim doubt its own round, forget it, and open it again from replayed answers.
The same check ended the log for good with two heartbeats, and locked out every new client with 35 s of padded charters.

The cause was one thing. Whether a node contradicted itself depended on what it believed about other nodes, and any of
the core's 145 methods could sign.

## The signer

| Option | Verdict |
|---|---|
| Mend the comparison | One line, and it closes one instance. Reasoned: every other hint would still reach the key |
| Keep every signed statement, and test each new one with `ledger.Contradiction` | Obviously right, but the record grows for ever and must be synced at each vote. Reasoned only |
| A package that holds the key and a few maxima | Chosen: 420 lines, no clock and no peers. A refusal is an error, since a peer can cause one |

`Contradiction` became the test instead: 2,000 random callers that obey no protocol, with crashes, never get two statements
that contradict.

A vote must descend from the last vote of its round. A node that installs a snapshot cannot check that, and would
never vote in that round again, so the rule starts afresh there. A leader that can hide its other branch from a voter until a
snapshot is thus not caught by that voter. The reader who was shown the branch still keeps it.

## Round numbers

A fixed bound above the certified round cannot work: a liar goes right up to it, and no honest round can outrank that.

| Option | Result |
|---|---|
| A bound that grows with the time that a node has waited for a round | Built first. Nodes that had waited for different times refused each other's rounds for as long as the difference. In the simulator the liar then kept its seat past 10 s |
| Prove each claim with a majority's signatures | The proof is lost at a restart, so a fallback is needed anyway. Reasoned only |
| 1,024 more at each heartbeat on one node's word, and a leap on the word of two | Chosen. A node that is behind catches up at once, because one of the two is honest |

The bound stands still while a node hears no majority. One case is left: if a liar pumps one node while the rest are restarted,
and that node is needed for a bare majority, the rest take about as long to catch up as the pumping lasted.

## Bookings and charters

A matchmaker takes 32 bookings from a candidate at once, and then one a second; a liar opened 100 rounds in 1.0 s without
that, and 31 with it. In a long wait the rate falls, so a year leaves under 400 bookings for each candidate. A hard cap on
a list was rejected, because honest nodes in a restart loop could reach it, and no round could ever open again.

A charter may hold no needless yield, promise or vouch, and no list over 256 longer than the next. A padded charter made every
receipt 2.1 MB; it is now refused. A liar can still make up 256 bookings with groups of their own, which is about 0.5 MB by
our estimate. Each 16 KiB of a certified charter therefore counts as one more booking.

## A liar that says anything

The simulator's rogue withholds, replays and garbles messages by reflection, signs them again, and plays tricks with hints.
It then goes on lying while an operator replaces it.

It did not find the frame-up in its first 100,000 histories or so. We blamed the odds, and gave it tricks that suit rare moments, such as
replaying a campaign just after its round opens. That was not enough: it also climbed to a round number in two steps, where
the victim's own round needed three. With the fixes taken out it now convicts an honest node in 6 histories of 4,000, and in
none of 12,000 without those well-timed tricks. The tricks were written knowing the attack. So the search
reaches this bug, but would probably not have found it unaided.

It found these, which nobody knew of:

- Under a suspected leader a candidate sent no heartbeats, so the others cut each campaign short, for ever. With the next
  point and the drifting bounds, the rogue kept its seat in 47 histories of 1,000.
- A leader that half of its acceptors distrusted could open no round, and the other half would back no one else. It now steps down.
- A leader can have a later round opened, and then certify one more block of its own. The later round's voters cannot tell
  that from a fork, and the log may halt. It did so with no proof. Those voters now name the liar.

In 8,000 histories no node panicked, and no honest node was named. Seven forked, and 24 halted with a proof. Of the rest, 2,738 had
no honest node waiting for its seat after a restart, and the rogue lost its seats within 8 s. The other 5,231 had one: nine of those took over 10 s,
and the longest under 18 s. In that case, with only three acceptors, the simulated operator also shut the rogue out. That loosened the test, and [has been undone](removing-a-liar.md).

## Tests that bite

Nine safety lines could be removed without a test failing. `kestrel-lab mutate` now takes out each statement and each term of each
condition in the signer and the chain, and each sync in the storage packages, and runs only those packages' own tests. The first run of
the signer and the syncs left 15 of 113 unnoticed. There are now 292 mutants: tests notice 286, and six are excused, each with its reason. A whole run takes about three minutes.

`TestForks` required a fork by each of eight offences among 100 random histories, which one change in eleven failed. Each offence
now has a staged fork, which held for each of 150 seeds. The random test still requires all eight from 1,000 histories up.

## The core in parts

| | Before | After |
|---|---|---|
| methods of `Core` | 145, and 175 just before the split | 30, which route |
| types that can ask for a signature | all of the core | the acceptor, the matchmaker, the witness and the chain |
| to read for safety | about 3,300 lines | 1,190 in `safety` and `chain`, and 450 of `ledger`'s rules |
| lines in all, without tests | 4,514 | 5,515, with witnesses, suspicion and bounds, and without the mempool |

The split moved each method to the type that owns its state, and turned five upward calls into returned values. The largest part
is the failure detector, with 43 methods. The parts share one package, so the compiler keeps them from signing or committing, but
only their fields keep them from each other.

All figures are from one 32-core machine, shared with other work. The simulator's times are simulated.

## In detail, at protocol version 9

### Reseating, and the rates of rounds and bookings

In a planned change the old round goes on committing through steps 1 and 2, and step 3 is one yield. A leader that stays
yields to itself, with no pause. One that leaves asks an acceptor that stays to make the campaign: the nearest to the others, by its own word on its pings.

A leader opens no round, and commits no generation, only to reseat a restarted node unless that node has answered the pre-vote, for which it has 500 ms.
One that has not is asked again every 2 s, and only when the leader has no other change to make.
If enough followers to make a majority with it report for 5 s that it answers them, the leader hands over to one of those.

Round numbers, bookings and charters are permanent, so each is bounded in rate:

- A node never doubts a round that is its own, on its disk, or booked with a quorum. On one node's word the highest number that it knows
  rises by at most 1,024 in a heartbeat, and only while it hears a leader or a majority. On the word of two it may leap.
- A matchmaker takes 32 bookings from one candidate at once, and then one a second. In a long wait for a round it takes fewer and
  fewer. Each 16 KiB of a certified charter counts against its leader as one more booking. When a member that is to go becomes a suspect, each candidate is left at least 8.
- A node keeps no charter of a round that is over. Two charters of one round convict its leader.
