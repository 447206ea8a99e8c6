# The index of keys hung or panicked its node, and could find entries twice

**How it showed.** A disk that was full for a few seconds left replicas spinning, deaf to SIGTERM, after room was made. One failed sync of `keys/` panicked the node.
Another, as the index closed, made it find each new entry twice. One flipped bit in a table's footer panicked the node at every start.

**Cause.** Pebble expects the process to end when its manifest cannot be written, and we let it go on. It panics if a folder cannot be synced.
No checksum covers the format in a table's footer. And the node waited for the index without a limit.

**Fix.** Pebble now sees its files through a shield. The first failed write ends the table, and every later change is dropped and called a success, so the files are as a crash
would leave them. The shield also checks each table's footer. The node leaves behind an index that has not closed in a minute, and `node run` ends 12 s after SIGTERM, whatever hangs.

**Tests.** `TestATableSurvivesAFailureOfAnyWrite`, `TestAnIndexWithAnotherFormatInAFooterIsBuiltAgain`, `TestTheNodeDoesNotWaitForEverForItsIndex` and `TestANodeThatHangsStillStops`.

**Cost.** One more small read when a table is opened. A node that needs over 12 s to stop exits with an error, as if it had crashed.

**Rejected.** To delete any index that was not closed cleanly, which would rebuild it after every power cut. A newer table format, whose size and speed have not been measured.
