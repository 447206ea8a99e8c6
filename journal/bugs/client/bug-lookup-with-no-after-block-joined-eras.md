# A lookup with no `after_block` joined two eras

**How it showed.** A JSON caller paged through a history, and a restore fell between two pages. It sent no `after_block`, as no caller written for `0a5b7b2` does.
The history had 56 lost entries, lacked one that was in the log, and ended in a mark on which an append succeeded. The Go and Python clients were safe, since each page of theirs has `as_of`.

**The cause.** A position names an entry only within an era, and the node took a bare `from` to be of the present one.

**The fix.** A lookup with neither `after_block` nor `as_of` is refused with `REASON_ABANDONED` if its `from` is beyond what any recovery kept. Up to there, every era has the same entries.
A node that passes a fresh lookup on pins a mark of its own, so it makes the check itself.

| Other way | Why not |
|---|---|
| Put the era in the high bits of `next` | Era 0 would need a tag too, or a bare position stays ambiguous. Every caller that compares `next` with a position would break, on logs that were never restored |
| Require that `from` be one of the key's entries in this era | A busy key is likely to have one there by chance |
| Remember each `next` that the node gave | Two lookups with one certificate can have the same `next`, and a caller may change nodes |

**The cost.** On a recovered log, a caller that never sends `after_block` cannot page beyond the recovery. It gets an error that names the field.

**What is left.** A plain read with no `after_block` is still a new read, since starting at a position is what a read is for.

**Test.** `TestALookupWithNoAfterBlockDoesNotJoinTwoEras`.
