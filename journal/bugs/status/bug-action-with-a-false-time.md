# A leader's false time reordered the record of actions

**Found by** [an independent review of the data path](../../checks/review-data-path.md).

**How it showed.** A lying leader dated one operator's request millions of years ahead, and the next in 1970. Every node then listed the second before the first.
By the code, `kestrel actions --json` stops at such a year, since JSON's times end at 9999.

**Cause.** No voter checks the time in a change, and the list was sorted by it.

**Fix.** The list is in the order of the log, and no action is dated after the last block. Within that, the time is still the leader's word, as the API says.

**Test.** `go test ./internal/server -run TestALeadersFalseTimeNeitherSpoilsNorReordersTheActions`

**Cost.** None.
