# Scoped reads, and filtered reads by outline

## The problem

A scoped key must get no other patient's payload, and no node may hide a cancellation from it. A filtered read had the second need already, and met it by fetching its whole range: 217 MB for six entries.

## Filtered reads

An outline names each entry's hospital and key hash under the block's root. So the node sends outlines, and the picked entries with their paths, and the client runs the same filter (`pack.Filter`) on the outlines.
By hospital it sends whole packs, which need no paths. Both sides pick by the key's hash, so two keys with one hash cannot jam a read.

The filter is a new field, `outlined`, and not a flag beside `key`. A node of 0161e2d ignores it and sends every body, which the same client code takes. There is no version test.

## Scoped reads: what a client can prove

A read that begins in mid-log does not know the hospital's patients. Three ways were weighed, and only the last was built.

| Way | Why not, or why |
|---|---|
| The client replays the period's outlines | 20 bytes an entry here, for a year of entries, before its first page |
| A node hands over the set of patients | that is the node's word again, and some megabytes for each read |
| The outlines for what this read has seen, and the usual word for the rest: the own node, or two other hospitals | no start-up cost, and one liar can hide nothing |

The second hospital is asked with `ReadPage`, which had hedging and failover already, and the two answers are joined, so nobody must decide which node lied. It is asked only when an outline shows an entry that was withheld.
The period is in the replicated state, which a client cannot verify. So its own check uses the least period, one day.
Python checks no outlines: it has no filtered read, and follows 5,000 entries a second, far too few to parse the peak's.

## What would have leaked, or been wrong

- **A certificate is no secret.** A node passes a call on by showing its client's. A scoped node could have shown any reader's, and read the log; or another hospital's writer's, and had its entries from the duplicate lookup. The acceptor now judges the sender too.
- **Digests** are drawn from payloads, and go out in briefs and in copies of the index.
- **A delivered HL7 mark** says "I have seen this patient's messages so far". A scoped listener has not seen those from before its scope, so its order would have passed over another hospital's. Its marks begin with `S`, and fail on any entry that is not owed.
- **`kestrel orphans`** calls an entry lost if a read does not find it. With a scoped key, other hospitals' are now unknown.
- **A landmark** was checked by reading its entry, which a scoped reader may not get. It is now checked by the read's progress. A func in `Query` would have done that, but made the type unfit as a map key, which a test caught.
- **A refusal shows the winner's position** to a writer that may not read. Hiding it in the message would be a pretence, since the proof has it. A new format would not help either: marks that rise until one passes find the position too.

## Measured

Three acceptors, a scoped node and the client shared four cores, on a machine with a load of over 300. The log had 200,017 entries of 1,000 random bytes, and the hospital was owed 4,209.
Reads give the least and the most of three runs, in ms. Runs were not alternated, so go by the bytes.

| A filtered read in Go | At nodes of 0161e2d, which send all | By outline |
|---|--:|--:|
| one key, 6 entries | 216.6 MB; 288–347 | 4.2 MB; 27–29 |
| one hospital, 3,203 entries (none at the old nodes) | 216.6 MB; 271–290 | 7.7 MB; 41–51 |

Taking the node's word, as 0161e2d's client does, is 0.3 MB for that key.

| A scoped key | Go | Go, own node down | `kestrel` | JSON | Python |
|---|--:|--:|--:|--:|--:|
| the last 1,000 positions, 21 entries | 5 | 14–21 | 56–67 | 5–41 | 10–13 |
| the whole log | 65–110 | 189–261 | 151–174 | 137–183 | 831–965 |
| lookup of 6 entries | 3–9 | 9–24 | 43–44 | 2 | 24–35 |
| lookup of 1,001 | 82–148 | 143–199 | 239–272 | 64–70 | 668–771 |
| outside the scope, 5 | 6–10 | 4 | 40–48 | 5–10 | 21–25 |
| outside the scope, 1,000 | 181–213 | 125–152 | 294–331 | 135–173 | 733–744 |

Go's lookups give the median and the most of nine. Those outside the scope were timed before the record of access was synced on their path.
The whole log took 9.3 MB from the own node, and 14.9 MB from two acceptors.

A follower was then checked against the rule, over 400,000 more entries, while its node was paused and killed and an acceptor was restarted. It got exactly the 8,414 that were owed.

## The rules in full, which the manual shortens

### That none is left out ([scoped.md](../../docs/use/scoped.md))

Unless you name your own node, Go and `kestrel` also check the outlines themselves. So no nodes, however many, can hide one of the hospital's own entries,
or an entry that follows one on its key, within a day and in the same read. The client leaves a node that tries.
Once the log has a light node, they check a signed list in place of the outlines, at any node but a scoped replica. A full node still sends outlines for a read with a filter, or while the acceptors are slow to sign.

### Lookups ([scoped.md](../../docs/use/scoped.md))

Each is 1 to 255 bytes, on one line. Kestrel records them as your system gives them, and cannot check them.
The node that gives entries from outside the scope records that first. A scoped node passes such a lookup on to two acceptors, and keeps none of the entries.

A refusal names the position of an entry, so **a refused lookup is recorded and limited too**. With `origin`, the scope is judged on all the key's entries, unless the origin is your own hospital.

At each node, one key may look up 200 patients outside its scope at once, and then 2 a second, or [`patients_gained_per_hour`](../../docs/operate/runbook.md#shared-limits) if that is more. Further lookups of the same patient are free for up to an hour. A stranger whose key has [links](../../docs/use/links.md) counts too, even if only the hospital's own entries are asked for.
Beyond that limit, a lookup of anyone who is not your hospital's patient is told *busy*, whether or not that person has entries.
