# Links between keys

## The problem

A patient who is registered twice has two keys. Tried as a new user, the surviving number's search gave no orders while warfarin was active under the old one,
and a conditional order of apixaban landed. That is the wrong answer that the log exists to prevent.

## Where a link lives

| | Wholly above the log | In the replicated state |
|---|---|---|
| Orders on both keys race | each must first fence the other key: two commits | one commit |
| A client of `55d34d04` | reads half the chart, and its order passes | is refused |
| An old link | is forgotten beyond the index, a lookup's `from` or a discard | is in every snapshot |
| Scope | each fence gains the other key for a year, even after an undo | follows the link, and ends with it |

So a link is two ordinary entries, and the state keeps a table of them. The state reads no payload, and entries and summaries could not change their formats, so the flags are the top bits of a mark's era.
Moving the entries to one key was ruled out: receipts name their keys, and an undo could not be exact.
The table only grows, and has each record's position, so who was owed an entry never changes. A chart among 200,000 links costs 90 ns (`BenchmarkAChartAmongManyLinks`).

A model of four keys found no unsafe history in 100,000. It found 38,594 if a mark with no flag passes on a linked key, and 4,528 if a node moves an old mark by its own key alone.

## Choices

**The node merges a chart's entries.** The first design had the client make one lookup for each key, naming the others by hash, since a discard takes the names.
That is up to eight calls to each of two hospitals, and every JSON caller would have had to merge pages. One call needs no names at all.
Scope is still judged, and access recorded, for each key by itself.

**Only a linked key's mark has the flag.** With the flag on every mark, nothing would have worked before the switch, and no old verifier could have read a mark's new text.
A link that races an unflagged order is met as a conflict, since it has an entry on that key.

**Charts are compared, and never joined.** Entries have proofs, so a union of two answers is safe. A union of charts would let one liar add a stranger.
A node that differs is outvoted by two others, unless it is the client's own: two liars could otherwise hide a key from a client whose own node is honest, which they cannot do to an entry.

**A lookup from a later position is refused across a change.** This hole was in no design. A caller that holds a history to position 100, and asks from there after a link at 150,
gets none of the other key's earlier entries, and a mark with the flag. A JSON caller's second page does the same. Making links an option of `Lookup` would have closed that for Go,
but every recompiled program would then be refused linked patients. For the same reason a lookup from the log's end now asks the nodes, where it asked none: its mark depends on the chart.

**An old mark never moves beyond the node's table.** Then any change of the chart between the two marks has an entry on a key that the index is asked about.
The test first required that no entry of the reader's chart lie before the new mark, and failed. With a table ahead of the index, a key that has since been parted is not asked about.
That is safe, since the undo's own entry lies after the new mark. The test now compares the acceptors' verdicts on both marks.

**All four entries of a link and its undo are shared.** By the bare rule, the other key's hospital would be owed the link's second entry only, and neither of the undo's on the far key.
A reader could then not tell which keys were joined without trusting a payload.

**The packer signs half a pair.** Refusing it would be simpler, but after a broken stream the second entry may be resent alone, and needs its first answer.
The packer and the client only never cut a request, a step or a pack inside a pair. A half's payload is bounded, so that cannot make a pack too large.

**Flags before the switch are refused by the log,** and not by the packer, which does not know the protocol version. The refusal then has a proof, and its text names the step.

## What it costs, and what is left

- A scoped key's lookup of its own hospital's entries tells it a stranger's chart. That is recorded, and [counts against its limit](../bugs/scopes/bug-own-lookups-told-strangers-charts.md).
- Whether a system follows links is known only by its certificate's name. One old instance of a system hides behind no newer one, but an upgraded system stays listed for a week.
- A link or an undo is conditional on both charts. A writer that appends to one without a break can hold it off, as it can any condition.
