# The stores witness the groups

## The problem

[Images of an earlier group's disks forked the log](../bugs/consensus/bug-old-disks-of-an-earlier-group.md#what-is-left), and so did copies from before the first start.
Two tests on real processes showed a founder certify a round alone, after the log had grown to three. Nothing that a node keeps can prevent that, since an image puts it all back.

## Options

| Option | Result |
|---|---|
| Hospitals' nodes as witnesses | A second consensus, with members that change. Reasoned |
| A key that evolves, or expires | The first is in the image, and the second passes a young image. Reasoned |
| A vouch at every general restart | Safe, but a power cut always needs a person |
| **The archive's stores** | They are outside every image, refuse deletes, and every node with a seat already reaches them |

[The rules](../../docs/design/archive.md#the-stores-witness-the-groups) are three: a release waits for every store; each node that answers reads one store for itself; and no reading is saved.
`TestTheImagesCatchPlantedBugs` takes five parts of them out in turn, and each gives a fork.

## Choices

**Every round, and not only each change of members.** The log then needs one height for each store, and a release asks only whether that is in the present round.
With a hash of the groups, a store that was away while the members changed and changed back would have seemed current. The price is one put, and one finding, for each store at each election.

**The object has a certificate, and the node commits by it.** The power may fail when a store has a round and no disk has its commit. Every node would then be too old, and no peer could help it catch up.
The voters still hold the block, so the certificate ends that (`TestARoundThatOnlyAStoreKnowsToBeCertifiedStopsNoStart`).

**A later round stops only recalled statements.** The first version raised `Reached`, which stops firm ones too. One stray round in a store, such as that of an era begun by mistake,
would then have taken each node out of all elections at its next restart, and so have stopped a running log in the course of a roll.

**Names go by era and height, like those of segments.** A node lists from its own round up, so the cost does not grow with the log. The published bucket policy allows such names already.

**The next round is verified, and not the last.** Its charter follows from the node's own, so it mostly takes no other object. If the charters between are missing, and enrolled nodes have certified it, the node waits.
To pass it over would let one rotten charter cause a fork. To believe it would let a few old keys stop every cold start, with no vouch to end that.

**One waiver for a store's outage.** With a replacement every 20 s, waivers of leavers would take two hospitals 180 commands each in an hour.
`copies 1` cannot stand in: a reader asks one store, and an image does not know that the number has changed. In the simulator 40 leavers waited, and no append or replacement did.
The status names four of them and counts the rest, since it holds 16 sentences.

**The vouch goes through the candidate.** A node that must wait says so to the candidate, which lists it as it lists a recalled seat, and hands it the vouch. So `kestrel vouch` of `55d34d04` works unchanged, and the charter records the vouch.

**A first start takes one store's answer, once the others have failed or had 5 s.** A founder's disk has no marker to compare, so there an empty store looks like a new one. Waiting for all would let one wrong address stop a new log.

**With no store, the first start takes no vouch.** A vouch is for a running process. `dev up` could give one. But `consortium invite` has ended before the founders start, and has no operator's key, so users would have had a new step.
It would also not have stopped images. The status says that there is no witness.

## What failed

The simulator of the stores found that an acceptor whose own put had failed went on reporting that, after the log had recorded another's.

## Cost

All on four cores of a busy machine.

| | Without the witness | With it |
|---|--:|--:|
| From the newcomer's seat to the release: three acceptors, two folders, five runs | 0.43 to 2.3 s, median 0.54 | 0.46 to 0.54 s, median 0.53 |
| `dev up` on the stopped cluster, three runs | 1.1 to 3.2 s | 1.0 to 1.2 s |
| The release of two leavers in the story `capped-stores`, in virtual time; 10 s are allowed | not run | 4.3 to 4.6 s |

An object takes 3.5 to 5.2 KB. A replacement every 20 s makes at least 1,576,800 in a year, or about 7 GB in each store.
With that many names in a folder in memory, a node's listing took 0.5 ms at the newest round and 1.0 ms in the middle. With 100 names it took 0.1 and 0.5 ms.
Those heights were ten apart, and no bucket was filled that far. `TestASearchCostsTheSameAfterAnyNumberOfRounds` counts the requests.

## Two neighbouring limits

**Former founders' keys.** [No protocol helps a client that knows only genesis](../bugs/status/bug-status-was-one-nodes-word.md#why-no-fix-is-possible-for-most-founders-keys). So the registrar now puts its last anchored charter beside each profile.
The client counts that round's acceptors, and takes no earlier round's commit as fresh. It is a file of its own, since `55d34d04` refuses a profile with an unknown setting.
An anchored charter needs no other, and no trust in the file. A client does not replace it by itself.

**A process that is resumed twice.** [It cannot find out alone](../bugs/blame/bug-restored-node-named.md#what-cannot-be-closed). But a certificate or a block from a peer may hold a later statement of its own seat, and it then starts a new incarnation.
It may sign before that comes, so this only shortens the time in which it can be convicted.

## In detail, at protocol version 9

### What bears a disk out

1. The leader puts the round's charter and a certificate in each store, or else any acceptor does after 2 s. The log records that once a majority have read it back. No seat and no append waits for it.
2. **A leaver is released only once every listed store has the present round,** whatever `copies` is, unless two hospitals have waived that store or that leaver.
3. **A process signs nothing for an old seat until it has listed `groups/` in a store,** and found no later round than its disk's. Each node reads for itself at each start, and saves nothing. A vouch stands in for the reading.
4. A node that finds a later round, and verifies it, is old until it has caught up. No vouch undoes that. It still acts in a seat that it is given afterwards.

Only a start of most seats together needs old seats, so only that waits for a store. It takes two readings of the marker, one listing from the node's own round up and mostly one object, at any age of the log.

| The node's disk | Is borne out by |
|---|---|
| lists stores | one that has the marker which the disk records, and still has the last round that it records there. So a new or wiped store witnesses nothing until it has been given a round. The others get 1 s to show a later round. A waived store counts only if every store agrees |
| has no block of its era yet | any store that answers, once the others have failed or had 5 s |
| lists no store | itself, once the stores of its settings have answered, failed or had 5 s. The status notes `no witness` |

A store is dropped only once its heirs have the present round. It is still given each round for as long as the leader has its address, since old disks believe it.
If enrolled nodes have certified a later round whose earlier charters are missing, the node waits for a vouch, or until that object is removed. [The threat model](../../docs/design/threat-model.md#limits) has what a witness cannot stop.

## A planted bug that the seeds had caught by luck

A release that waits for one store of two was caught at seed 25 of 30. Later changes moved every history, and 150 seeds then missed it, though releases took the same 0.4 to 1.1 s in both builds. Why the seeds so seldom catch it was not traced.
`TestImagesMeetTheStoreThatWasAwayForAReplacement` tells that story directly, and now catches the bug in its place.
