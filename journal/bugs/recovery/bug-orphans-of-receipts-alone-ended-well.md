# Given only receipts, `orphans` ended well with entries on no list

**Found by** a reading of the journal and the documents for what was still open (K53).

**How it showed.** A hospital's latest receipt proved an earlier order that no source held. The command named its block, and exited 0.

**Cause.** It took a caller with only receipts to ask about those alone. A script cannot see that remark, and promise 267 makes no exception.

**Fix.** The exception is gone. The lists are written, and it exits 1.

**Cost.** A hospital that asks only about its own receipts gets 1 whenever another's entries were lost beside them.

**Test.** `TestOrphansSaysWhatAReceiptProvesAndNoSourceHolds`.
