# Who signs a pack, where it goes, and when it goes again

An independent check of the first design found three wrong answers and one collapse on the way in.

- A member forged an order as another hospital, because batches were not signed. A kiosk could write as its hospital's pharmacy.
- A new order under a sequence number from over 16,384 back was reported as "in the log before".
- On capped links, resends fed the queues that had caused them. One hospital's clients all used one acceptor, which was full at 105,000 a second.

The code is `internal/packer`. Figures are from one 32-core machine, shared with other work unless it says otherwise.

## Who signs

| Option | For | Against |
|---|---|---|
| Each client, always | no node is trusted at all | a signature check takes 55 µs, and a thousand workstations at 200 packs a second would be eleven cores at each acceptor. JSON callers cannot sign |
| The hospital's node, always | sixty makers at most, and the node has the index that conditions need | a hospital stops while its node is swapped |
| **The node, and the client while it has no node** | both | two ways in |

These were reasoned about. The two ways cost little, since they are one library: to the client's appender, its own maker is
one more stream. Delegations, the append proxy and the client's hedging went, and so did the gateway's session table.

A writer's enrolment is inside its X.509 certificate. A further file would have changed every profile, and an operator that also writes needs two enrolments.

## Which home

| Option | Against |
|---|---|
| Deal makers out to acceptors | hospitals' shares are uneven, and one hospital cannot send the peak |
| Send each pack to the home that answers soonest | the leader takes a maker's packs in order, so one slow home makes all of them look slow. And every maker would feel every home's failure |
| **Keep to the nearest home until it says that it is full** | it rests on a hint |

A home reports its intake and its capacity. The leader reports a tiny capacity, and a leaver or a newcomer that does not vote reports none, so
the maker has one rule and no cases. A home halves its capacity for each 15 ms that its copies queue, which is how a thin link sheds load.
A home that lies about either number attracts packs, and then loses them by the next rule.

## When a pack goes again

A late pack does not show whether its home or the whole cluster is at fault. A timeout alone resends everything in a stall, when the links can least bear it.
So after 50 ms the maker asks every home for a barrier. While none passes, nothing is resent. Once one has, a home that does not
reach that height has lost touch. A home that keeps up may only be busy. Its packs move at once if another home has room, within a ration of a tenth
of the bytes listed, and otherwise after a second.

The *same* pack is sent again, and homes remember where recent packs were listed. So a failover usually signs nothing, and searches nothing.

When a pack is void, its writers' later entries are skipped too. Signing again at once, piece by piece, would put each piece behind a new gap.
A writer instead waits until all its entries are back, and starts from the lowest.

## Resends

The first design bounded the search by sequence numbers, and beyond the bound said "already applied". That was true of the number and false of the entry.
Now the search is bounded by blocks read. It reads outlines, and fetches only the pack that it needs. The home proves what it finds, the other entry of a conflict
included, so it need not be believed. If it finds nothing, a second home is asked, and then the answer is "unknown".

## A nearly idle append

One append at a time, medians of 229, in µs:

| Client to its node | Signing | To the leader | Leader to the home's commit | Back to the client | The client's checks |
|--:|--:|--:|--:|--:|--:|
| 276 | 106 | 176 | 2,102 | 265 | 446 |

That made 3.6 ms, against 2.9 for the first design in the same minutes. On a quiet machine with slower cores, the medians of three
runs at 100 a second were 4.5 to 5.0 ms against 3.6 to 3.9. **That misses the aim of a fifth.** About 0.4 ms is a short cut that the
first design had, and this one lacks: the votes for a small block went straight to the node that waited for it. That figure is reasoned, not measured.

## Wrong guesses

- We took the hand-offs between goroutines for the cost of an idle append. Those that the maker adds come to under 0.1 ms.
- Checking a certificate's four signatures on four cores should have saved 0.15 ms. In three runs it saved nothing that could be measured, and was taken out.
- A client first judged its node by how long *sent* entries waited. A node with a full link pushed back, kept that wait under a second, and held one
  client to 45,000 a second while 3 s of entries queued in the client. The wait now counts from when an entry was accepted.
- A client that is tied to another hospital's replica has that replica as its only home, and so can never show that the log goes on without its packs. A fault run left
  one waiting for 45 s behind an acceptor that heard its peers and was not heard. The replica now changes acceptors when 2.5 s pass with no pack listed.
- A newcomer refused makers until it knew of its role, and each refusal doubled the time for which they shunned it. On separate machines four homes then carried the peak for 5 s.
- A new client first gave its own node 300 ms before signing for itself. On a busy machine it often lost that race, and with it the node's index. It now gives a second.
- We thought that a home which follows the log is a sound home. One whose disk took 0.5 s to sync followed well, and counted itself among each pack's holders. Its makers stayed,
  and the worst second's p99 was 4 to 12 s, against 0.24 s in the first design. Now such a home sends one more copy, and a maker may move packs off any late home within a ration. That gave 0.15 s.

## A call that gets no answer

*Busy* means that the request was not taken. A call that was taken and has no answer in 10 s gets *outcome unknown*, and its entry may still reach the log.
Either may be [sent again](../../docs/use/api.md#errors) with the same sequence number.
The packer goes on for 30 s with a call that it has begun to send. The same call, sent again to the same node, waits for that copy and adds no other (`packer/call.go`).
