# Finding forks, halting, and going on

Figures are from one 32-core virtual machine, shared with other work. All else was reasoned about.

**Where heads are compared.** Pulses already carry heights, but only between a leader and those that it feeds, and the
other side of a fork is exactly the nodes that it does not feed. So the watch has a lane of its own, and no part in the core.
A beacon is 251 bytes and takes 95 µs to answer, with no signature unless the blocks differ. The append path gains one
look at the barred keys for each frame, 18 ns while there are none. On real processes, over ten attacks with up to seven
nodes, every honest node knew 20 to 495 ms after the network healed. Nothing larger was run.

**Whom to tell.** Random partners would in time connect all 1,000 nodes to each other. A ring with strides of 1, 2, 4, ...
keeps ten connections each and ten hops. It misses two sides that can talk only by some other pair, so nodes with parts also
talk to all of each other, and try released members and strangers in turn. Replicas have since left the ring for the
relay's links, which cost an idle one far less: see [relay.md](../superseded/relay.md).

**Two heads are not enough.** Lineages show every fork between rounds. Within one round, blocks at different heights show
nothing, so the higher node looks up its own header at the lower height, which retention never drops. The same blindness lets a
skip land on another branch. Sending the headers in between would close that, at 300 bytes a block: 540 MB for a node that is
an hour behind, which is what skips are there to avoid. Instead an honest source refuses, backfill will not close a hole on the
wrong block, and a node keeps showing the block that it skipped from. A lying source can still move a node for as long as that takes.

**Halt, or go on.** Going on with an alarm keeps the wards working, but every later append may be orphaned, and readers act on
orders that half the hospitals do not have. A majority's branch cannot be told from inside, either. Serving reads below the fork
was dropped because partial evidence gives only an upper bound on where it is. So a fork halts appends and reads. That gives a
liar no new power but one: keys that could once have forked the log can halt it years later, and are convicted for it. A proof
alone halts nothing, as any node can make one against itself.

**Save, then show.** At first a node halted and then saved, to halt sooner. A test that killed it the moment its metric rose
brought it back with the proof but not the fork, and so running. Now the alarm is shown after its few syncs, or after they fail.

**Recovery is offline.** A running node could take a recovery as a message, but it would have to cut back its disk, its
gateway and its readers' streams, in code that never otherwise runs. Stopped, it needs only a folder that ends at the base and a new
memory. The first idea was to empty the losers and let them fetch, but a node that was missed could then feed them the wrong
branch. So the recovery file carries the blocks from the last checkpoint, and every node starts exactly at the base.

**Whose lives** ([since changed](../bugs/recovery/bug-seat-given-twice.md)). Nodes drawing their own seats for the recovery takes a second trip to every machine. The root key's holder
draws them instead. The danger in a life that comes from a file is that it is taken again after a disk is lost. So a node
takes it only with a memory from before the era. Getting that twice takes a backup, or running the command on a node that was
erased and has not caught up, and either is an old disk, which the margin allows for. A review found that the second
needs no backup, which the threat model did not say. Seating only folders that hold blocks would leave out the new node in the liar's
place, and still seat one that is half caught up. So the runbook forbids it, and the threat model counts it as a rollback.

**Orphans are compared by entry, not by block.** A liar may change one entry of a full batch, and sending the others again
would double them. A wrong guess in the first test was that the kept branch stands still once the sides meet: a batch that was
held up by the partition was committed there just before the alarm, so one append was on both branches. That is `moved`.

**What a client remembers.** A hidden file beside the profile would have given every command a memory, and surprising errors to
all who share the profile. The evidence file is that memory already, and whoever keeps one has asked for it.

## A replica among liars

`TestAForkAlarmReachesEveryReplica` failed once in about a dozen runs, and its logs showed a real hole. Nobody talks to a convicted
node, so it never passes an alarm on, and one replica had no neighbours but convicted ones. It went on following them.
A halted node now also calls on one member at each turn, going round the roster. That costs nothing until there is a fork.
Having every replica poll the acceptors in turn would close the hole too, but at a handshake for each replica every 2 s, for ever (reasoned, not measured).

## A spare halted by a recovered fork

`TestRecovery/lost-state` failed once: a new spare raised the alarm for the old fork, caught up 3 ms later, and stayed halted.
Nodes with lost state are not cut off, so the two that were left halted went on showing the fork. Only a node with no block could
drop an alarm, and the core's turn that was under way gave it blocks. Nor would anyone have shown it the recovery, since its beacon
already claimed the new era. `TestALatecomerOutlivesARecoveredFork` plays 25 mixes of height and order without a clock.

Making the alarm wait for the turn would close that race, but not the case of a spare that is halfway through the old era. Letting
every halted node on the kept branch go on would change the runbook for members, whom operators recover anyway. So only a latecomer
goes on, and its beacon asks for proof until it does. The lack of a conflict is not proof, as blocks of one round at different heights
never conflict, so a recovered node sends its own commit of the latecomer's head. A member that is halted halfway through the old
era still needs `kestrel node recover`, and says so.

## In detail, at protocol version 9

### Who compares heads with whom

The fork detector (`internal/forkdetector`) stands beside the core. Twice a second a node sends *head gossip* with its committed head to its
neighbours in a ring of members: all if there are at most 16, and otherwise those 1, 2, 4, ... places on in the order of keys. Nodes with
roles also send to each other, and in turn to released members and to callers that are in no membership. Replicas stay out
of that ring, and compare heads with [their parents](../../docs/design/scale.md#nothing-is-all-to-all). Clients send the commits that
[they keep](../../docs/use/api.md#what-a-client-keeps) with a `Head` call about once a second, or on their append streams a second after each order if they are [quiet](../../docs/use/api.md#many-clients). Gossip carries each node's signed head, which its receiver passes on to clients.
A node keeps the commits that it passes on in the same way, and compares them with its own chain four times a second.

Whoever holds another block at that height, or a lineage that leaves the head out, answers with an *exhibit*: its own
commits and their charters. Two commits that cannot be in one log prove a fork to anyone, so no one's word is taken. Each sender's evidence is
verified apart from the others', and may take a tenth of a processor, so no one can jam the alarm.

### Latecomers, snapshots and recoveries

It saves the proof under `alarm/` in its data folder, and shows it to each node whose head gossip lacks it. A halted node
also calls on every member in turn, in case one has only convicted neighbours.

A node that was left halted can show a recovered fork to a *latecomer*, such as a newcomer or an erased founder, which then halts too. It goes on by itself once a
recovered node has shown it a commit of a later era, and the headers that lead from there down to its own head.

A node that installs a snapshot does not see the blocks in between, so it cannot tell whether it has landed on another branch
of the same round. Three things guard against that. An honest source gives no snapshot to a node whose head is not on its own
branch. A hole is filled only if the blocks join the one below it. And head gossip also carries the heads that a node had before its snapshots, three at a time.
A lying source can still get a node to install a snapshot of its branch, until that is noticed. The node's own blocks stay on its disk.
So a node gives no answer from its chain, after a snapshot or a restart, until headers link that chain to each block of its era that lies below a hole on its disk.
On another branch they never do. A read that is open there ends where the branches fail to join, and raises the alarm.

**Recovery** is offline ([runbook.md](../../docs/operate/runbook.md#the-last-resort)). It leaves each node at the base that the recovery key chose, with hard state
that knows none of its old seats and at most its seat in the recovery. Those seats then stand where the founders' do at genesis, and
an ordinary election among them opens the new era. Its charter holds the recovery, and its first block exactly the changes to the membership that the recovery signs, and no pack.
