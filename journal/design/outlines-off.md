# Outlines off

## The problem

An outline has the hash of every entry's key, and any scoped key could ask for all of them. So any hospital could tell where any patient was treated, with no record.
[Light nodes](light-nodes.md) need none, but clients of `55d34d04` and scoped replicas do. The log therefore needs a moment at which they end.

## What gave outlines, or what is made from them

| Way | Now |
|---|---|
| `outlined` reads | refused, page by page, unless the client takes a page without them |
| the peer topics `Relay`, `History` and `Asks`, which carry snapshots too | not sent. Only `Control` and `Gossip` are, and a new topic is not until it is classed |
| `CopyPatients`, `CopyIndex`, `IndexBucket` | refused at the gate. The first design had missed the last, which gives a bucket of every hospital's keys |
| `Entries` | refused too. It gave only owed entries, but is of no use without outlines |
| a recovery's file for scoped nodes | not written. A node with no blocks learns of an era as a client does |
| the stores | a scoped node may have no address for one, and never has a log key |

A test lists the calls from the schema, and fails on one that has no class. It searches the bytes of each answer for a stranger's key, hash and payload, and first shows that the search finds them while outlines are on.

## Choices

| Choice | Not chosen | Why |
|---|---|---|
| where there is no signed list, a page is *unlisted*, and other nodes bear it out | lists only | full nodes keep lists for days, and have none from before the feeds woke. The client already joined answers for entries that outlines showed to be withheld |
| an unlisted page needs a second hospital, even at the hospital's own node | that node's word | the client cannot prove that outlines are off, so one liar could otherwise have dropped the check by outlines |
| a read wakes the feeds, unless it is of one key | unlisted pages for a log with no light node | each such page costs three more calls in turn, with seven acceptors. That was reckoned, and not measured |
| `whole` is a flag of the read, which every node of the panel must repeat | a signed statement | the client asks each node itself, so a signature would add a format and no witness |
| a `whole` refusal is limited and recorded as a refused lookup, and ignores the origin | only for the hospital's present patients | the FHIR bridge reaches back for old orders, whose scope may have lapsed. Unrecorded, the flag would have been the same leak |
| the first block turns outlines off, by a name in its leader's certificate | a majority's word, as for the stores | that leaves some blocks with outlines on. A lying first leader can leave the change out, but it has every entry anyway, and `kestrel outlines` shows it |
| every recovery repeats the change | a mark in each node's folder | the membership stays the one source |

## Wrong guesses

- **That a gateway confirms any refusal.** It asked a second acceptor for one plain entry, which succeeded, so a `whole` read could never have ended there. And two refusals that named different positions were joined into "discarded".
- **That a read of a stranger's key tells nothing, since it gives nothing.** A node with a hole in its sets failed at just the blocks that had the key. Such a read now judges every position, and such a lookup is recorded.
- **That a scoped replica would see the block.** Its parent stops relaying as it commits that block. So the list of members says that outlines are off.

## What is left

- A restore forgets the command if no survivor and no earlier era shows it, or if the base is below protocol 9.
- A node that has yet to commit the block still gives the outlines before it.
- What a hospital has been given is not taken back.
