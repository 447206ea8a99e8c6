# A digest carries what a chart reads

**The problem.** [An independent check](../checks/check-the-chart.md) found two dispenses that the HL7 bridge misjudged. The bridge and the chart shared one book, but not one reading.
A digest listed placings, changes and ends, with no drug. Each rule of the book that used anything else was a way for the two to differ.

**The choice.** A digest carries a *gist*: the chart's own numbered statements, in their order, with hashes for drugs and for the keys in PID-3. The bridge tries a message against a book of those.
The list of ends by ORC-5 is gone. The gist rides in the carriers, which bridges of `55d34d04` pass over. An administration has one too, since it can pair two numbers.

| One digest, three runs on a busy machine | Before | After |
|---|--:|--:|
| An order (RDE) | 106 bytes, 11 to 12 µs | 145 bytes, 29 to 34 µs |
| An administration (RAS) | 45 bytes, 7 to 8 µs | 126 bytes, 27 µs |

A bridge pays that time once for each message, and so does each node of its hospital. Most of it goes on reading the dosage. The first version took 40 to 56 µs for an order, before empty fields were passed over.

Not built: reading the entries for each dispense, which would wait for the archive. Adding only drugs and mentions, which leaves two readings to keep alike.

## Digests of `55d34d04`

They have no gist. The bridge reads the entries in their place if any digest may end the order: it shows an end whose numbers fit, or it is an old one that shows nothing. With the archive away that is `AR`.
Other dispenses, those with a mark, and new orders read nothing. A discarded entry is judged by its old digest.

Left open: an old digest that shows one order's placing or cancellation can hide another end, by ORC-5. To doubt those too would make every dispense of an older order wait for the archive, against promise 35.

## An end that fits two orders

The prescriber ends number 7 and places it again, and then the pharmacy ends 7. That may be its repeat of the first end, or an end of the second order.
The filler's number or the drug decides, if only one order has it. Otherwise the new order stays open, and the message is listed as unread. Times cannot decide, since a repeat may be written late.

## Tried

- 5,000 seeded sequences, over few numbers and drugs: the bridge's verdict by stored digests is the chart's by whole messages.
- With real processes, old and new bridges side by side, on a node of `55d34d04` and on a new one.
- A scoped key with a light node and outlines off, before and after a replacement and with its node stopped; and a discard. None gave a wrong answer. After the discard the bridge still judges by its digests, and `kestrel chart` fails and gives no mark.
