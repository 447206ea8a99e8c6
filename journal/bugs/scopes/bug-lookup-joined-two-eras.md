# A paged lookup joined two eras, and ended in a good mark

**How it showed.** An independent check of the clients restored the log between two pages of a JSON lookup (C10). The history lacked a warfarin order, and had 56 entries that were not in the log.

**The cause.** A page named no block. By reading, an `as_of` of an earlier era was also told for ever that the index was not ready.

**The fix.** A page has `last_block`, and the next takes it as `after_block`, as a read does. An earlier era's `as_of` is answered if the recoveries kept all that it covers, and otherwise gets `REASON_ABANDONED`. The Go and Python clients send one `as_of` with every page, and so need no change.

**The test.** `TestALookupDoesNotGoOnFromAnAbandonedPage` and `TestARecoveryBringsAScopedNodesEntriesAndRecordsEvenWhenRunAgain`.

**The cost.** A caller that sends neither field is not protected.
