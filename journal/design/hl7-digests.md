# An HL7 order is judged by digests in its hospital's index

A bridge has no state, so it read each of a patient's messages in the resend window, to see whether an order is a resend or is cancelled.
The default window is 23 hours of the peak, and disks are sized for six. So orders waited for the archive in ordinary use.
Three tests showed it: no answer while the archive is away, over 45 s for 600 archived messages, and none at all from a bridge that keeps restarting.

| Option | Why not, or why | |
|---|---|---|
| A cache on the bridge's disk | A new or second bridge starts cold, which is the case that matters | reasoned |
| Control ids in packs' summaries | A signed format, and every acceptor would parse HL7 | reasoned |
| Digests in the rows of keys | Those rows need only outlines and a lookup waits for them, so every lookup would wait for bodies. The released program could not read them | reasoned |
| Every hospital's digests at every node | About 100 bytes an entry, which makes the index up to six times as large | reasoned |
| **A second table, by position, with the own hospital's digests** | The table of keys already gives positions. Its keys only rise, so it is cheap to write. The released program ignores its folder | built |

Nothing waits for the table. A page of a lookup has a *brief* for each entry that the table has, and the entry itself for any other.
A node that knows nothing of briefs ignores the field, so a new bridge works with old nodes through the same code.
The bridge reduces entries to digests too, and so each rule is written once. Every case of the rules' tests now runs on both, as do the 3,000 random histories of `TestNoMessageLandsAfterItsAE`.

A condition needs other hospitals' entries as well: their origin, and for a delivered mark whether they are HL7. So the table has one short record for each of their packs.
To open every pack costs processor time that a hospital with no bridge should not pay. So a node begins the table only when a bridge asks, or when it sees an HL7 message in a sample of one of its hospital's conditional packs a second.
It fetches no other hospital's body for this, or each new replica would read the whole archive.

## What it gives up

A digest has no proof, and an `AA` used to mean a verified receipt. To keep a receipt is to keep the entry, at over a kilobyte each.
So the bridge reads the one entry that a resend matches. If the log contradicts the digest, the answer is `AR`.
If no node could show the entry within a second, the own node's word at first stood. [That is now `AR` too](../bugs/hl7/bug-unread-resend-was-acknowledged.md).

We meant to delete the bridge's memory of slow lookups. But a hospital with no node of its own gets no digests, and without that memory its long histories would never be read to the end.
It stays, and now holds digests, so large messages no longer fill it.

## Measured

With one message in each pack, which is the worst case, 3,100 messages took 103 bytes each.
On a virtual clock, a new bridge settles an order behind 600 archived messages with no wait, with the archive away.
A node of `0161e2d` was upgraded, taken back and upgraded again under one new bridge. Each resend got its first position, and no index was rebuilt.
The processor time at the peak was not measured.

A raced run on busy cores gave one `AR` after 38 s. The client asked for briefs only in its first choice of a node. If another hospital's node answered first, the own node was asked second for whole entries, which it could not read.
It is now asked for briefs either way.

## The rules in full, which the manual shortens

### Digests ([conditions.md](../../docs/use/conditions.md))

A node whose hospital runs [an HL7 bridge](../../docs/use/hl7.md#resends) keeps a second table, in `keys-digests/`, over the latest `index.retain_entries` entries. It begins when a bridge first asks, or soon after the node sees one's message.
For each of the hospital's own messages it has hashes of the id, the text and the order numbers, and the message's times, in about 140 bytes. For other entries it has the origin and, if their bodies were on this disk, the type of an HL7 message and whether it cancels an order.
With `OwnWord` and `Briefs`, a lookup gets these in place of the entries, and so reads no archive. They have no proof, so no node copies them.
Where the table has none, as at a new node, a lookup's digests are made from the node's [charts](../../docs/use/conditions.md#charts).
