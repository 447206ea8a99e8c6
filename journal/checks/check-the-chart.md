# An independent check of the model of an order

The checker read [the model](../design/orders.md), and wrote sequences of messages against it. Each fix has a test that failed without it, in `namesake_test.go` of `internal/hl7` or `internal/fhir`.

## Found, and fixed

| Find | Now |
|---|---|
| **A link ended or hid an open order.** An order is placed under a wrong key, placed under the right one with the same number, and cancelled under the first. After the merge it showed as cancelled, and its dispense got `AE` | An entry is about only the orders of keys that were linked before it |
| **Two drugs had one number, and one had ended.** A later status, change or "unable to cancel" that named that one overwrote the other, or ended it | The drug that is named decides, among all that an order has had |
| A cancellation that named another drug ended the order | It is unread, if it is of the type that placed the order |
| A message that mentioned two drugs under one number showed only the second | They are two orders |
| The pharmacy's repeat of an end ended the order that the prescriber had placed again | It goes to the order whose end that type of message has yet to give |
| "Unable to discontinue" revived only the last child, and left the parent ended | It revives the parent, and the children that ended with it |
| The completion of a child with no filler's number ended its parent | It ends the child |
| Any hospital's later HL7 order with the same number made a conditional PUT get 412, a cancellation too | Only an HL7 order that came before the first matching resource counts. So no refusal is lifted |
| A FHIR dispense of an order that was placed again got 409, if its reference also had the number | The identifier counts only if the reference names no order |
| A digest put ends by ORC-5 last, so an order that one message ended and replaced took no dispense | An outcome that its message overrules is left out |
| A digest of `55d34d04` hides "unable to cancel", so such an order could never be changed | An end does not count if a later old digest shows nothing |

**A wrong guess.** To go by the drug alone gave the pharmacy's encoding of an order that was placed again to the one that had ended. So an ended order gives way to an open one that continues it.

## What is left

- The HL7 bridge judges by digests, which name no drug and list no mere mention. That has [since been fixed](../design/gists-in-digests.md).
- A bridge of `55d34d04` takes a dispense that a new one has refused with `AE`. The changelog says so.
- If a pharmacy never repeats an end, and the number is placed again, its first own end goes to the old order. The new one then shows as open, and the end is now listed as unread.

## Tried, with no find

With real processes: old and new HL7 bridges side by side, on new nodes and on old ones, with the new digests' ends and the new notes. On new nodes, a merge, its undo and a restore too.
A discard and a replacement were not tried. A scoped key, ZKC-2 and `--others-only` were read, and had only their own tests.

These were only read: the archive key's carrying over, the endorsements' nonce, releases, and the refusal of objects in the clear.
The checker saw no way in which they stop an ordinary restore, a drop or a thin client, or change the state below protocol 9.
