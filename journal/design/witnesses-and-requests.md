# No change on the leader's word, and a liar that cannot stay

**Problem.** Independent checks with one corrupt key showed how much was taken on trust. One trim record erased 12,933 entries under
keep-everything settings. Four revocations during a pending replacement ended the log, because only the API server looked at the certified
group. One operator revoked another hospital's keys. A replica called itself a spare and was seated. And the request to replace a corrupt
leader went to that leader. Each is now an attack in `kestrel-lab abuse` (`trim`, `brick`, `purge`, `takeover`, `cling`), and `--without-fix` shows its harm.

## Who checks a trim, a release or a self-healing

| Option | Against | |
|---|---|---|
| An acceptor refuses to vote for a block whose deed it disagrees with | a vote covers every ancestor, so one doubtful record blocks all appends behind it; a follower cannot check it; acceptors with different settings stall the log | reasoned |
| Each heartbeat carries a signed statement of what its sender can drop | 140 signatures a second, for a few trims; it does not name the exact deed | reasoned |
| **The leader asks, acceptors sign, and the record carries the signatures** | one more round trip before a release | built |

A trim costs each node four signature checks and about 450 bytes. Only the last trim is kept among the actions.

Acceptors do not hear from each other, so for self-healing each must look for itself. Our first idea was to probe the member whenever the leader asked.
A leader that asked every five seconds would then always find the last answer expired, and could heal away anyone. Each acceptor now probes
on its own clock. The price is that `replace_after` counts from the leader's first question, and must be set on a majority.

A liar can also say that it could drop more than it will sign for, so that the leader asks for a trim that too few can witness. After a trim
that fails, the leader asks for the next lower height.

## The stale booking

A matchmaker that is cut off can hold a booking of the old acceptors. Once they are erased, no election that needs this matchmaker can
settle it. We had the leader open a round 1,000 numbers higher before a release, and noted that no seed had beaten that. A staged
story did, three times of three: one heartbeat leaks the new number, and the other side books above it.

| Option | Against | |
|---|---|---|
| A majority of the matchmakers sign that they have no such booking | **This was the plan, and it does not work.** The booking never had a quorum, but the one matchmaker must still list it, and the charter must still settle what is listed | failed 3 of 3 in the same story |
| Let a charter settle a booking by that majority's word | a false word would then allow a fork, so it would have to be a new offence, in every verifier | reasoned |
| Wait for every matchmaker | one dead matchmaker blocks every release | reasoned |
| **Every matchmaker, or else a majority after a new generation** | a second change of round, when one is silent | passes 3 of 3 |

A round number can be overheard, but a generation cannot be used until the block that decides it has been committed, and that block
already says that the leaver has gone. This also needed matchmakers to book only the certified or the wanted acceptors, and never a mixture.

## Revocations that race

Checking the wanted group and the certified one is still not enough: a group that was wanted for a moment may have been booked, and an election
must settle it. Every such group is made of members that have the role or are leavers. So the rule counts the revoked among all of those. It is stricter
than before: a revoked leaver counts until its release. `TestNoCommandsLeaveAGroupWithoutAQuorum` tries 3,600 random commands.

A refusal is part of the replicated state, so it is a number and a name. Had it been the sentence, rewording an error would have changed checkpoint hashes.

## Getting rid of a liar

The plan was to depose a leader that sits on a request. Listing what else a seated node can do showed that this is too little. It can
restart without end, claim higher rounds, take the lead back, list false bookings or promise a tip that does not exist, and each keeps an honest leader busy.
The log already survives a dead minority. So the nodes that are asked to go are treated as dead once that is overdue, whatever they are doing.

Seconds from the request until the member has no seat, in the simulator, with 3, 5 and 7 acceptors and five seeds:

| The leader | is to be replaced | sits on another's replacement |
|---|---|---|
| keeps the request out | 2.4 | 2.4 |
| commits it, and opens no round | 2.5 to 2.6 | 3.0 to 3.1 |
| hides the log from the newcomer | 2.4 to 3.4 | 2.9 to 3.9 |
| commits nothing, and sends heartbeats | 3.1 to 6.2 | 3.6 to 6.7 |
| tells every node that it is released | 2.4 to 2.5 | 2.4 to 2.5 |
| takes the lead back | 2.4 | |
| opens round after round | 4.3 to 4.4 | |
| restarts without end | 0.2 to 5.3 | |
| claims rounds, the lead and false tips | 2.7 to 2.9 | |

It took longer if honest nodes had restarted too: up to 18 s in the random histories of `TestRogues`, and among three sometimes for ever. [That is mended](removing-a-liar.md).
On real processes `cling` took 3.1 s, and the others' worst second had a p99 of 23 ms, because a suspect's blocks still count (one run, one 32-core machine, shared with other work).

Two holes turned up only in these stories. The newcomer learnt of the request last, went on believing the liar's round numbers, and passed them on as its
own. And a node believed the leader that it was released, and then neither stood for election nor took an operator's call, so one leader could send all the acceptors away. That now takes two nodes' word.

An honest replacement can be slow too, and an election would cost the dip that we promise to avoid. So an honest leader that is leaving hands over
after 2.5 s, ready or not, and a leader that stays is blamed only for newcomers that the acceptors have themselves found ready.

## Forty thousand released members

They raised the median append from 14 to 53 ms, since every list of members was a scan. All but the last 64 now shrink to 16 bytes in a sorted set, and a
newcomer takes the place that is freed, so no member's place moves. We kept those 64 whole because a patched machine often comes back under its own name.

| `BenchmarkAgedMembership`, µs (one 32-core machine, shared with other work) | none | 40,000 |
|---|---|---|
| listing the acceptors | 0.6 | 0.7 |
| asking whether a stranger is released | 0.02 | 0.2 |
| a trim | 12 | 16 |
| a replacement | 11 | 20 |
| a checkpoint | 7 | 8 |

At first the set was encoded with the rest, and cost 530 µs at each checkpoint. It is now a chunk that snapshots share, with its hash. It is still 640 KB in each snapshot on disk.

## In detail, at protocol version 9

### The deeds, lapses and clearances

| Deed | An acceptor signs if |
|---|---|
| trim | it can itself do without those entries. With default settings it never can |
| release | it stays, the leaver is in no certified group, [every store has the round](../../docs/design/archive.md#the-stores-witness-the-groups), and its own disk has all that must be kept of the earlier rounds. While it finds the archive failing, that is all that its retention covers, unless operators of two hospitals have waived the leaver's copies |
| finding | it has itself found as much of those blocks: that the archive has been [read back, sealed, scrubbed or damaged](../../docs/design/archive.md), or that its own settings give them up |
| lapse | by its own count, while there was a leader, a newcomer has been silent for 15 s while another swap is ready, or behind for 5 minutes while another change is; or all have seemed ready for 45 s and have no round; or it has waited an hour |
| enforcement | it could vote, and is neither revoked nor the node whose revocation is pending. A majority of the matchmakers must sign likewise. So each group has a quorum without that node |
| grant of a drain | its own heartbeats find that, without the node and those that are drained, each certified and wanted group has a majority of firm seats with whole copies, and one more in a group of five or more; no block is missing from every store; and the hospital's other node, if it has one, is ready. The node itself must be able to vote, and the lease must end within a minute of where the acceptor's clock puts it |
| end of a drain | the lease is over by its clock, or by its own count since it saw the grant |
| self-healing | the member is not drained, the log's or its own `replace_after` is set, its own heartbeats have found the member dead or behind for that long, and the spare alive |

A lapse gives a newcomer's roles back to the seated leaver that they came from, even a revoked one, and the command fails and says so. So no replacement stays open for good, or holds up another.
Each leaver records who has its roles, and a lapse or a cancellation goes by that. If a lapse would give a hospital or a site a majority, its unseated newcomer lapses too.
A removal can then be cancelled. Its smaller group may have been booked, so revocations count against that group until the next round is certified.

Self-healing is one swap, to a spare, and gives no hospital or site a majority. The leader asks for every spare, whatever its own setting. Of those that get witnesses, it prefers the hospital with the fewest seats.

A drain is asked for by an operator of the node's hospital, or by the node itself, and lasts at most 4 hours. A grant is void if roles have changed, or a competing drain was granted, since the witnesses looked.
The first in line that can be spared goes first, and its hospital's other nodes then go to the end. A recovery ends every drain. A revocation ends that of the node, and those that the operator asked for.

A release also needs a *clearance* from every matchmaker: it lists no booking of the leaver, and will make none. One booking of an erased group
would stall every election that needs that matchmaker. If one is silent, the leader first commits a new generation with the same matchmakers.
None can book in that generation until it has committed the leaver's departure, so a majority's clearances are then enough.

## Why bookings are narrow

Matchmakers book only the certified acceptors or the wanted ones, because every later election will need a quorum of that group. A release needs their clearances, since one booking of an erased group would stall elections.
