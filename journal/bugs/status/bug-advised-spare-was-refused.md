# The status advised a replacement that the log refused

**Found by** an independent check of the members (M16).

**How it showed.** One of three members died. The status named a spare whose hospital had a seat, and not the one that would do.

**Cause.** The advice took the first spare that was up.

**Fix.** It takes the first that gives no hospital most of a group, counting the replacements that it has already advised. If there is none, it says why.

**Cost.** None.

**Test.** `TestTheStatusAdvisesNoSpareThatWouldGiveAHospitalMostSeats`.
